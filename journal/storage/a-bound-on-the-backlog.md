# A bound on the backlog

*Replacing every message took 1.74 times the packed size. The layout was not at fault: the order of compactions, an old snapshot and the lack of any bound were.*

**The problem.** [Packed tables](packed-tables.md#peaks-and-the-cost-of-six-levels) missed their aim of 1.3, and we had blamed one snapshot, by arithmetic. This time a node wrote down the size of each level and of its folder every second.

## What the trace showed

1. **Deletions were left behind.** RocksDB passes on the table that overlaps least with the next level. New bodies lie together, and deletions of old ones lie everywhere, so the bodies went down first. The last level grew from 467 to 655 MB around 557 MB of live rows, and was still growing. With the oldest table first it stayed under 570 MB.
2. **Nothing bounded the backlog.** Level 0 grew until one compaction of it took seconds. It keeps every table that others replace meanwhile, so the folder had up to 290 MB more than its levels.
3. **Ten seconds of history kept a snapshot for over a minute.** Snapshots were at least 60 s apart. They are now a sixtieth of the period apart, which changes nothing for the default hour.

## Each change

These are single runs of `quorate bench aged --half-random --mailboxes 150 --phases replace --set cache_mib=16 --set history_s=10`, as fast as the node takes them, on eight busy cores. Each row adds to the one above it. The store packs to 0.56 GB.

| | Peak while filling | Peak while replacing | Last level at its end, MB | Written bytes for each sent: filling, replacing |
|---|---|---|---|---|
| Before | 1.44 | 2.37 | Over 700 | 5.7, 9.6 |
| Snapshots follow the period | 1.51 | 2.09 | Over 587 | 5.6, 9.1 |
| Checkpoints wait for compaction | 1.15 | 1.71 | 655 | 6.0, 8.8 |
| The oldest table goes first | 1.20 | 1.66 | 569 | 6.3, 9.5 |
| Levels grow tenfold, with a laxer bound | 1.50 | 2.03 | 565 | 6.4, 8.5 |
| **Tiered levels** in place of the last three rows | 2.28 | 4.89 | | 4.1, 6.9 |

A small store says little about the peak, since level 0 and the tables that compactions keep take 200 to 300 MB whatever its size.

## A larger store

The same command with `--mailboxes 1200` makes 4.4 GB, in level 0 and four more. These single runs had all the changes, and cores so overloaded that checkpoints waited all the time. **Both were stopped before every message had been replaced,** and a store of 30 GB was not tried.

| | Sixfold, before ([from here](packed-tables.md#peaks-and-the-cost-of-six-levels), 4.66 GB) | **Eightfold** | Tenfold |
|---|---|---|---|
| Disk bytes for each sent, after filling | 0.568 | 0.565 | 0.564 |
| Written bytes for each sent | 8.5 | 9.0 | 9.6 |
| Peak while filling | 1.04 | 1.05 | 1.05 |
| Peak while replacing | | 1.25 | 1.25 |
| Share of the messages replaced by then, by the bytes flushed | | A third | Seven eighths |

The sizes had levelled off in both. About 0.1 of the peak is the backlog and the tables that compactions keep, which is a smaller share of a larger store.
**The writes did not fall.** They are what levels cost: with tenfold ones, the last level wrote 5 bytes for each that reached it, and took three fifths of compaction's CPU. CPU sizes the fleet before the disks do, so we took the smallest ratio that we expected to leave a margin under 1.3. Sixfold levels would hide a fifth, and come to about 1.3 at this size.

## The other layout

[The patch](tiered-levels.patch) gives the rows RocksDB's tiered compaction, which merges with the last level a part at a time once the others have 15% of its size. It writes a quarter to a third less. But its large merges keep old and new tables side by side, and so it lost by far.
It is a cheaper trial than the design's family for large rows, which was not built. That would put a merge of two families into every scan, and into the handling of bad blocks, to save at most what this saves.

## What did not help

The benchmark's text takes 0.568 bytes for each byte sent even with everything in the last level, at `--seed 1`. zstd's levels 1, 3, 5 and 7 gave 27.48, 27.45, 27.42 and 27.40 MiB for the same rows. Half of each body is random, and so are the rows' checksums, so no setting reaches 0.56.

Since this entry, checkpoints wait only [where room is scarce](../bugs/bug-6831-checkpoints-wait-on-an-empty-disk.md).
