# Bug 3656: a returning region answers a query from stale groups

**Who found it.** An independent test of what spans entity groups, at `729cc945`.

**How it showed.** A region came back from the dark, and a current count without an ancestor there said 5,349, when 15,000 had been acknowledged. A transaction's check went the same way, and let a duplicate commit.
It took over 256 stale groups in a partition, and one among them that was known to be another project's.

**The cause.** `Host::lagging` listed at most 257 stale groups, and the query declined its shards if more than 256 were left. But it first took other projects' groups off the list. One such removal made a cut list look whole.

**The fix.** `Host::lagging` gives the whole list or none, so no caller can make that mistake. Watches also judged by the length, of a map in which a group that is both marked and left behind counts once. They now use the same answer.
Surveys and backups take their list from `Host::unsettled`, which removes duplicates before it cuts, and they remove nothing from it.

**The test.** `global_queries::freshness::a_returning_region_misses_none_of_hundreds_of_stale_groups_among_a_neighbours` counts 250 of 600 without the fix.

**The cost.** While a partition has over 256 stale groups, of whichever project, another region answers for its shards. That adds a round trip. A transaction whose query that node has answered earlier is aborted.
