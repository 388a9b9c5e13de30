# Bug 9503: a slow query without an ancestor is logged without its shape

**Found by** an independent trial that followed the manual.

**What happened.** Such a query or aggregation was logged and listed only as `RunQuery` or `RunAggregationQuery`.

**The cause.** `Subject::of` parsed it only as a read of one group.

**The fix.** It parses it as a query over all groups if that fails, as the node itself does. A large commit is still logged without its project and its root, since it is not decoded for that.

**The test** is `a_query_without_an_ancestor_has_its_shape`.

**The cost.** None for calls that are not logged.
