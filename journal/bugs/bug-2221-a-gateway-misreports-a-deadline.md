# Bug 2221: a gateway misreports a deadline

**How it showed.** The independent check failed in calm spells once it had transactions over several groups. It excuses a failure only if that names the deadline, within 10 ms of it.

**The causes.** A commit with a deadline of 97 ms was told that its home "does not answer", although that was well, and in another region. And a read that waited for locks was told 24 ms early
that its 1.5 s had passed, since a node's deadline allows for clocks that run 5% apart. Before there were locks, no read in a calm spell took that long.

**The fix.** A gateway that still has a copy under way at the client's deadline names the deadline. It holds a node's `DEADLINE_EXCEEDED` back until 5 ms before the client's. The check is unchanged, and is the test.

**Once more.** A commit with a deadline of 27 ms was told, at that deadline, that no node had answered. Reading found two ways, and the record cannot tell them apart. A later step can find the time over before it has sent
anything, and its error replaced that of the step before, which now stands. And a pause can end a write's life over 1 ms early, so the margin is now those 5 ms.

**The review of those guards** found three more ways. A *first* step that had no time was still told that no node had answered. So was a write whose life a pause had shortened by over 5 ms.
And a read that ran out of a short deadline at a healthy home gave that home up, which aborted its transaction.

All five have one cause: the search called its own lack of time "unavailable", and the caller guessed from the clock what was meant. It now says which it is, and one rule replaces the guards.
**A step whose time runs out, at a node or at the gateway, within 300 ms of the client's deadline, is told at that deadline that it has passed. Earlier, or with no node that can serve, it is `UNAVAILABLE`.**

`calls/tests.rs` forces each way on a paused clock. That clock is the stand-in's own, since Tokio's would build every crate a second time.

**Java's short deadlines.** For Java's commit without an id and with a deadline under 1.2 s, holding the answer back used up the margin by which it should come early. Java then timed out, and its copy got `UNKNOWN`, even if nothing had been sent.
That answer is no longer held back, which costs nothing. The test is `javas_commit_without_an_id_is_not_held_back_until_a_short_deadline`.
