# Bug 775: a copy of a repaired mistake stops its group

This bug is open. The run that showed it lost no write and gave no wrong answer.

**How it showed.** In an independent check of `7fdce1d`, one node executed wrongly for a few seconds, beside full disks and hung connections. It was outvoted and repaired. All five replicas then stopped one group,
and it stayed stopped for two minutes, long after the last fault. `quorate verify` showed four equal copies, and a different one in a region that had made no mistake. The stop ended only when a later round restored the stores of three nodes.
Promise G17 says that a copy which a majority contradicts is replaced.

**The cause.** The logs do not say which replicas had installed a state, so this is the schedule that gives the same stop in the simulator.
A replica takes the wrong state. The one that made the mistake is then repaired, and its verdict goes with its old copy. The remaining wrong copy has no digests from before its install, so
the copies are known to agree only at slot 0 (`History::fork`), as the nodes' logs also said. A witness must have executed everything since that slot. The repaired replica has not, and if one more has ever installed a state, only two are left.

**The fix to try.** None has been tried. The four copies were confirmed, and the fifth was not. An `Account` could say how far its copy is confirmed, and a copy that is confirmed beyond a fork could outvote one that is not.
That is sound only if no confirmation rests on one execution (bug 506).

**What an operator can do.** `quorate diverged keep`, with one of the four regions, ends the stop.

**The test.** `known_issue_775_four_equal_copies_serve_beside_a_copy_of_a_mistake_that_has_been_repaired` is expected to fail.
