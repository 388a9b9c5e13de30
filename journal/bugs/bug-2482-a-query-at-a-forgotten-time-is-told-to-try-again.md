# Bug 2482: a query at a forgotten time is told to try again

**How it showed.** In the check's calm spell, queries without an ancestor that had a `read_time` got `UNAVAILABLE` after three seconds. A trace showed each going round all five regions several times.

**The cause.** No region had that time's states any more, so the answer should have been `FAILED_PRECONDITION`. But that needed all regions to name the *same* shard as forgotten, and each names the first that it meets.
Their histories differ in length, so they often named different ones. A client would have retried in vain.

**The fix.** Such an answer counts for all the shards that the node was asked for, which move on together anyway. A region's first one also starts the time for failures anew, since five regions in turn can take over three seconds.

Histories were only about ten seconds long there, because hostile clients turn a small log over within a minute, and snapshots are at least a minute apart. The manual now says so.

**The test** is `a_query_at_a_time_that_every_region_has_forgotten_is_told_so`, which got `UNAVAILABLE` before.
