# Bug 4601: a transaction's reply need not repeat at its time

**Found by** the work on closed times.

**How it showed.** A transaction queried without an ancestor. A node with a slow clock then wrote below that reply's `read_time`.

**The cause.** Such a read is checked, and not cut. Its time is its highest version, which may not be closed yet. What the transaction is shown is right.

**The fix.** **This bug is open.** Its check could close that time. But that would lengthen the span in which any write aborts the transaction by a round trip to the farthest region, and worsen bug 2283. It was not built.

**The test.** `known_issue_4601_*`, which is expected to fail.

**The cost.** None.
