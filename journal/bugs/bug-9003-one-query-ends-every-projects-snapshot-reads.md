# Bug 9003: one query ends every project's snapshot reads without a majority

**Found by** an independent check of a record of calls.

**How it showed.** Another region answered one project's snapshot query without an ancestor. The node then lost its majority, and refused the snapshot reads of all projects.

**The cause.** Such a query names no slots, so the node noted that all groups of those shards had been shown. Its own replicas then had to prove that they had caught up since.

**The fix.** The node notes that for the query's project only. Sixteen projects get a record of their own, and any others share one.

**The test** is `a_read_of_all_groups_bounds_the_lag_only_in_its_own_project`.

**The cost.** Each such project's record takes up to a few megabytes.

**What is left.** The query's own project is still refused, and a gateway's record does not tell projects apart. `known_issue_9003_a_read_of_all_groups_bounds_no_lag_of_a_group_that_it_has_shown_unchanged` shows the first.
