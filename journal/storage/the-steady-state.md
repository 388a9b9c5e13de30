# The store in its steady state

*Why a write cost more with every minute, and how much of that is left.*

## The problem

On [five real servers](../speed/five-servers-through-gateways.md), each node wrote 10 to 12 KB for a write of 1.4 KB. Compaction rose from 0.86 cores to 1.27 in ten minutes, and came in bursts of two or three.
No benchmark on one machine had lasted long enough to show that. We found three causes.

1. **Checkpoints held at most 64 MB,** whatever the memory. That is two seconds of writes. Each has groups from all over, so every sixteen of them rewrite the whole next level, in each family.
2. **Reads at an earlier time kept a snapshot a minute.** Compaction then keeps a version of every record, head and acceptor state for each minute in which it has changed, and copies them all each time.
3. **RocksDB wrote each table of the last level a second time,** as soon as the snapshots from before it had gone.

## What we changed

1. A checkpoint may hold 256 MB, if the cache has 2 GiB, and the upper levels grow with it. The limit on work is as before, so a restart still executes at most about 60,000 writes again. But it now often has that many, where it had 20,000.
2. Snapshots divide the hour, and the log, into thirds. A group that has 4,096 slots or 32 MB between two gets them sooner, up to one a minute. A read at an earlier time may now execute that many entries,
   and the oldest third of a short log may serve no such read. The first version also lost the oldest third of the hour (bug 2481).
3. That second rewrite waits an hour, unless the store is small or deletes much. An ordinary compaction usually comes first.
4. Checkpoints with their flushes get a sixteenth of the cores, or a fifth of one, and so do all compactions together. The allowance grows as the job falls behind, and is unlimited well before a write would wait.
   It counts CPU time, and not bytes, so it needs no tuning to the machine.
5. A lookup prefetches its word in every sieve of level 0 at once, and sieves are pinned.

A fall in the size of the records no longer counts as [churn](disk-space.md), since one compaction now drops twenty minutes of their old versions at once.

## Each by itself

[A patch](the-steady-state-scaled.patch) divides the store's sizes and times by eight, so that two minutes stand for sixteen. Three variants at a time shared four cores of a busy machine, and at times none kept its rate.

    replica DIR --users 300000 --messages 1 --rate 9000 --reads 2000 --seconds 15 --rounds 8 --cache-mib 512 --hasten 8

| Three runs each | Bytes written for each stored | µs a write | The same in the last three rounds |
|---|---|---|---|
| Without 1 to 4 | 7.5, 8.9, 8.7 | 147, 169, 181 | 158, 186, 189 |
| **With all** | **4.8, 4.9, 5.2** | **105, 117, 127** | **110, 135, 124** |
| Without the larger checkpoints | 7.4, 8.1, 8.2 | 137, 162, 175 | 169, 170, 185 |
| With a snapshot a minute | 5.1, 6.0, 5.9 | 109, 126, 133 | 116, 140, 138 |
| With the second rewrite | 5.1, 5.6, 5.4 | 103, 120, 124 | 122, 128, 138 |
| Without pacing | 5.1, 5.4, 5.4 | 100, 118, 125 | 119, 130, 140 |

**We had taken the snapshots for the main cause, and they were not.** Most of the gain is the checkpoints', so a node with a cache of 512 MiB or less gains little. The log held only 12 to 15 snapshots here, where a large store's would hold sixty.

Pacing was also measured at half that rate, in one pair of runs. The store's threads took 0.23 cores on average with it, and 0.24 without. In the busiest twentieth of all half seconds they took 0.62 or more against 0.89, and at most 0.92 against 1.18.
Inserting a checkpoint into the memtables and reading a new table back are not interrupted, which is probably the rest. One pair of `bench refill --mailboxes 120` gave 188 MB/s after all these changes, and 173 before.

One `quorate serve` at full scale, with 1.2 million users and 5,000 writes a second for six minutes, compacted 2.3 KB for a write, against 4.3 before. That is one run each.

## Lookups

Gets took a quarter of the real workers' time, in many small parts. These are shares of the workers' other time in user space, in one run of four overloaded nodes side by side, with [these switches](the-steady-state-switches.patch).

| % | Sieves | Hashing cached blocks | The rest of RocksDB | Kept? |
|---|---|---|---|---|
| Before | 1.4 | 2.0 | 9.0 | |
| Sieves prefetched and pinned | 0.5 | 2.0 | 9.2 | **Yes** |
| and a hash with AVX2 and prefetching, and faster LZ4 | 0.3 | 1.9 | 10.0 | No |
| or blocks of 8 KB for rows, and of 2 KB for indexes and filters | 0.4 | 2.2 | 9.1 | No |

Compaction also no longer puts a placeholder into the cache for each block that it reads. That was a few percent of its profile, and was not timed.

## The roofline

| KB at one replica for a write of `mail` | Least | Now | |
|---|---|---|---|
| The vote log | 1.2 | 1.7 | Frames are padded to 4 KiB |
| Zeros for new segments | 0 | 0.7 | Only while the log grows |
| Flushes, of which bodies are 0.55 | 1.4 | 1.4 | Bodies are not copied again until a tenth is garbage |
| Compaction | 0.9 | 2.3 | The least is to merge each table once |
| All | 3.5 | 6.1 | |

That is the single node above. **The cost is lower, but not flat.** The five real servers, with all these changes and 10,000 writes a second, wrote 5.1 KB in minute 1 and 8.5 in minutes 8 to 10.
An operation took 144 and then 164 µs, none failed, and the write p99 stayed at about 300 ms. Their folders more than doubled meanwhile, and leveled compaction costs more as a store grows.

## What is left

- Tiered compaction would write each row about three times, and not nine. It needs room for a second copy of the tables, and [made cold listings twice as dear](a-vote-log-and-checkpoints.md). It was not tried again.
- One hot group makes its whole node keep a snapshot a minute. RocksDB's snapshots cover all families and all keys.
- A body stays in the log beside its blob file for up to an hour, because peers, backups and reads at an earlier time use the log.
- Outcomes begin to be deleted after 32 minutes. No run here has lasted that long, even scaled.
