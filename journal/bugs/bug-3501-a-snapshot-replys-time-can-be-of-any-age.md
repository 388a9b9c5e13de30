# Bug 3501: a snapshot reply's time can be of any age

**Found by** an independent record of clients' requests.

**How it showed.** A read at that time was refused as over an hour old.

**The cause.** The time is the group's version.

**The fix.** **This bug is open.** [Closed times](../protocol/the-review-of-closed-times.md) are designed for it, and not yet built.

**The test.** `known_issue_3501_*`, which is expected to fail.

**The cost.** None.
