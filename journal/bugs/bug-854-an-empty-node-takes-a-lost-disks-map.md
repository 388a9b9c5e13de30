# Bug 854: an empty node takes the map of a lost disk

**How it showed.** An independent review suspected it beside [bug 850](bug-850-a-lost-disk-retires-a-survivor.md), and a test with real nodes confirmed it. A disk from before a salvage had been put back, and stayed out.
Another node then lost its disk, and asked that one who it was. It got a map with a retirement that the salvage had given up, and ignored the cluster's maps from then on.

**The cause.** No later map may undo a retirement or lack a member. A node gave its map to empty nodes although it knew that its disk was from before a salvage.

**The fix.** Such a node tells an empty one to ask elsewhere. It knows that it is one as soon as it has heard from a peer of one of its shards.

**The test** is `an_empty_node_does_not_take_the_map_of_a_lost_disk`.

**The cost.** An empty node whose only seed runs on such a disk waits, and says why.
