# Bug 5460: a group that was given up refuses writes after a restart

**Found by** an independent test of giving groups up. The fix of bug 3084 had caused it, and no release had it.

**How it showed.** All nodes restarted soon after `diverged give-up`. New writes to that group were then told for 9 s that they were too old, in 8 runs of 8.

**The cause.** The empty state forgets the outcomes of all transactions that began before the cluster's running time. That time is stored every 20 s, and falls back to the stored one when all nodes restart.

**The fix.** None was tried, since it was found as the code was frozen. Every region could store its running time when it reports its remains.

**The test.** `known_issue_5460_a_group_that_was_given_up_takes_writes_after_a_restart` is expected to fail.

**The cost.** None.
