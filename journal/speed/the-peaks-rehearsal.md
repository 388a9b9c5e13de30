# The peak's rehearsal

*Whole servers take 0.88 to 0.93 of the CPU that `8ca22a63` takes, where the aim is 0.6. The tail is shorter, but still too long. A region's return failed between 2 and 47,000 operations, and may have become worse. So the peak was not run.*

2027-01-10.

## The questions

What do whole machines take for an operation now, beside `8ca22a63`? And would the peak fit, with its faults?
The smallest cluster that has the peak's rate on each link, and a node's links, is [a fifth of it](a-fifth-of-the-peak.md): seven servers and fifteen gateways in each region.

## The method

There were 35 servers and 25 generators' machines, each with 8 virtual cores, and 11.7 million users, 448 shards, 16 partitions and TLS. Both versions were built with the release profile, and each had its own data, gateways and generators. *Now* is `31443970`. The gateway has had one more rule since, by which a new call may pass waiting ones.

    scripts/fleet run NAME T -- --writes 48611 --threads 1 --gather-us 1000 --audit-every 100 --phases ramp:10:0.5,warm:10,steady:35

The versions took turns, the newer one first, and each run began within half a minute of a restart of all nodes. The last run of `8ca22a63` followed five minutes after the others. Three servers were profiled during each run. No answer was wrong in any run on this page, and every read-back finished.

## Where the time goes

Rows with three figures have all three runs. The others are of the third run now, and of the second of `8ca22a63`.

