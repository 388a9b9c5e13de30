# Bug 5211: an older cursor of a query for one key is refused

**Found by** an independent test of the fix of bug 5005, which had caused it.

**How it showed.** A stored cursor of `729cc945` for `__key__ = X` in descending order of keys repeated its one result. With a further order it was refused.

**The cause.** That release gave such a query the very cursors of the ascending one, which is bug 5005.

**The fix.** None keeps both, since the bytes are the same. The fix of bug 5005 stays, because that was a lasting wrong answer. The changelog has the upgrade step: begin such a query again.

**The test.** None, since the change is meant.

**The cost.** None.
