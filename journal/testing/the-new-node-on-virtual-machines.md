# The new node on virtual machines

*Why workers and the vote log saved no CPU there, and why catching up is slow.*

2027-01-02. [The results](../speed/results-up-to-c64d4c4.md#full-mailboxes-workers-and-the-vote-log) miss the targets for CPU, for home reads and for a region's return. This is what we found out
about the causes. Five servers of 8 cores were in five sites, and their traffic went through tunnels that use their own cores. Unless a commit is named, the trials used
a development build from just before the new store was merged. Each is one short run, and compaction comes in bursts, so differences under 15% mean little.

## CPU with full mailboxes

| The nodes' CPU for an operation, µs | 2,000 writes a second | 4,500 |
|---|---|---|
| `ccf67b4` | 456 | 282 |
| Eight partitions and eight workers, the default (two runs) | 563, 634 | 348, 383 |
| With `min_batch_window_us = 1000` | 493 | 300 |
| With `workers = 4` and `min_batch_window_us = 2000` | 352 | 280 |
| With `workers = 2` | 356 | 296 |
| With two partitions | 360 | 282 |

**Lightly loaded workers are expensive here.** At 4,500 writes a second, one node's eight workers woke 15,900 times a second and used 2.15 cores. The two I/O threads of `ccf67b4` woke 2,400 times,
and two workers did the same work as the eight in 1.5 cores. Every partition has its own links, so the machine also sent 87,000 TCP segments a second where it had sent 58,000. The kernel took 41% of the node's time.
The batch window was changed after this trial, and `f021df7` still costs 1.38 times as much as `ccf67b4` at the lower rate.

**Fewer workers only reach parity.** When the data is not in memory, the pools that read it took 0.8 of a core, and compaction up to 2 cores in bursts. The nodes wrote 7 to 23 KB each for a write,
which is what `ccf67b4` writes. The vote log did remove most of the cost of syncing: that thread went from 0.44 of a core to 0.12.

**A home read's p99 is mostly not the store's doing.** With 50,000 users, a busy mailbox often has a write in flight. In one run 1.4% of a node's reads waited for such a write and 1.6% took a barrier. Either can cost
a round trip between regions, so 10 ms at p99 needs reads that skip those writes.

## Catching up

The returning machine was 70 to 80% busy: compaction took 2 cores, the workers 1.6, and the tunnel about 1.5. From 70% on, admission control counts full cores as strain, and cuts the window of catch-up towards its least value.
The node then fetched 5,000 to 10,000 groups a second, where 90 s needs 33,000. With no clients it fetched 50,000 a second, at about 130 µs each.

Our guess was that the rule gave way too early, so we tried the returning node without it, at 20,000 reads a second. It caught up in 129 s with its cores 97% busy, but its read p99 was 300 to 690 ms throughout.
So we kept the rule. The machine is short of CPU, and only a cheaper catch-up can meet both targets. It wrote about 20 KB to disk for each group of about 1.5 KB.

Reads are slow in the first two seconds because the peers count as healthy only a second after the links are back. The summaries that follow then load the returning node and its nearest peer.

## Small mailboxes

With three million users and default settings, these servers carried 6,000 writes a second and began to fail at 10,000. With `cache_mib = 12000`, `cached_groups = 2000000`, `max_requests = 32768` and `min_batch_window_us = 1500`, nothing failed at 10,000, though
write p99 was 667 ms, and operations began to fail at 13,000, at 211 µs each. A twelfth of the customer's peak is 21,000. The workers took about 62% of a node's time, compaction 20%, and the pools 16%.

## Mistakes of our own

Twice a node was killed at its memory limit under overload, once of each version. Both times a generator's read-back waited for it, reached the other version's cluster when that started on the same port,
and reported thousands of lost writes. Those began in the very second of that start, and the runs' checks are void for that region. In a rehearsal, generators also ran without their preload, and took every answer for a wrong one.
`scripts/fleet` now refuses that.
