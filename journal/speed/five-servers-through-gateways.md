# Five servers through gateways

*What limits five real machines, now that one machine carries 7,000 writes a second?*

2027-01-08. On loopback a packet and a wake-up are nearly free, and on small virtual machines [they are not](what-virtual-machines-charge-for.md). So one machine cannot say
whether five servers of 8 cores carry 10,000 writes a second with TLS, nor what stops them first: workers, the store, packets or the gateways. The smallest cluster that can has one server and one generator in each region.

The machines were virtual, with the demo's round trips between their sites. Their traffic went through tunnels that use their own cores, and other tenants took up to 2.5 cores of one.
The load was `scripts/fleet run steps T -- --writes 10000 --gather-us 1000 --phases ...` for 1.5 million users, with TLS, default settings and steps of 20 to 45 s. Each row is one run. No answer was wrong.

## At `1b74fad2`

| Partitions | Writes offered | Done | Failed operations | Write p50 / p99, ms | Nodes, µs an operation | Busy cores of 40 |
|---|---|---|---|---|---|---|
| 8 | 5,000 | all | 0 | 109 / 449 | 394 | 22 |
| 8 | 8,000 | all | 0 | 121 / 389 | 308 | 28 |
| 8 | 10,000 | 9,470 | 22,571 | 658 / failed | 322 | 33 |
| 8 | 13,000 | 10,007 | 126,397 | 1,241 / failed | 297 | 36 |
| 8 | 16,000 | 5,240 | 495,806 | failed | 282 | 35 |
| 4 | 5,000 | all | 0 | 115 / 290 | 321 | 19 |
| 4 | 8,000 | all | 0 | 120 / 345 | 272 | 24 |
| 4 | 10,000 | 9,902 | 6 | 264 / 2,257 | 295 | 31 |
| 4 | 13,000 | 10,952 | 72,754 | 729 / failed | 267 | 33 |

So they carried 8,000, and the limit was the servers' CPU. A gateway took 40 to 50 µs an operation, and under one core. We had expected packets to dominate, but the tunnel took 6% of a server, and the workers' kernel time 6%.
At 10,000 the workers took 46% in all, the pools that load cold groups 22%, and checkpoints and compaction 12%. Three findings went into the work that followed:

- A node used 1.6 of its machine's 32 GiB, because its caches had fixed sizes. So the cost of an operation did not fall with the load.
- Each node wrote 12 KB to its disk for a write of 1.4 KB.
- Beyond saturation the writes that were done fell by half, and peers' health changed every second.

## At `a76d22cc`

Since then the caches follow the memory, most applies keep no undo rows, and commits give way first under overload. One machine cannot say whether that is enough for 10,000 writes a second over ten minutes,
with compaction running on real disks, nor whether overload still halves what is done. The same five servers can.

This was one run, built with `make fast` on the profile of `b71e1591`. It had six partitions and 2.4 million users, and began 50 s after their preload:

    scripts/fleet run long T -- --writes 10000 --gather-us 1000 --audit-every 20 \
        --phases ramp:20:0.5,m1:60,m2-4:180,m5-7:180,m8-10:180,x13:30:1.3,x16:30:1.6,x20:30:2,after:30

| | Writes done a second | Failed operations | Write p50 / p99, ms | Home read p50 / p99 | Nodes, µs an operation | Most cores stolen from one | Largest disk, GiB |
|---|---|---|---|---|---|---|---|
| 10,000, minute 1 | 9,973 | 0 | 118 / 309 | 10 / 61 | 194 | 0.6 | 5.5 |
| Minutes 2 to 4 | 10,000 | 0 | 117 / 314 | 8 / 97 | 198 | 0.5 | 8.9 |
| Minutes 5 to 7 | 9,992 | 0 | 119 / 349 | 9 / 102 | 211 | 0.7 | 11.8 |
| Minutes 8 to 10 | 9,842 | **44,036** | 168 / failed | 16 / 3,744 | 243 | 1.4 | 15.2 |
| 13,000 | 10,042 | 281,196 | 962 / failed | | 244 | 3.4 | |
| 16,000 | 10,553 | 426,251 | 2,798 / failed | | 211 | 2.9 | |
| 20,000 | 10,216 | 1,237,638 | 8,962 / failed | | 209 | 2.9 | |
| 10,000 again, for 30 s | 8,671 | 139,071 | 2,134 / failed | | 273 | 3.0 | 17.4 |

