# Bug 5230: a query is told that no region has a state that most have

**Found by** an independent record of clients' requests, in which 49 queries were refused like that. A second one reproduced it.

**How it showed.** Each region in turn was dark while one new group was written. Every query without an ancestor at an earlier `read_time` then got `FAILED_PRECONDITION`, although lookups of all groups at that time worked.

**The cause.** A region that is sent a group's state has no history of that group. Since [bug 2482](bug-2482-a-query-at-a-forgotten-time-is-told-to-try-again.md), one such group counted for all the shards that its node was asked for.

**The fix.** The search goes on without such a group's shard, and its answer names all those shards. Only they go to the next region, and the query is refused once every region has named the same one. Naming only the first would bring bug 2482 back.

**What remains** is a part of known issue 3068. A shard's part comes from one region, so the query is still refused if each region lacks the history of another group of one shard. Version 12 has no such answer, and counts all shards as before.

**The test.** `a_query_at_a_time_takes_each_shard_from_a_region_that_remembers_it`.

**The cost.** A node that lacks such a state finishes its search, and is then asked again for its other shards. We have not measured that.
