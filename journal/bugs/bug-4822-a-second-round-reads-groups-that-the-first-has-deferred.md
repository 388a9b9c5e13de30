# Bug 4822: a second round reads groups that the first has deferred

**Found by** an independent review of the cuts, before their release.

**How it showed.** A current lookup of 1,000 groups from a slow region missed an acknowledged write, in six runs of six.

**The cause.** Its time came from the groups that the first round had answered, and the second read all at that time.

**The fix.** What one round has deferred stays deferred.

**The test.** `a_second_round_answers_for_no_group_that_the_first_has_deferred`.

**The cost.** None.
