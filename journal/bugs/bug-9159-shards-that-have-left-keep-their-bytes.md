# Bug 9159: shards that have left keep their bytes after a restart

**Found by** an independent test of small disks.

**What happened.** After a restart just after a move, the tables stayed at 65 MB for 25 MB of data.

**The cause.** The list of shards to compact was only in memory.

**The fix.** At a start, the sweep asks the tables how much each shard takes that has no replica and no group. Saving the list would not have found what earlier releases have left.

**The test** is `a_start_finds_the_shards_that_take_room_and_have_no_groups`. A test of a whole store passed without the fix, since ordinary compaction soon gets to so small a one.

**The cost.** One estimate for each shard that the node does not hold, in the background.
