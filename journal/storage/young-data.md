# Young data

*Compaction rewrites young rows less often, and does not pack again what it has not changed. That saves a third to a half of its CPU under `mail`, and about an eighth with aged mailboxes. Cheaper packing saved nothing.*

2027-01-10. **Nearly all runs were made on cores that had four to seven times as many runnable threads.** Variants ran side by side, so bytes, entries and CPU for a byte can be compared, but rates and latencies say little. None was made three times on a quiet machine.

## The problem

At [the peak](../speed/where-the-time-goes.md), compaction took 19% of the nodes' CPU, and was growing. [A patch](young-data-trace.patch) has each flush and compaction write down its bytes and its thread's time. This is `quorate serve` with 400,000 users of `mail`, for its first 1.6 GB of flushes.

| | Written, MB | CPU, s |
|---|---|---|
| Flushes | 1,644 | 8.9 |
| Rows: level 0 into the next, with LZ4 | 1,321 | 7.7 |
| Rows: into the last level, with zstd | 788 | 7.9 |
| Records | 434 | 4.1 |
| Heads and promises | 254 | 2.4 |

Of compaction's profile, LZ4's packing had 15%, zstd's 11%, unpacking 9%, the kernel at least 15%, and checksums 7%. The rest is spread over merging, building blocks, filters and reading back. There are no dictionaries and no compaction filter.
**We had expected zstd to be the cost, and no part is.** A pass costs 6 to 10 s for a gigabyte of this text whatever it does, so the number of passes decides. With text that packs as mail does, a pass costs 10 s with LZ4, and 20 with zstd.

The trace also showed that level 0 of rows was merged after three to ten checkpoints, and not sixteen. The upper levels are sized by the live data, and a node of the peak has only 0.5 to 4 GB.

## The designs

| | What it does | Kept? |
|---|---|---|
| Gathering | While a small store is written hard and has room, it has the levels and checkpoints of one of 4 GB | **Yes** |
| Reusing blocks | A block that comes out of a merge unchanged keeps its packed bytes | **Yes** |
| [Cheap packing](young-data-packed-cheaply.patch) | LZ4 skips ahead six times as fast in all upper levels | No |
| Tiers within level 0 | Every eight tables are merged into one, so that level 0 can gather 2 to 4 GB | Not built |
| Young bodies in blob files | They would pass the upper levels by reference | Not built |

