# Bug 5132: a census refuses queries beside slow or cut links

**This bug is fixed in part.**

**Found by** an independent test of [the census](../protocol/a-census-closes-a-shard.md), which caused it. No release had it.

**How it showed.** With one region dark and two 600 ms slow, every current query without an ancestor was refused. So were snapshot ones too, if three regions heard only the fourth.

**The cause.** A census takes up to three round trips, and a query waited 1.5 s. And each taker must close the time for itself, so it needs a majority of its own.

**The fix.** A query whose close lacks only its census waits up to 4.2 s.

**What remains.** A majority of regions must each reach a majority. A taker cannot go by the closer's word, since the closer may have fetched chosen slots of which the taker has never heard. Its census would rule those out.

**The tests** are `a_query_waits_for_a_census_over_slow_links` and, for what remains, `known_issue_5132_the_only_region_that_reaches_a_majority_closes_a_time`.

**The cost.** Such a refusal takes 4.2 s.
