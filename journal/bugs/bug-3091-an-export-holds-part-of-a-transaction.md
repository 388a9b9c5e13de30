# Bug 3091: an export holds part of a transaction

**Found by** reading the documents, which admit it.

**How it showed.** An export beside transactions over eight groups had different counts in them.

**The cause.** Each group is read at its own moment.

**The fix.** **This bug is open.** [Closed times](../protocol/the-review-of-closed-times.md) are designed for it, and not yet built.

**The test.** `known_issue_3091_*`, which is expected to fail.

**The cost.** None.
