# Claims on the last room

*The log and the checkpoints claim their room before they write, and wait for what compactions have borrowed. A compaction never touches a claim.*

**The problem.** A nearly full disk has a reserve of 280 MB in the tests of room, and compactions borrow most of it all the time. They left a quarter, by a measurement that could be a second old, and nothing related that quarter to what had to be written ([bug 11300](../bugs/bug-11300-a-checkpoint-finds-the-disk-lent-out.md)).

## The options

Only the last was built.

| Option | What came of it |
|---|---|
| Count the deleted files in the quarter, and no more | It widens the margin, and is part of the fix. But a checkpoint has no bound that the quarter knows of. We saw one of 41 MiB |
| A fixed floor for compactions | Bug 5880 has shown that this stops a node for good, once garbage takes the disk below the floor |
| Wait inside the flush, before each write | RocksDB deletes no file that is newer than a running job, so a waiting flush would keep the very tables that it waits for |
| Delete a compaction's tables ourselves when it gives up | It saves a second, but a mistake about which job a table belongs to would lose data |
| **Claim before writing** | A checkpoint claims half as much again as its batch, from before RocksDB has the batch until its flush has ended. A frame and a spare segment claim their size |

## Why that is enough

A writer adds its claim, and then looks at the disk. It goes on once all claims and 4 MiB are free. A compaction looks before each 256 KiB, and goes on only if all claims and 8 MiB are free. So the compactions that have passed their look take 1.5 MiB at most from what the writer saw, whatever their speed.

A writer that lacks room frees the deleted files itself, and has RocksDB look for abandoned tables. It does not depend on the maintenance thread, which may be waiting for the log. It stops waiting if no table is unlisted, since the disk is then really full, or after 30 s.

What is not lent must be kept out of the reserve by [the account](one-account-of-room.md). Copies of deleted values were the gap there, and now ask from 1 MB on. Smaller ones are still only let settle. A full node that follows a majority with room also goes on filling, as [the rules for room](rules-for-room.md) intend.

## The quarter now gives way

We first took the compactions of up to 175 MiB for wide tables of deletions. RocksDB's log showed that all were of level 0, which had 7 to 16 tables on starved cores. A strict quarter leaves them 195 MiB, and one that does not fit would never end. The old mistake had sometimes let them have more. Since claims now protect the writes, compactions leave less once twice the backlog would not fit.

## The figures

These are runs of both `clients_fill_every_disk_*` tests, about half of each, with every disk sampled each 10 ms. The quiet runs had three or four clusters on eight cores. The others shared sixteen cores with compilers, at a load of 50 to 170. The figure is the least that any of a run's five disks had free.

| Code | Cores | Runs | Least free, worst run | Median run |
|---|---|---|---|---|
| Before | Quiet | 18 | 12 MiB | 17 MiB |
| Before | Busy | 19 | 16 MiB | 39 MiB |
| After | Quiet | 12 | 46 MiB | 56 MiB |
| After | Busy | 28 | 34 MiB | 58 MiB |

No run failed, before or after. The margin is not what the fix rests on, but it is now wider than the usual checkpoint. Tables in use reached at most 487 MiB in four runs, against 555 MiB in one run without the rule for copies.

On quiet cores, the last 80 MB are stored 16 to 26 s after the deletes, where it was 11 to 17 s. A whole test takes 67 to 72 s, where it took 66 to 88 s.
