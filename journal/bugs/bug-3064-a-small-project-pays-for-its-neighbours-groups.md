# Bug 3064: a small project pays for its neighbour's groups

**Who found it.** Our own check met it in calm spells. An independent test of guards and stress reproduced it, at `729cc945`.

**How it showed.** 57 of a tiny project's 60 queries without an ancestor were refused for its share, because its neighbour had 300,000 groups.

**The cause.** Each new index, and each query of metadata, read every group of the node, at the asking project's expense. A search that merely reached its deadline was also reported as `long_read/quota`.

**The fix.** A node keeps a *roster* of whose its groups are (`worker/gather/roster.rs`), and indexes and scans read only their own namespace's. A group's owner never changes, so the roster reads a group again only while it has none.
A group that is damaged, or empty in an unconfirmed state, is everybody's. Confirmed empty groups are given only to queries of the past. If the roster has a shard or over 64 groups to read, the node does that and charges nobody. A search that is out of time no longer blames a share.

| Option | Why it lost |
|---|---|
| Charge nobody for building indexes | Any reader could then use the cores freely, with ever new kinds |
| Store a list of each project's groups | A new format, a migration that reads every group, and a write for each new group |
| Remember owners, but list the groups from the disk each time | Every new index would still take time in proportion to the neighbour |

**The test.** `roster::tests::a_project_is_given_none_of_its_neighbours_groups_and_does_not_read_them`, in the worker. In the case that showed it, none of 60 queries now fails, and the median takes 10 ms.

**The check's seeds** ran once each at `d8a6ed7f`, with their flags, but on four cores of a machine with a load average of 85 to 116. They had had six or eight. No finding was a query that was refused for its share, **but two runs failed.**

| Seed | Result |
|---|---|
| 30062845 | Passed, in 671 s |
| 94871803 | Failed after 162 s, before this bug used to show. 41 calls failed in a calm spell, nearly all with `commit/turn` (bug 972), and two transactions were aborted at a silent node (bug 2551) |
| 777135728 | Failed after 508 s, with tests on the same cores. 27 requests made no progress, with `retry/turn` and `commit/turn` |

**The bug stays open.** At `73561866` the two seeds ran again, with their flags, for 15 minutes each on eight cores of their own. [Both failed](../testing/the-last-check-of-version-13.md), and both had refusals for the project's share (`medium_read/quota`).
The project there has thousands of groups of its own, so the roster does not spare it. Reads at a time draw on the same share, and there are more of those since reads of several groups make cuts. That is a guess, and no fix was tried. No test in CI shows what is left.

**The cost.** About 40 bytes a group, and one entry in a table for each write, from a node's first such query until an hour after it has last built an index or scanned. Shards beyond 1.5 million groups are read as before. `ScanGroups` still reads every project's groups.

**The shares are gone.** They were the cause of the later failures, and [fair queues](../speed/fair-queues-in-place-of-shares.md) have replaced them. The one run of a seed since then was starved of cores, and [failed](bug-5860-expensive-work-can-fill-the-cores.md).
