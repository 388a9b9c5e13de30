# Bug 3102: a majority's mistake replaces the right copies

**Found by** an independent audit of the documents and the journal, at `729cc945`.

**How it showed.** If most replicas execute a slot wrongly in the same way, the others take their copy.

**The cause.** Comparing executions cannot find a mistake that they share.

**The fix.** **This bug is open.** [A review](../testing/bugs-that-may-have-no-fix.md) found no fix. To prefer the minority would let one bad processor win. The outvoted copies are kept aside.

**The test.** `known_issue_3102_a_mistake_that_a_majority_shares_is_not_served` is expected to fail.

**The cost.** None.
