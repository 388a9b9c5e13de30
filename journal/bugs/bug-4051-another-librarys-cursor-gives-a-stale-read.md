# Bug 4051: another library's cursor gives a stale read

**Who found it.** An independent test of the clients.

**How it showed.** A Python program stored the cursor of an unfinished batch. A current query of Node from it showed an entity that had been deleted since.

**The cause.** Node's client never hands out such cursors, so its request was taken for a continuation, and answered from the old snapshot.

**The fix.** The cursor's note says whether its client may hand it out. If so, a client that hides cursors can only have been given it, and begins a new query. It costs nothing.
