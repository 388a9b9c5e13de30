# Bug 685: a region that merely lags fills its folder `diverged`

**How it showed.** An independent review of the fix of [bug 684](bug-684-a-wrong-state-replaces-confirmed-copies.md) let two regions miss some writes, trimmed the logs, and brought the regions back less than a second apart.
The second saved its copy of every stale group in `diverged`, although nothing differed. Nothing deletes those files, and each comes with a warning. No answer was wrong, and no group was stopped.

**The cause.** The second region fetched from the first, which was nearest and had just installed the same states. A reply tells how far the disk says that the copy is confirmed, and that is saved up to a second late.
So each state looked less confirmed than the stale copy that it replaced.

**The fix.** A replica puts off such a state at its first page, and asks another peer. Each source is put off only once, since it may be the only one with a state. This counts as no fetch in vain, so it brings no takeover and no stranding nearer.

**The tests** are `regions_that_merely_lag_keep_no_copy_aside` and the script `damage/votes_that_lost_are_not_applied`. Both fail without the fix.

**The cost.** Up to four more fetches precede such an install. A copy is still kept aside for nothing if no better source answers the next fetches, for example after restarts have lost the confirmations.
In those of the 2,000 random runs from seed 75,000,000 that have no wrong execution, 25 copies were kept aside, where it had been 59. All 2,000 installed 7,670 states.

**Since then** the second fix of [bug 684](bug-684-a-wrong-state-replaces-confirmed-copies.md) has deleted both rules. Catching up puts off no state, and keeps a copy aside only if its group is stopped, or for [bug 813](bug-813-a-replica-that-has-missed-an-order-loses-its-copy.md). The tests remain.
