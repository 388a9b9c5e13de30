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
