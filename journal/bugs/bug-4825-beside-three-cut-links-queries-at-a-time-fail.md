# Bug 4825: beside three cut links queries at a time fail

**Found by** an independent review of the cuts, before their release.

**How it showed.** Each region still reached two others. Half a second after a write in a region that it could not hear, a node refused 10 of 30 queries without an ancestor at a closed time. It answered current ones.

**The cause.** It was not traced. Such a query passes no barrier, and each region that it falls back on must close the time for itself.

**The fix.** **This bug is open.** No fix has been tried.

**The test.** `known_issue_4825_*`, which is expected to fail.

**The cost.** None.
