# Bug 858: a map that was given up is written to a shard that has none

**How it showed.** An independent review wrote the first test of the question that a node asks before it writes its own map to the shard ([bug 855](bug-855-a-lost-disks-map-wins-just-after-a-salvage.md)).
If the salvaged copy was from before the cluster's first change of its map, a node that had not been told of the salvage asked nothing. An order at that node wrote its map, with a join that the salvage had given up, to the shard.
Every node trusts the shard's map, so a retirement would have spread in the same way. The order had to come before any node that was told had written the map back.

**The cause.** The first version of the map is never stored. A node that found no map in the shard concluded that nobody had changed it yet, and took its own copy for the stored one, whatever its version.

**The fix.** A shard without a map stands for version 0. A node that knew a later version before its read treats the shard as it treats any that has lost changes.

**The test** is `a_map_that_was_given_up_is_not_written_to_a_shard_that_has_none`. It runs real nodes on prepared records, since the gap is too short to aim at.
`a_map_that_was_given_up_is_not_written_over_an_older_one` does the same with a shard that has a map. Both also require that orders are taken again once the map has been written back.

**The cost.** There is none. A cluster that has lost no changes never finds its shard without a map after it has seen a later version.
