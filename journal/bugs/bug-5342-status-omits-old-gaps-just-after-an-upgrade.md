# Bug 5342: status omits old gaps just after an upgrade

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** After a rollback and a new upgrade, `backup wait` called a period restorable in which `verify` listed a gap. A restore into it was refused.

**The cause.** A tally of version 12 lists no gaps. The next keeper [finds them in the increments](bug-4213-gaps-that-version-12-left-are-not-listed.md), but `status` showed the tally before that, and `wait` prints the status.

**The fix.** While the tally is not known to have all gaps, `status` looks for them itself. If that takes over 5 s, it says that there may be more. It does not fail then, since it would do so throughout the rolling upgrade of a cluster with a long backup.

**The test.** `gaps_that_no_tally_lists_are_found_in_the_increments` now asks once, just after the start.

**The cost.** Until a keeper has listed them, `status` takes up to 5 s longer.
