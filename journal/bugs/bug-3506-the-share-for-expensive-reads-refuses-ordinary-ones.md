# Bug 3506: the share for expensive reads refuses ordinary ones

**Who found it.** An independent record of clients under faults, at `729cc945`.

**How it showed.** Ordinary reads of small groups were refused for the share of expensive reads, with no large neighbour.

**The cause.** A project's reads of over 0.25 ms wait for its share in the order of their arrival. Queries without an ancestor may wait for a minute, and a query of one group for 3 s. So behind a backlog of the former, every one of the latter failed.
With 6,000 queries of metadata waiting at a single node, a query of 900 entities was refused three times of three, twice with the recorded `medium_read/quota`. The first record was not made again, so it is not proved that this was its cause. Bug 3064 made such backlogs likely.

**The fix.** Queries without an ancestor have a queue of their own, and the project's two queues take turns.

**The test.** `a_query_of_one_group_passes_its_projects_backlog_of_queries_without_an_ancestor`. In the small case, nine queries of nine now take 0.04 to 0.25 s.

**The cost.** While both queues are full, each gets half of the turns. A project that asks for more than its share is still refused.
