# Bug 4105: a copy of a one-node cluster writes into the original's backup

**Who found it.** An independent test of the operator's tools.

**How it showed.** A single node from `cluster init` was copied to another path, and everything was deleted in the copy. A restore to a time at which the original had ten messages gave none.

**The cause.** Only `quorate serve` compared folders. But any cluster of one region lets a copy serve under the original's identity.

**The fix.** The checks of bug 3602 apply to every cluster of one region. A folder without a record claims the backup, so an upgrade stops none.

**The test** is `a_copy_of_a_cluster_of_one_node_writes_nothing`.

**The price.** As in bug 3602.
