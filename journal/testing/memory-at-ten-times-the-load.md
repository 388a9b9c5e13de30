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
The other limits of `docs/limits.md` were not tried here, nor was a small node, for which [bug 3083](../bugs/bug-3083-a-small-nodes-memory-can-be-exhausted.md) is still open.
