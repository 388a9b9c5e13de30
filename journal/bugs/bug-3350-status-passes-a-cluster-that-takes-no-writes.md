# Bug 3350: `status` passes a cluster that takes no writes

**How it showed.** An independent test of the operator's tools filled or stalled three regions' disks. No write succeeded, yet `quorate status` exited 0, and said that every shard could lose two more replicas.

**The cause.** The verdict counted replicas in good standing, which a replica stays when its disk fails. And a sync that hung showed nowhere, since readiness looks only at loads and applies.

**The fix.** A node offers a shard to the count only if its disk works, and nothing has waited 5 s for it. One of those nodes must hear a majority. A node that is merely not ready still counts.

**The test** is `status_counts_no_replica_whose_disk_is_full_or_hangs`.

**The cost.** No message changes, so a node of version 12 still overstates its own part. A disk that hangs shows only once something waits for it.
