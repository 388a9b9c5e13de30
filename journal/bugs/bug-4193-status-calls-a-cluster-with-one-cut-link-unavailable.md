# Bug 4193: `status` calls a cluster with one cut link unavailable

**How it showed.** An independent review of the fixes to recovery cut one link among the last three regions. All three took writes, but `quorate status` exited 3.

**The cause.** The first fix of bug 3350 counted a replica only if it was itself linked with a majority.

**The fix.** One of a shard's replicas must hear a majority. Its voters need not reach each other.

**The test** is `status_needs_only_one_replica_that_hears_a_majority`.

**The cost.** None.
