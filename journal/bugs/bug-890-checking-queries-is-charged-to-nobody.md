# Bug 890: checking queries is charged to nobody

**How it showed.** It was a [loose end](../testing/loose-ends-of-the-examination.md), which an independent review reproduced. One project ran 12 transactions in each of 100 empty groups, each with one query. It then gave each group
an entity with 7,000 values, and committed the transactions. Each small commit cost every node 2.7 ms in place of 0.2. With five nodes on three busy cores, another project's median write went from 110 to 767 ms,
and its median read from 4 to 125 ms. That breaks promise G19. No answer was wrong.

**The cause.** Such a query is nearly free to run, and its commit is tiny, so neither is charged. But every replica tries the query on the entities that have changed since, and up to about 4 ms of that counted as
a quick apply, which runs on a worker. Projects share only long applies fairly.

**The fix.** An apply is not quick if trying an entry's queries takes more than about 0.5 ms, and 0.06 ms for each of its transactions. That limit decides only where the work is done, and never an outcome.
In one like run the other project's medians then went from 172 to 282 ms, and from 8 to 23 ms.

**The tests.** `a_small_commit_whose_query_is_tried_on_many_values_is_not_quick` fails without the fix. `a_full_entry_of_bookings_whose_queries_are_300_changes_old_is_quick` shows that a hot calendar stays on its worker.

**The cost.** A lone transaction whose query is some 200 changes old, in a group that is otherwise calm, now takes a long apply, and counts towards its project's share.
The attempt to be quick is wasted, so the commits above took 4.4 ms each, and 131 of their 1,200 got `UNAVAILABLE`.