Tiers add a pass to save a part of one level. A compaction may take only a thirty-second of the disk, and within that we reckoned that they save nothing on a disk of 32 GB, and 2 of 20 passes in a store of 2 TB. [Tiering all levels](a-bound-on-the-backlog.md#the-other-layout) had lost by its peaks.
Blob files would bring back garbage without a bound and a second kind of bad block, and would not save the last level's pass.

## Gathering

    replica DIR --users 400000 --rate 15000 --reads 2500 --seconds 40 --rounds 4 --cache-mib 3840

That is 2.4 million writes, as a node takes in five minutes of the peak. The figures are means over the rounds. The second pair also has the reuse of blocks, which finds little in such small mailboxes.

| | Before | Gathering | Before | All changes |
|---|---|---|---|---|
| CPU for a write, µs | 101 | 94 | 87 | 81 |
| Bytes written for each stored | 4.0 | 3.2 | 3.6 | 2.8 |
| Compactions that had ended: CPU, s | 41 | 27 | 38 | 16 |
| CPU for a read, µs | 24 | 27 | 26 | 28 |
| The folder at its largest, GB | 3.5 | 4.6 | 3.7 | 4.9 |
| A cold read after a restart: p50, p99, ms | 0.04, 4.5 | 0.03, 6.0 | 0.06, 4.0 | 0.05, 5.0 |

The third row flatters gathering, which ends with more work left. The first has the compactions that were under way too.

**It costs** about a gigabyte more at the peak of a small store, and a tenth more for this example's reads, whose scans meet more tables. A small store's restart may also replay 128 MB of log, as a large one's does.
No compaction is larger than that of a store of 4 GB on the same disk. **A store of 4 GB or more gains nothing.**

## Reusing blocks

    quorate bench aged --mailboxes 150 --seed 1 --set history_s=10 --set cache_mib=16 --phases replace

The store packs to 0.42 GB, which is far beyond what gathering concerns with this cache. Replacing deletes and changes old messages at random, which is the worst case for reuse.

| | Before | In the last level | In all levels |
|---|---|---|---|
| Into the last level: CPU for a gigabyte written, s | 19.7 | 16.7 | 17.3 |
| Level 0 into the next | 10.7 | 10.7 | 7.9 |
| All compactions, s | 135 | 119 | 117 |
| Filling: the node's CPU for a message, µs | 244; 224; 236 | 228 | 238; 236 |
| Filling: written bytes for each sent | 5.4; 5.2; 5.2 | 5.2 | 5.7; 5.9 |
| Filling: disk bytes for each sent | 0.436; 0.427; 0.430 | 0.431 | 0.429; 0.434 |
| Filling: the peak, over the filled size | 2.2; 3.3; 2.1 | 2.0 | 1.4; 1.4 |
| Replacing: CPU for a message, µs | 863; 868; 858 | 760 | 766; 798 |
| Replacing: the peak | 2.6; 2.9; 3.2 | 2.2 | 2.3; 2.5 |
| Replacing: disk bytes for each sent | 0.430; 0.431; 0.433 | 0.501 | 0.505; 0.518 |

Compaction was starved in all of these, which is why the peaks are so high. One that is cheaper falls less far behind, so it merges more often, and while filling that took the whole gain.
Where old mail stays as it is, the gain is larger. With `--phases young`, the last level took 12.6 s for a gigabyte against 19.5, the node 220 µs for a message against 235 while filling, and 395 against 459 afterwards. The store ended at 0.415 against 0.421.

**The last row looks like a loss.** The sweep made a hurried pass in all three old runs, and in none of the new ones, which ended with 1.25 to 1.34 million entries against 1.02. The bytes for an entry had not grown. We take it that the old runs' larger backlog of deletions set that pass off, but did not show it.
Without such a pass, [a store of 30 GB](stores-of-twenty-and-thirty-gigabytes.md) had also ended 15% above its filled size.

No format changes, and `8ca22a63` served and verified a folder that had been written in this way. Blocks only get smaller, so a bad one costs no more. Each new table is still read back, which also covers the hash by which a block is recognized.
A block that is in the cache is not unpacked, and so is not reused. Where few blocks are reused, only one in sixteen is tried, which was not measured by itself.

## Cheap packing

These are single runs of the same benchmark's filling, with `cache_mib = 128`.

| | Before | Gathering, and reuse in the last level | The same with cheap packing |
|---|---|---|---|
| Flushed rows, MB | 634 | 633 | 750 |
| Flushes, and compactions: CPU, s | 5.7, 27.4 | 5.7, 17.4 | 4.9, 17.6 |
| Written bytes for each sent | 4.3 | 3.3 | 3.8 |
| The node's CPU for a message, µs | 178 | 144 | 144 |
| The peak, over the filled size | 2.6 | 2.6 | 3.1 |

What packing saves is spent on moving more bytes.

## Sieves after a restart

On real machines, RocksDB's lookups took 15% of a server in the minute after a restart, and much of that was in filters. A sieve was made only by a flush, so the tables that a restart found in level 0 had none, just when every group was cold.
They are now made again in the background. Each table is read twice, so that a flipped bit cannot hide a key. A lookup also no longer asks each table's reader for range deletions that it does not have.

In one pair of runs of an overloaded `quorate serve` on quiet cores, for 220 s after a restart and with gathering too, RocksDB had 8.4% of the profile in the threads that read before, and 6.7% after. Compaction took 15.1 s and 8.1, with 5% more writes done. The sieves were not measured alone.

## What is left

- Flushes and checkpoints now cost more than half as much as compaction, at about 7 µs each for a write. A third of a flush is LZ4, and a fifth of a checkpoint is page faults.
- A large store still rewrites a row about four times in each level. A reused block is still unpacked twice, and its rows are merged one by one. Copying it whole would take a compaction of our own.
- When compaction is starved, RocksDB prefers level 0, so the next level swells and is rewritten again and again. That was a third of compaction's CPU in the aged runs.
