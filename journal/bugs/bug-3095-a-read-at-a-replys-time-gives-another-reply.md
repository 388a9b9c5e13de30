# Bug 3095: a read at a reply's time gives another reply

**Found by** reading the documents, which admit it.

**How it showed.** A query without an ancestor showed more at its own reply's `read_time`.

**The cause.** That time is stamped after the query, and commits with earlier stamps may be under way.

**The fix.** **This bug is open.** [Closed times](../protocol/the-review-of-closed-times.md) are designed for it, and not yet built.

**The test.** `known_issue_3095_*`, which is expected to fail.

**The cost.** None.
