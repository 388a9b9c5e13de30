# Bug 641: a queue of connections that is never empty looks old, and its commits are refused

**How it showed.** An independent review of the fix for [bug 640](bug-640-a-long-queue-of-connections-looks-new.md) had 500 clients open connections to one node as fast as they could, for eight seconds.
Another client sent commits over plain HTTP/1.1, each on a new connection. After 4.6 to 4.9 s those began to get `UNAVAILABLE`, although each was answered within 0.1 s.
That happened in three trials of three, and in none of three before the fix. It did not happen with 50 clients. The refusals that were checked had done nothing, as they said.
Reads, and commits on a connection that was already open, were served throughout, and so was a commit after the flood.

**The cause.** `Listener` dated every connection from when its queue was last seen empty. A flood can keep the queue from being empty, however short each connection's wait is.
Once that date was 4.5 s old, a commit that was in the socket when its connection was accepted was taken for one that its client may have given up. Bug 640 had hidden this, by moving the date on wrongly.

**The fix.** While the queue is not empty, the listener asks the kernel how many connections wait (`TCP_INFO`), up to ten times a second. Once that many have been accepted, the rest arrived after the question.
`Arrivals` dates the bytes of a busy socket in the same way.

It takes no such count from a queue that is half full, which means 2,048 connections. A full queue holds connections up at their clients, and their requests may be old before they enter it.
So a flood that keeps over 2,048 connections waiting for 4.5 s still has first commits refused. The node then really cannot tell their age, and to guess could lose a write.

**The tests.** `a_connection_is_new_although_its_queue_is_never_empty` fails without the fix. `no_connection_of_a_busy_queue_looks_newer_than_it_is` and the test of bug 640 guard the other side.

**The cost** is up to ten system calls a second, during a flood.
