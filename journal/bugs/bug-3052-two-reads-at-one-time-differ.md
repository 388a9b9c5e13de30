# Bug 3052: two reads at one time differ

**Found by** reading the documents, which admit it.

**How it showed.** A commit appeared below a `read_time` that had been read.

**The cause.** A commit is stamped before it is sent, and a read at a time does not wait for earlier stamps.

**The fix.** **This bug is open.** [Closed times](../protocol/the-review-of-closed-times.md) are designed for it, and not yet built.

**The test.** `known_issue_3052_*`, which is expected to fail.

**The cost.** None.
