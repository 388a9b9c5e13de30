# Bug 2281: a query waits for another project's new group

**How it showed.** In the independent check's calm spell, queries without an ancestor got `UNAVAILABLE` after 4.4 s. We first blamed crowded cores.

**The cause.** Such a query waits for every group that lags with a write which may be of its kind, and a large write may be of any. A group's rows rule it out if they are another project's. But a new group has none,
and its expensive first apply waits for its own project's share of the node. A trace showed that every group which a query waited for in vain was at slot 0.

**The fix.** A released write that waits for the disk also shows whose group it is. Only writes count, since a cancellation is charged to whoever asks for it. The script `basics/a_query_does_not_wait_for_another_projects_new_group` shows it.

In three simultaneous runs of `quorate-check --rate 600 --calm 25s`, each on five or six cores, nodes declined 432 times for this reason before the fix, and never after it.

## A region that has not been sent the write

The check then failed in the same way in two of two longer calm spells on four cores, with 8 and 23 calls (seed 983147972, at a rate of 500). A trace showed five new groups whose first slot both European nodes had heard of for 7 s, without releasing it.
On busy links a large entry goes only to a majority, and the others fetch it. But a peer sends only what it has applied, and we take it that the apply was waiting for its project's share. So those two could not tell whose group it was.
A European query waited 1.9 s at each, and had no time left for a third region.

A node now declines after 1 s. At most a minority lacks a chosen entry, so the third region answers. A query also no longer waits its first 0.4 s for a group that is known to be another project's.
That was not enough, so [the leader now names the project](bug-2480-a-query-waits-for-another-projects-large-entry.md).
