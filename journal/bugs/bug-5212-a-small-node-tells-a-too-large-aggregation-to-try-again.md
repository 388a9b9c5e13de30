# Bug 5212: a small node tells a too large aggregation to try again

**Found by** an independent test of the fix of bug 3083, which had caused it.

**How it showed.** At `memory_mib = 512`, an aggregation of over 32 MiB got `UNAVAILABLE` at every try, in place of `INVALID_ARGUMENT`.

**The cause.** Its parts filled the memory for replies before they reached their own limit.

**The fix.** That memory is 64 MiB at least.

**The test.** `a_small_node_has_room_for_all_that_one_aggregation_may_gather`.

**The cost.** Such a node may hold 32 MiB more.
