# Bug 855: a lost disk's map wins just after a salvage

**How it showed.** It was the remainder of [bug 851](bug-851-a-restart-lets-a-lost-disks-map-win.md). A lost disk was started between the end of a salvage and the next change of the map.
Its data stayed out, but every node took its map, and that retired the node that the shards had been salvaged from. The gap is short, unless the nodes are stopped in it or have no majority.

**The cause.** Until the map has skipped its million versions, a lost disk's map is the newest that there is.

**The fix.** A node that was told of the salvage, and is offered a map below the version that it must reach, first asks the replicas of the map's shard. It ignores the map if one of them has been part of a new salvage
since the order. A node that was not told asks the same question before it writes its own copy over an older one in the shard. And a peer with such a map cannot retire a node, unless a majority of the regions say so.

Two simpler rules were rejected, because a salvage that is ordered may never end: a lost disk that returns in time stops it. Raising every node's version at the order would then undo orders that were never lost.
Ignoring all peers' maps from the order on would keep the nodes from learning who holds the returned disks.

**The tests** are `a_lost_disks_map_stays_out_from_the_moment_that_a_salvage_has_ended`, and `a_node_takes_newer_maps_after_a_salvage_that_did_not_end` for the other side. They prepare the nodes' records, since
the gap is too short to aim at steadily. The question that a node asks before it writes is tested with [bug 858](bug-858-a-lost-map-is-written-to-a-shard-that-has-none.md).

Real nodes were also killed 69 times within 1.2 s of the order, and started again with a lost disk in the place of the first node's new one. About twenty runs fell into the gap, and the map stayed out in each.
Several of them were left without a majority, since the disk that was overwritten had been one of the few complete copies. In the three that were followed up, `cluster salvage` reported the loss once that folder was emptied.

Only the map's own shard decides. If a lost disk returns before the salvage of that shard has ended, its map is taken and its retirements hold, even if other shards have been salvaged from the node that it retires.
One run showed that. Those shards are then left with the copies that have been completed.

**The cost.** Nodes have a new question for each other, and the local record of bug 851 has another name and a further field. While a salvage of the map's shard is open, a peer's map can wait a second for the answers.
A node without a replica of that shard then takes none unless three replicas answer. The orders that a node brings which was off are now given up from the end of the salvage on
([known issue 856](bug-856-a-node-that-missed-a-salvage-cannot-follow-the-map.md)), and not from a moment later.
