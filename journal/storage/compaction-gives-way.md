# Compaction gives way

*A lower priority, fewer rewrites, and the limits that only terabytes reach.*

## The problem

One burst of compaction had taken the write p99 to 4.6 s. And once a store has a gigabyte, compaction is its largest cost: in the replica's example it took a third of the process, and most of a core.

## Priority

RocksDB can lower its threads only to the lowest priority, at which they get a sixtieth of a busy core. They sometimes hold the lock that a reader needs after each flush.
So a listener lowers them by ten steps, for a tenth. Checkpoints and flushes keep their priority, since applies wait for them. A limit on bytes would have to be
tuned to the machine, and [gained nothing before](storage-engine.md#the-time-of-a-sync). This is reasoning: the burst was not reproduced.

Later we gave each node of one demo a core of its own, about two thirds busy, and a different priority, in three rotations (`mail --mailboxes full --users 3500 --writes 1200 --reads 2400`).
The first was disturbed by other work. The figures are each node's p99 of home reads with no write in flight, in ms:

| Compaction's priority | First run | Second | Third |
|---|---|---|---|
| The workers' own | 39, 62 | 11.0 | 8.3, 8.5 |
| Ten steps lower | 59, 11 | 10.6, 15.1 | 8.7 |
| `SCHED_IDLE` | 55 | 11.4, 10.1 | 8.6, 8.1 |

**So it gained nothing that we could see.** Compaction is 3% of so small a store's CPU. We keep it for the bursts of a large one.
Alternating whole runs on shared cores had shown only noise. Two of those reported wrong answers, because another of our scripts had deleted the preloaded folder.

## Fewer rewrites

`replica DIR --users 100000 --uniform --deliveries 0.5 --rate 8000 --reads 250 --seconds 70 --cache-mib 256` ends with 1.1 GB. One run each, side by side on four cores, none of which kept up with the rate:

| Tables of rows awaited in level 0; first level; growth of levels | Compaction, CPU seconds | Bytes written for each stored | Folder, MB |
|---|---|---|---|
| 2 to 4; 16 to 32 MB; 10 | 26.3 | 5.7 | 1,556 |
| 8; 128 MB; 10. Also 8 tables of heads | 21.8 | 5.1 | 1,554 |
| 8; 64 MB; 4. Also 8 of heads and 12 of records | 15.9 | 4.2 | 1,298 |

We kept nearly the last: 8 tables in each family, and a growth of 5, with which seven levels hold more. A small store, and one that [deletes much](disk-space.md), still compacts rows after two tables,
because deleted bodies hide in level 0. More tables there cost a lookup more filters. That did not show in a store of 160 MB, and was not measured in a larger one.

Bodies needed no change. They lie in blob files, which are copied only once a tenth of the store is garbage.

## Terabytes

- Checkpoints would have waited from 64 GiB of pending compaction on, which one refill exceeds. The limits are now 1 and 2 TiB, and the number of tables in level 0 is what holds writers back.
  Zero would not do: RocksDB then always compacts on all its threads.
- Collecting garbage read one value at a time. RocksDB's own reading ahead fails the read that it serves, so a bad sector that holds only garbage would stop compaction for good. We ask the kernel for the next 256 KB instead. Neither change was measured.
- RocksDB still collects only the oldest blob files, so deleted recent mail can linger in a large store.

## One large message beside another project

Storing 25 MB took 15 to 17 s if any other project made a read a second, and 2 to 4 s alone. That was not the store, but the project's share of the disk: 1.25 MB a second after a burst of 2.5 MB.
The burst is now 27 MB, and the rate is the same. Five commits of 5 MB, one after the other, took 2.0, 2.1 and 2.0 s alone, and 1.9, 2.3 and 1.9 s beside such a project.
A second message within 20 s is still paced. A price that falls while the cores are idle would mend that, but would also let a flood run faster for good.
