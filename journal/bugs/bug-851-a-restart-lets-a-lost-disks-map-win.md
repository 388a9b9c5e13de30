# Bug 851: a restart during a salvage lets a lost disk's map win

**How it showed.** An independent review killed the node that had taken the order for a salvage, just after it had answered. The salvage ended without it. When a lost disk was put back later,
every node adopted that disk's map, in place of the present one, and a serving node was retired by it.

**The cause.** Only the node that took the order raised the map's version past those of the lost disks, and it kept that duty only in its memory.

**The fix.** Every node that is told of the salvage stores the version that the map must reach, before its replicas get the consent. Each of its changes of the map goes to that version at least,
and it makes one as soon as it can. The separate task that wrote the map back is gone.

A lost disk that was started between the end of the salvage and that change still handed its map to all, which was [bug 855](bug-855-a-lost-disks-map-wins-just-after-a-salvage.md).

**The test** is `a_lost_disks_map_stays_out_although_the_node_that_took_the_salvage_order_was_killed`.

**The cost.** The store has a new local record. Until the map's shard is back, each of those nodes keeps trying to read the map.
