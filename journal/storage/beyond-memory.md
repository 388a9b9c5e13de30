# Data beyond memory

*What a store costs when its mailboxes do not fit, and what each remedy gained.*

## The problem

Real mailboxes are far larger than memory, and our figures came from small ones. On real servers the pools took 22% of the CPU, and a write of 1.4 KB became 12 KB on the disk.
A worker could read only RocksDB's own cache. For any other block, even one that the kernel had, it woke a thread that began the work again.

## What we built

- **Reading at once.** A worker takes a block that the kernel has cached, with `RWF_NOWAIT`. Newer kernels begin to read a missing block even then, which can wait for a busy disk, so `cachestat` is asked first.
- **Batches.** The blocks that workers have declined are noted, and the first thread that may wait has the disk begin on all of them.
- **Sieves.** A newly flushed table has a filter in memory with each word twice, so it needs no checksum.
- **No filter where lookups usually succeed,** as in the last level.
- **Up to 16 tables in level 0,** by the garbage that checkpoints really leave.
- **A fifth of each cache for new items,** where the library has 3%.
- **No lookup of the undo row** in a record that is known to have kept it.
- **Packing an entry's rows when it is executed,** while they are in the processor's cache.

## Each by itself

The machine was busy, so runs could not be compared with each other. But the five nodes of one run do the same work at the same time. So each node got a random half of
[the switches](beyond-memory-switches.patch), and the other half in the next run, and we fitted the logarithm of its counters to its switches, its run and its region.
There were 16 runs of `mail --mailboxes full --users 3500 --secure --writes 700 --reads 2800 --memory-mib 270 --set cache_mib=32` on four cores, with data of 2.4 times the memory.
Two are left out: tests crowded the cores during them, and in the second a node was killed, presumably for its memory. The margins are two standard errors, and the figures percent.

| Without | The whole node's CPU | Bytes read | Bytes written |
|---|---|---|---|
| Reading at once, and so batches | **+4.0 ± 2.7** | −5 ± 30 | −8 ± 12 |
| Batches | −1.1 ± 2.5 | −7 ± 28 | −11 ± 11 |
| Asking sieves | +1.6 ± 2.5 | −8 ± 29 | −1 ± 12 |
| Skipping filters | +1.0 ± 2.0 | +12 ± 22 | +8 ± 9 |
| The larger level 0 | +0.9 ± 1.9 | +19 ± 22 | **+13 ± 9** |
| The share for new items | +0.8 ± 2.5 | +12 ± 28 | +4 ± 11 |
| Skipping the undo row | −0.3 ± 2.2 | −11 ± 25 | 0 ± 10 |
| Eight threads for applies, in place of four | −1.7 ± 2.2 | −12 ± 25 | −4 ± 10 |

Only two gains are clear. Batches and threads are meant to shorten waits at a slow disk, which this does not measure. Packing early has no switch, and was not measured alone. It also caused bug 2223.

| Tried, and not kept | CPU | |
|---|---|---|
| Blocks of 4 KB for rows, so that a cold get unpacks and hashes less | +1.2 ± 1.9 | Tables are 17% larger |
| Pools that wait four times as long before they call another thread | −0.6 ± 2.2 | |

## Against `c64d4c4`

The target was twice its load. `559abe4e` through gateways alternated with it, called directly, on a quiet machine of 32 cores. Each was preloaded once, and restarted for each of three runs:

    quorate bench mail --dir DIR --partitions 4 --secure --seed 4711 --mailboxes full --users 22000 --set cache_mib=112 --writes 4000 --memory-mib 8000 --stage preload
    # Then in place of the last two options:
        --memory-mib 680 --stage later-run --warm-up 8 --audit-every 50 --phases 2000:9:0.5,3000:3:0.75,4000:7:1,...

A node began with 2.6 to 3.3 GiB of tables and bodies, or 3.9 to 4.9 times its memory, and its log came on top. Steps lasted 3 to 9 s, so compaction ran but was not steady.
The generator was changed to go on when a node ends. The host delayed the old version more: its cores waited for 41, 113 and 40 s, and ours for 5 to 7.