| Steady | `8ca22a63` | Now | The limit or the aim |
|---|---|---|---|
| Whole servers, µs an operation | 414; 410; 417 | 387; 362; 380 | 0.6 times: **missed** |
| Nodes | 320; 317; 325 | 310; 291; 307 | 37 with the gateways, [as estimated](where-the-time-goes.md#the-table) |
| Gateways | 60; 60; 61 | **64; 63; 65** | |
| Generators' whole machines | 139; 141; 140 | **149; 147; 151** | |
| The job of 15.3 million operations | 35 s on 165 cores | 35 s on 162 cores | 16 cores |
| Write p50, ms | 147; 141; 146 | 136; 138; 136 | 65 |
| Write p99 | 566; 494; 723 | 439; 404; 461 | 440: **missed** once |
| Home read p50 | 16.3; 15.8; 16.2 | 15.6; 15.9; 15.8 | 2 |
| Home read p99 | 194; 178; 245 | 164; 159; 158 | 80: **missed** |
| Failed operations | 0; 0; 1 | 0; 0; 0 | None |
| Failed calls, in the whole run | 8; 5; 53 | 0; 0; 0 | |
| The run with its read-back: half, 90% and the last of the generators, s | 69.2, 69.9, 70.9 | 70.9, 71.3, 72.4 | 60, after a wait for its start |
| Their write p99, ms | 498, 579, 670 | 474, 563, 604 | |
| Their home read p99 | 163, 231, 283 | 160, 214, 258 | |
| A server's busy cores | 5.1, 5.9, 6.4 | 4.7, 5.6, 6.5 | |
| Its stolen cores | 0.2, 1.2, 3.2 | 0.2, 1.0, 2.1 | |
| Its threads that wait for a core | 1.8, 3.3, 4.4 | 0.8, 3.2, 4.0 | |
| Servers' cores: computing, in the kernel, waiting for a disk, stolen, idle, % | 43, 22, 1, 5, 29 | 42, 18, 1, 5, 34 | |
| Nodes' threads: workers, compaction, the relay, % | 87, 5, 0 | 81, 7, 3 | |
| A commit at the first 90% of the gateways: consensus, transit, other, ms | 109, 13, 9 | 107, 14, 8 | |
| A read there | 5, 13, 6 | 4, 18, 0 | |
| One server's segments for an operation: to peers; to gateways | 0.28; 0.21 | 0.06; **0.30** | |

**The last were last because their machines were slower.** The three worst generators had lost 15 to 51% of their time to other tenants. The two regions that did best had a write p99 of 280 to 334 ms now, and a home read p99 of 51 to 91.

## What each change gains alone

None was run alone on these machines. The figures are from the entries, which have the runs.

| Change | Its gain |
|---|---|
| [One connection for two machines](one-connection-for-two-machines.md) | A fifth of the packets between peers. No CPU on loopback. Here the servers took 17 to 22 µs less outside their nodes, which is probably its gain |
| [Calls cross unparsed, and a longer window](one-long-window.md) | 5 to 20% of a node on one machine, for 1.5 ms in a read |
| [The checksum of cached blocks](what-real-machines-spend.md#the-checksum-of-cached-blocks) | 1 to 2% of a server, by its profile |
| [Young data](../storage/young-data.md) | 7% of a small store's CPU for a write, and an eighth to a third of compaction's for each byte |
| [Credit](calls-wait-for-a-nodes-credit.md) | No CPU. It is the likely cause of the gateways' further 6% |

The first fixes of version 15 had [cost 4 to 10%](what-version-15s-first-fixes-cost.md), and these changes also had to win that back.

## With faults

These are single runs on the same machines and data, in this order. *Before* is `99eddadd`, which has the first fixes and none of the changes above. A dark region is us-west's seven servers.
The first two runs began at the whole load, and also had a node killed and restarted, which failed no operation in either. In the last three, a busy program took three of one server's eight cores.

| Nodes, gateways | Dark for, s | Failed operations: before any fault | While it is dark | After its return | The most cores stolen from one server: dark; back |
|---|---|---|---|---|---|
| Now, now | 60 | 192 | **67,163** | **48,713** | 3.0; 1.9 |
| Before, before | 60 | 2 | 0 | 9 | 1.7; 2.0 |
| Now, now | 35 | 0 | 9 | 613 | 3.0; 3.6 |
| Before, before | 35 | 0 | 1 | 0 | 2.2; 2.0 |
| Now, now | 35 | 0 | 12 | 2 | 1.7; 1.6 |
| Now, before | 35 | 0 | 6 | **12,176** | 2.6; 2.9 |

The aim is one failure in 100,000, which is 680 in the long runs and 220 in the short ones. The new nodes missed it in three runs of four, and the earlier ones in neither of two.

**We cannot tell whether the new code is worse, or was unlucky.** Each of the three bad runs had a server that lost about three cores to its host, and none of the good runs had. In the worst, that server and the three others with its shards had only 0.4 to 0.6 idle cores, while most servers had two. The disks were also fuller in that run, since they still held the data of `8ca22a63`.
The last row speaks against credit as the cause. If there is a cause in the code, our first suspect is [repair's fixed share](../protocol/repair-has-a-share.md), which no longer gives way on full cores. But it cannot explain the failures while the region was dark. The next rehearsal should starve one server harder, on purpose, and run both versions three times.

## What stands in the way

Nodes and gateways take ten times the estimated limit. This is a whole server's profile now, in percent.

| | |
|---|---|
| The network's tunnel, with its kernel threads | 15 |
| Workers in the kernel: sockets, wake-ups and page faults | 10 |
| Copying and comparing bytes, and the allocator | 9 |
| RocksDB's lookups, with the checks of its cache | 8 |
| Compaction, flushes, checkpoints and the vote log | 9 |
| The protocol | 6 |
| Entities | 6 |
| The store's own code | 4 |
| The relay | 2 |
| All else, of which no crate has 3 | 31 |

- **No part is large.** Taking away all of the tunnel, the kernel and the background threads would leave two thirds. Twice the limit needs a design that does less for each operation, and no tuning of this one.
- **Small batches cost a quarter.** Three workers with a fixed window [took 0.74 of the CPU](what-real-machines-spend.md#before), but could not carry the load. Five workers, or a window of 8 ms, saved 6 or 7% and lengthened the tail.
- **The fixed workload has thin links.** Each gateway sends each node about 800 calls a second. Nodes now send gateways more packets than before, probably because a link may write in every turn. That and the gateways' own 6% are the first things to win back.
- **A region's absence leaves no slack.** Shards are placed alike in all regions, so one slow server and a dark region leave their calls to three servers, whatever the others have to spare.

Builds with `make fast` were not compared. They [had taken 15% less](the-build-for-releases.md). This cluster took 342 core-hours.
