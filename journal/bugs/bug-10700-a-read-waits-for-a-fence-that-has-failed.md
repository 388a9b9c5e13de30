# Bug 10700: a read waits for a shard's fence that has failed

**Who found it.** The simulator, in seed 347 with seven regions, after the fix of [bug 9301](bug-9301-pings-keep-a-network-full.md) had changed its schedule.

**How it showed.** Two regions had hung disks, and a third was 2.3 s away. A current read of a group that had been taken over without an entry failed for 30 s on end. That run's reads have 1.5 s. With the 4 s that are shipped, the read would have been answered after a needless 1.5 s.

**The cause.** Such a read needs all absent regions fenced. `fence_shard` had it wait while an attempt was under way for any of them. The slow region's ceiling was too far ahead to be closed, so its attempts failed, while the other two's followed each other without a break.

**The fix.** The read does not wait once the attempt for any of those regions has failed, and has an empty entry chosen for its group. No answer depends on which of the two fences ends a doubt.

**The test** is `seeds_pass_with_one_three_and_seven_regions`, which failed with that seed. No script pins the schedule.
