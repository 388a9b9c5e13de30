# Bug 3857: `verify` fails on a shard that takes two minutes

**How it showed.** An independent test of the operator's tools slowed one disk's reads. After 120 s the command blamed the healthy node that it had asked.

**The cause.** One request compared a whole shard, and a node closes a connection that finishes no call for 120 s.

**The fix.** The command asks for one survey at a time, and each answer says where the next begins. A node catches up for 60 s before a survey, and no longer for 120.
An older node ignores the parameter, and an older command sends none, so either gets the whole shard as before.

**The second fix.** A single group that took over 100 s to read still left its replica out. A comparison now outlasts its request: the node keeps it under a random number of the command's, and names the same part as the next.
A replica is then waited for up to an hour. It gives up by itself once its reading thread has not run for 100 s, so a read that hangs holds the command up about as long as before.
Replicas of version 12 do not do that, so the old limit holds until `quorate cluster upgrade`. It also holds on a kernel without `schedstat`.

**The tests** are `verify_compares_a_large_shard_in_parts_and_each_group_once`, `a_replica_that_is_still_reading_a_large_group_is_not_left_out`, which has a smaller group and a shorter limit, and those of `verify/patience.rs`.

**The cost.** One more request for each 10,000 groups, or for each two seconds of reading.
