# Bug 11801: the leader's region starves at a busy entity

**Found by** [the benchmarks](../speed/results-at-158d1128.md).

**How it showed.** With provisional reads at 400 updates a second of one entity, 1 to 2% failed, all in us-central.

**The cause.** With eight slots in flight, a leader waits 3 ms for more transactions to share the next. But a link of its own region's [chain](../transactions/a-turn-goes-to-a-whole-region.md) ends only when it has its slot, so nothing could join it, and each link took at least 3 ms. Other regions end a link when they forward its commit.

**The fix.** The leader does not wait while its own region has a link.

| `bench hot --scenario contended --provisional-reads --rate 400`, once each | Before | After |
|---|---|---|
| Failed, of about 6,000 | 62 | 0 |
| Aborted attempts | 1,455 | 0 |
| Updates a second from us-central | 57 | 80 |
| p99, ms | Failed | 520 |

**The test** is the script `turns/the_leaders_own_chain_is_not_spaced_out`. Without the fix, it begins 10 of its 16 links.
