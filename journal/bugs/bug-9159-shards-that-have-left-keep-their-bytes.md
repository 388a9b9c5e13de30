# Bug 9159: shards that have left keep their bytes after a restart

**Found by** an independent test of small disks.

**What happened.** After a restart just after a move, the tables stayed at 65 MB for 25 MB of data.

**The cause.** The list of shards to compact was only in memory.

**The fix.** At a start, the sweep asks the tables how much each shard takes that has no replica and no group. Saving the list would not have found what earlier releases have left.

**The test** is `the_room_of_a_shard_that_has_left_is_freed_after_a_restart_too`.

**The cost.** One estimate for each shard that the node does not hold, in the background.