**So they carried 10,000 for seven minutes, and not for ten.** No answer was wrong, and 399,081 entities were read back. Overload no longer halves what is done. A gateway took 25 µs an operation.

Two things ended it, and this run cannot tell them apart. In the last minutes other tenants took two or three cores from three of the servers. But us-west lost almost none, and its node still went from 4.7 cores to 6.1.
It had the slowest machine, and needed half as much again as us-east for the same work. Part of its rise is the retries and other regions' calls. The rest began earlier, and follows the growth of the store, which was written 10 to 11 KB for each write.

We kept no profile, which was a mistake. Every benchmark on one machine lasts under a minute, so none has seen this rise. The next step is a profile of minute 1 beside one of minute 10. Fifteen servers would teach nothing before that.
At 200 µs, or 260 with the rest of the machine, the design peak would keep 590 cores busy, if nothing grew with the cluster. [It does](many-partitions.md).

## At `5d7bdb52`

What grows between minute 1 and minute 10? Five stores of that size do not fit on the disk of our one machine, and its five nodes would share one disk and one page cache. So we ran the same five servers again, with profiles.

This was the desk's build, so it was offered 9,000 writes a second. No operation failed in ten minutes, but write p99 rose from 352 ms to 733, and an operation from 233 µs to 257. Profiles of 10 s give these cores for the mean server:

| | Minute 1 | Minute 10 |
|---|---|---|
| Workers | 2.72 | 3.25 |
| Compaction, in bursts of two | 0.86 | 1.27 |
| Checkpoints and flushes | 0.25 | 0.33 |
| The kernel's own threads | 0.26 | 0.38 |
| The tunnel | 0.54 | 0.54 |

So the store is what grows. A quarter of compaction was LZ4, and in minute 10 RocksDB's gets took a quarter of one node's workers. Clearing fresh pages for the kernel's cache was compaction's second largest part.
Twice that load for 40 s failed 442,004 operations, and write p99 was still 5.7 s from 5 to 45 s afterwards.

## At `44a16361`

Since then the store rewrites half as much and is paced, partitions fold, and retries no longer sustain an overload. Does the cost now stay flat for ten minutes at 10,000, and how much more do five carry?

This was one run, built with `make fast` on the profile of `5d864e83`, with default settings and so 16 partitions. Its phases after the tenth minute were `x13:40:1.3,x16:30:1.6,x24:20:2.4,after5:5,after:25`.

| | Writes done a second | Failed operations | Write p50 / p99, ms | Home read p50 / p99 | Nodes, µs an operation | KB to one disk for a write |
|---|---|---|---|---|---|---|
| 10,000, minute 1 | 9,994 | 0 | 109 / 289 | 8 / 58 | 144 | 5.1 |
| Minutes 2 to 4 | 10,003 | 0 | 104 / 287 | 7 / 51 | 148 | 6.6 |
| Minutes 5 to 7 | 10,009 | 0 | 108 / 287 | 8 / 55 | 158 | 7.6 |
| Minutes 8 to 10 | 10,002 | 0 | 110 / 301 | 8 / 89 | 164 | 8.5 |
| 13,000 | 12,998 | 0 | 122 / 306 | 10 / 87 | 151 | 7.7 |
| 16,000 | 15,980 | 0 | 148 / 1,356 | 11 / 348 | 164 | 8.9 |
| 24,000 | 21,349 | 22,397 | 486 / failed | 90 / 2,519 | 133 | 7.2 |
| 10,000 again, for 5 s | 16,398 | 0 | 144 / 1,896 | 10 / 861 | 241 | |
| The next 25 s | 9,989 | 0 | 110 / 296 | 8 / 65 | 198 | 11.6 |

**They carry 10,000 for ten minutes, with half of their cores idle.** No answer was wrong, and 167,283 entities were read back. Latency was normal 5 s after the overload.

The workers' cost is now flat, at 2.03 and 2.04 cores in minutes 1 and 10, on four threads. Compaction still grows, from 0.19 cores to 0.61. We do not know where it ends, since these disks are full after a quarter of an hour.
Less time was stolen than in any earlier run. That may be luck, or the host's own work on fresh pages may have counted as stolen.
