# Bug 3650: a read at a time shows a state that no order has

**Found by** an independent test of what spans groups.

**How it showed.** A batch was shown closed without the receipt of a transaction that had found it open.

**The cause.** Nothing keeps a later write to a group that was only read above the reader's version.

**The fix.** **This bug is open.** [Closed times](../protocol/the-review-of-closed-times.md) are designed for it, and not yet built.

**The test.** `known_issue_3650_*`, which is expected to fail.

**The cost.** None.
