# Bug 3053: a read shows part of a transaction over several groups

**Found by** reading the documents, which admit it.

**How it showed.** Half of the snapshot reads of two busy groups showed part of a transaction.

**The cause.** Each group is read by itself, and a participant is resolved a round trip after the primary.

**The fix.** **This bug is open.** [Closed times](../protocol/the-review-of-closed-times.md) are designed for it, and not yet built.

**The test.** `known_issue_3053_*`, which is expected to fail.

**The cost.** None.
