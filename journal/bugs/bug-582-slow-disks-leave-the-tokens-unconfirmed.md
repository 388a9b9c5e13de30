# Bug 582: slow disks leave the tokens unconfirmed

**How it showed.** An independent check made or revoked about one token a second, on ten nodes whose syncs took 100 to 200 ms. With no fault left, seven nodes refused current reads
for 100 s, because no majority had confirmed their lists. It ended only when the tokens stopped changing.

**The cause.** A node stores what each peer says before an answer counts, and it made one save for each such piece of news, on one thread. Every peer brings every change. An unconfirmed node
also compares more often, and each answer queued the same news again until the first copy was stored. Once the queue was longer than the lease of five seconds, no comparison ended in time, and it fed itself.
Each save also waited for the freshness counters of a worker's partitions one after the other.

**The fix.** Every save takes along all the news that is waiting (`Keeper::amend`), so news waits for the save in progress and its own, however much there is. The counters advance together.
Nothing counts before it is on disk, as before. A disk that needs several seconds for two such waits still leaves its node unconfirmed, but only while it is that slow.

**The test** is `a_node_with_a_slow_disk_is_confirmed_while_tokens_keep_changing`.

**The cost.** None.
