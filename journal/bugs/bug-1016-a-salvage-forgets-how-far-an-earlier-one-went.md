# Bug 1016: a salvage forgets how far an earlier one went

**How it showed.** An independent review varied [bug 960](bug-960-a-second-salvage-skips-too-few-versions.md) with real nodes. The first salvage took the map to the version that fast clocks would give it.
The survivor of the second loss had missed that map, but had stored the order. The second order was given at another node, and a disk from between the two salvages then retired the survivor.

**The cause.** Only the node that took the order counted its own record of an earlier one. Every other node replaced its record with the lower version that it was sent.

**The fix.** The node that takes the order first asks the replicas of the map's shard which versions have been given up, and goes beyond those. And each node that is told goes beyond its own record, so that never falls.

**The test** is `a_lost_disks_map_stays_out_although_the_clocks_were_ahead_at_an_earlier_salvage`.

**The cost.** An order can take a second longer.

**What remains** is a known issue. The clocks still decide if no disk that is left was told of the earlier salvage, since nothing else is then left to go by. If they were further ahead then than they are at the second salvage,
a lost disk that is put back has the map with the highest version, and that brings back the orders which were given up.
`known_issue_1016_a_lost_disks_map_stays_out_although_only_lost_disks_knew_of_fast_clocks` shows it.

**Later.** Since [one rule for copies](../membership/a-copy-counts-as-a-lost-disk.md), maps are ordered by epoch, and no clock has a part in it. The bug is fixed. That entry lists the present tests.
