# Bug 4602: unrelated groups get their versions in the order of clocks

**Found by** the review of closed times.

**How it showed.** A client wrote one group through a fast node, and then another through a slow one. The second write got the lower version, so a read at a time between them shows it without the first.

**The cause.** No message passes between the two commits, so only clocks order them.

**The fix.** **This bug is open.** [The review](../protocol/the-review-of-closed-times.md) argues that a fix needs a bound on clocks, or one quorum for the writes of all shards.

**The test.** `known_issue_4602_*`, which is expected to fail.

**The cost.** None.
