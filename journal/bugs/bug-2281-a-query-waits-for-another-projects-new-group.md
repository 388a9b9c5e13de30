# Bug 2281: a query waits for another project's new group

**How it showed.** In the independent check's calm spell, queries without an ancestor got `UNAVAILABLE` after 4.4 s. We first blamed crowded cores.

**The cause.** Such a query waits for every group that lags with a write which may be of its kind, and a large write may be of any. A group's rows rule it out if they are another project's. But a new group has none,
and its expensive first apply waits for its own project's share of the node. A trace showed that every group which a query waited for in vain was at slot 0.

**The fix.** A released write that waits for the disk also shows whose group it is. Only writes count, since a cancellation is charged to whoever asks for it. The script `basics/a_query_does_not_wait_for_another_projects_new_group` shows it.

In three simultaneous runs of `quorate-check --rate 600 --calm 25s`, each on five or six cores, nodes declined 432 times for this reason before the fix, and never after it.
