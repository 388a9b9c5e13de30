# Bug 4272: an old mail server cannot open a folder that a new one has written

**Found by** an independent test of the fixes to the mail server.

**How it showed.** `SELECT` and `APPEND` at a server of `729cc945` got `NO`.

**The cause.** Google's client refuses an entity with a property that the program's type lacks, and the fix of 3702 adds two.

**The fix.** None. All mail servers must be replaced together, and cannot be rolled back. The changelog has that step. Old servers would also need the counts that caused 3701.

**The test.** None.

**The cost.** A short outage at the upgrade.
