# Bug 641: a queue of connections that is never empty looks old, and its commits are refused

This bug is open. It loses no data and gives no wrong answer.

**How it showed.** An independent review of the fix for [bug 640](bug-640-a-long-queue-of-connections-looks-new.md) had 500 clients open connections to one node as fast as they could, for eight seconds.
Another client sent commits over plain HTTP/1.1, each on a new connection. After 4.6 to 4.9 s those began to get `UNAVAILABLE`, although each was answered within 0.1 s.
That happened in three trials of three, and in none of three before the fix. It did not happen with 50 clients. The refusals that were checked had done nothing, as they said.
Reads, and commits on a connection that was already open, were served throughout, and so was a commit after the flood.

**The cause.** `Listener` dates every connection from when its queue was last seen empty. A flood can keep the queue from being empty, however short each connection's wait is.
Once that date is 4.5 s old, a commit that was in the socket when its connection was accepted is taken for one that its client may have given up. Bug 640 had hidden this, by moving the date on wrongly.
By reading, a client that waits for the node's greeting before it commits, as it must with TLS, is spared.

**The fix to try.** None has been tried. Ask the kernel now and then how many connections wait (`TCP_INFO`). Once that many have been accepted, the rest arrived after the question.
`Arrivals` dates the bytes of a busy socket in that way.

**The test.** `known_issue_641_a_connection_is_new_although_its_queue_is_never_empty` is expected to fail.
