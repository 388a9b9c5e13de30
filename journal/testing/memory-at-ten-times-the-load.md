# Memory at ten times the load

*The cases that had exhausted a node's memory stay bounded at ten times their size.*

Each case ran once on real processes, on three cores of a busy machine. Their anonymous memory was sampled, and a run would have been ended at 3,000 MiB, or 2,500 for bug 3754. None was.
That cap was no cgroup, so every process had the limits of a large machine. The gateway's case ran with its fix, and the others at `5258f071`.

| Bug | Ten times the load | MiB before, and at the peak | The answers |
|---|---|---|---|
| 3750 | An `OR` of 30 cases over 1,200 entities, each with 10,000 rows in each index | 74, 272 | One result, after 3 s |
| 3751 | `__property__` over 200 entities, each with 19,000 names of 28 KB | 174, 193 | `INVALID_ARGUMENT` for its 32 MiB |
| 3752 | 5,000 idle indexes, and then 130,000 groups of another project | 67, 445 | All were written, in 7 s |
| 3754 | Ten requests at once, each with a namespace of 4 MB and 7,000 keys, with another project's token | 30, 71 | `PERMISSION_DENIED` |
| 3755 | 50,000 queries on ten connections, and then 20,000 writes of another project | 345 with the queries sent, 348 | All were written. 25,744 queries had been answered by then, and 24,020 refused |
| 3083 | 1,400 watches of 2 MB each at a gateway, one after another | 11, 235 | 99 were opened, and the others got `UNAVAILABLE` |

The figures are of whole processes, with their caches and write buffers. So they show that the gigabytes are gone, and not that each limit is exact.

## A small node

Three nodes had two partitions and `memory_mib = 512`, again with no cgroup. One was called directly over HTTP, for 6 to 20 s. Each figure is one run's peak of anonymous memory, in MiB. An idle node has 20.

| Load | `d8a6ed7f` | With admission's limits cut | With connections and backlogs cut too |
|---|---|---|---|
| 290 clients commit 9 MB each | 554 | 512 | |
| 670 clients of four projects leave replies of 4 MB unread | 529 | 492 | |
| 60 clients commit 1.2 million values each | 452 | 427 | |
| 16 clients abandon transactions that have read 200 KB of keys | 195 | 179 | |
| 8,000 clients commit 60 KB each, without a majority | 1,012 | 1,120 | 236 |
| 40 clients write about a gigabyte beside a peer with 1 Mbit/s | 1,128 | 1,114 | 400 |

Without the slow peer, the last load takes 374. **We had guessed that admission's limits were what mattered, and that was wrong.** The first two loads would still end a node under a real cap of 512 MiB, so [bug 3083](../bugs/bug-3083-a-small-nodes-memory-can-be-exhausted.md) stays open.

## Two more limits

Three nodes had the default memory, and no cgroup. Each case ran once.

| Load | MiB before, and at the peak | The answers |
|---|---|---|
| Ten commits at once, whose transforms would each rewrite 640 MB | 61, 110 | `INVALID_ARGUMENT` for the 64 MiB |
| 104,176 read-only transactions that were left open, on groups that nobody wrote. That is only twice the limit on snapshots | 57, 193 | All succeeded |

The limits on what one transaction may load and on queued messages were not tried.