| | Writes a second | Write p50, ms | Write p99 | Home read p50 | Home read p99 | µs an operation |
|---|---|---|---|---|---|---|
| `c64d4c4` | 1,500 | 171, 180, 178 | 365, 452, 460 | 1.6, 2.5, 2.3 | 45, 56, 48 | 1067, 1114, 1144 |
| | 2,000 | 182, 195, 184 | 468, 478, 470 | 2.6, 3.5, 3.0 | 60, 62, 58 | 899, 909, 937 |
| | 2,500 | 200, 234, 213 | 503, 580, 539 | 4.1, 6.7, 5.2 | 69, 87, 75 | 814, 818, 858 |
| | 3,000 | 242, 273, 253 | 596, 682, 624 | 7.2, 10, 8.3 | 90, 120, 101 | 733, 745, 760 |
| | 3,500 | 311, 344, 291 | 894, 956, 727 | 14, 18, 12 | 298, 229, 159 | 677, 700, 706 |
| | 4,000 | 443, 472, 339 | 1477, 2294, 907 | 31, 32, 17 | 392, 298, 218 | 634, 642, 639 |
| `559abe4e`, first run | 2,000 | 75 | 228 | 1.1 | 26 | 515 |
| | 3,000 | 80 | 260 | 2.1 | 36 | 441 |
| | 4,000 | 88 | 270 | 3.3 | 47 | 375 |
| | 5,000 | 92 | 275 | 4.2 | 51 | 335 |
| | 6,000 | 138 | 478 | 13 | 146 | 352 |
| | 8,000 | 858 | 4825 | 323 | 3678 | 300 |

In these four runs nothing failed, and no answer was wrong. Within the limits of `--saturate` we carried 5,000, and the old version 1,500 at most. A write put 17 to 41 KB on the five disks, against 69 to 117.

**Our second and third runs left no figures, because all five nodes were killed.** We take it that their cgroups did that during the step of 8,000: those runs used as much CPU as the whole first one, in which a node had reached 526 of its 680 MiB.
We kept neither the kernel's log nor the time. Such a node is far smaller than [its limits](../../docs/operations.md#sizing) allow, since only the caches followed the memory. [Some limits now do too](limits-follow-the-memory.md).
The old version stayed under 430 MiB, but was offered only half as much. So the target is met in one run, and not shown in three. It was our mistake to put the overload in the same run as the measurement. [A later set of runs](the-cache-gives-way.md#against-c64d4c4) shows it.

## Where the rest goes

These are single runs of `63eb606e` with 4,000 users. At 1,500 writes and 12,000 reads a second, workers took 71% of the CPU, pools 13%, the log's writer 6%, checkpoints and flushes 3%, and compaction 3%. Another 2% was in short-lived threads, probably the pools'.
We had taken the pools' share for the cost of handing work over. But in a profile with stacks, of an overloaded node, all the store's threads together spent only 2.4% in the scheduler. Gets took 13%, of which bodies 3%, and scans 5%. Within those, reading files was 6%.
So a pool mostly does work that somebody must do, and reading without threads would gain a few percent. Bodies still always take a pool: RocksDB opens a blob file under a lock that another thread may hold while the disk hangs.

| KB written at one replica for a write of 1.4 KB | Measured | Least |
|---|---|---|
| The vote log, padded to 4 KiB at each sync | 2.2 | 1 |
| Zeros for new segments | 1.7 | 0 |
| Flushes | 1.7 | 1 |
| Compaction | 1.7 | |

Zeros are written only while the log grows, which is for an hour at most, and so in every benchmark. The padding shrinks as the load rises. Compaction grows with the number of levels, but rewrites only tables, which were 124 of 577 MB.
The rest is bodies, which [are not copied](compaction-gives-way.md) until a tenth is garbage. We changed none of this.

## Details of the design, as of 2027-01-08

An eighth of `cache_mib` holds entities that have lately been read or written, and outlives checkpoints and compactions (`engine/row_cache.rs`).
A worker reads the blocks that the kernel has cached by itself. Those that it lacks go to the disk together, and a pool repeats the read. New tables have filters in memory.

A group's overflow rows lie outside its record. The record knows their highest key of each kind, so an entity with a higher id is not looked for.
