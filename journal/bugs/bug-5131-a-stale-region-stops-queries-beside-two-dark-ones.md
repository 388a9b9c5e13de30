# Bug 5131: a stale region stops queries beside two dark ones

**Found by** an independent test of [the census](../protocol/a-census-closes-a-shard.md), which caused it. No release had it.

**How it showed.** Two regions were dark, and a third had over 1,024 stale groups in a shard and `catch_up_window = 0`. Queries without an ancestor and the backup failed with no end.

**The cause.** A replica that is so far behind takes no census, and nothing made it catch up.

**The fix.** While a census is wanted, it fetches its stale groups as it would for clients.

**The test** is `a_stale_replica_catches_up_for_a_census`.

**The cost.** Such a region fetches groups although catch-up is off. Those queries still wait until it has.
