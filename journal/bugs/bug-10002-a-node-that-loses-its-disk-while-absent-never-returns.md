# Bug 10002: a node that loses its disk while it is absent never returns

**This bug is open.**

**Found by** an independent test of recovery.

**What happens.** A node refills slowly, and lists itself as absent so that its region rebuilds its shards. If its disk is replaced again meanwhile, it stays absent without shards, and `quorate status` says "Healthy".

**The cause.** The note that the node has left of its own accord lies on the disk that is replaced (`node/membership/refill.rs`).

**A fix** would keep in the map why a node is absent. None has been tried.

**The test** is `known_issue_10002_a_node_returns_although_it_loses_its_disk_again_while_its_region_rebuilds_it`, which is expected to fail. It needs a cluster, since the note is written and read only by a running node.
