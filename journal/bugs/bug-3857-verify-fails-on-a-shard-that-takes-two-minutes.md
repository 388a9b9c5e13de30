# Bug 3857: `verify` fails on a shard that takes two minutes

**How it showed.** An independent test of the operator's tools slowed one disk's reads. After 120 s the command blamed the healthy node that it had asked.

**The cause.** One request compared a whole shard, and a node closes a connection that finishes no call for 120 s.

**The fix.** The command asks for one survey at a time, and each answer says where the next begins. A node catches up for 60 s before a survey, and no longer for 120.
An older node ignores the parameter, and an older command sends none, so either gets the whole shard as before.

**What remains.** A single group that takes over 100 s to read leaves its replica out, by name. A longer limit would need the replica to report its progress, or a read that hangs would hold the command up. That was not tried. `known_issue_3857_a_replica_that_is_still_reading_a_large_group_is_not_left_out` shows it with a smaller group and a shorter limit.

**The test** is `verify_compares_a_large_shard_in_parts_and_each_group_once`.

**The cost.** One more request for each 10,000 groups, or for each two seconds of reading.
