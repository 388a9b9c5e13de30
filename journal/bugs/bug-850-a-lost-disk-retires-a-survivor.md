# Bug 850: a lost disk retires the node that a shard was salvaged from

**How it showed.** An independent review varied [bug 256](bug-256-a-disk-from-before-a-salvage-undoes-later-writes.md) with real nodes. A node was replaced while it was off. Then every disk that knew of that
was lost, and the cluster was salvaged from that node's. Later one of the lost disks was put back. It stayed out of its shards, but the survivor stopped as a retired node and recorded that on its disk,
although the cluster's map still gave it all its shards. The two together left the shards with three replicas.

**The cause.** One peer's word was enough for a retirement, whatever map that peer had.

**The fix.** The refusal carries the version of the peer's map, and a node believes it only if that is newer than its own. Without a salvage, an older map never retires a node that a newer one does not.
After one, the map is a million versions ahead of any lost disk's.

**The test** is `a_lost_disk_does_not_retire_the_node_that_a_shard_was_salvaged_from`.

**The cost.** The handshake's refusal has a new field. A retirement that a salvage has given up must be ordered again.
