# Bug 4597: A lost disk summons a spare, and gives it its map

**Found by** `a_lost_disks_map_stays_out_whatever_its_version` failed in one run of CI.

**How it showed.** A lost disk came back between the end of a salvage and the writing back of the map. Three seconds later the cluster retired the survivor, as the lost map said.

**The cause.** The lost disk's tables named a spare, which therefore began an empty replica of the map's shard. That replica knew of no salvage, so the spare took the lost map for a good one. It had been told of the salvage, so it was allowed to write that map back.

**The fix.** Only a replica that the node's own map gives it can clear a map. Any other node that expects an epoch asks a replica in good standing.

**The test.** `a_lost_disks_map_stays_out_from_the_moment_that_a_salvage_has_ended` now looks at the spare's map. It fails 3 of 3 times on `729cc945`.

**The cost.** Such a spare asks its peers before it takes a map, until the salvage's epoch has begun.
