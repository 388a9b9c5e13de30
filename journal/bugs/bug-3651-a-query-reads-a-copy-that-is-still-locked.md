# Bug 3651: a query reads a copy that is still locked

**Who found it.** An independent test of what spans entity groups, at `729cc945`.

**How it showed.** At a node that was short of CPU, a current query without an ancestor showed half of a large transaction over two groups, up to 2.8 s after that had been acknowledged.

**The cause.** After 900 ms behind an intent, the query had the transaction settled, and was sent again with a flag that turned off all looking at intents. But the settling could be hedged, and answered by another region.
A Resolve has an empty footprint, so the barrier did not wait for it either. The node searched its own copy, which still had the intent.

**The fix.** The node that searches settles the transaction itself, and then waits until its own copy has lost that very intent (`Worker::outlast`). If that takes over 200 ms, it declines the shard, and another region answers. Aggregations and queries with a `read_time` take the same path.

Sending the settled holders along with a second request would have needed a new message, which a cluster at version 12 may not send. Waiting for all intents again could starve the query.
The flag keeps its place on the wire, but is never set or obeyed. So a new node also gets a right answer from an old one, and the reverse.

**The test.** `global_queries::freshness::a_query_does_not_read_a_copy_that_still_has_the_lock_of_a_settled_transaction`.

**The cost.** At a node that is seconds behind, such a query goes to another region after about two seconds, and may run out of time and get `UNAVAILABLE`. Otherwise it saves the second barrier.
