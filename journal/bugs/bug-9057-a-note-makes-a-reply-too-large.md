# Bug 9057: a note makes a reply exceed 4 MiB

**Found by** two independent tests, of the core and of the clients. It is also bug 9210.

**How it showed.** Through a gateway of `b299f29f`, which passes the note on, a lookup of 1,000 groups got a reply that gRPC's clients refuse.

**The cause.** The note was added to a reply that could be full already.

**The fix.** A reply leaves room for its note. So every reply to Go, Java and Python can also carry that.

**The test** is `a_full_reply_has_room_for_its_note`.

**The cost.** A reply has 48 bytes less for each group.
