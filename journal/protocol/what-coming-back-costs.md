# What coming back costs

*Where a returning or an empty node spends its time, and which of that was taken away.*

Every figure is a single run unless two are given. Those from four cores were taken on a machine that was overloaded by other work, so only their CPU times mean much.

## Stale groups

The plan was to stream each shard's log, and to apply it without each group's protocol state. A profile of 45,000 stale groups spoke against that. Of 236 µs for each,
compaction took 95, execution 58, flush and checkpoint 20, and the worker, where that state lives, 50 with its idle cost. A stream could have saved an eighth,
with a second path to the log for every safety rule to cover. It was not built.

That profile had `cache_mib = 64`. With the default, the same run cost **167 µs** for a group. Two changes together brought it to **123**, and were not measured apart:

- The store now keeps small undo steps in the group's record.
- An apply keeps no undo step at all if it arrives at the digest that its source knows to be confirmed (`AttestedDigestMatches`). Nor is that digest then sent to a peer to compare.

Both runs took 13 to 15 s, because busy cores held the window at 256 groups. **The case of three million groups was not shown.** One attempt at a million, on 24 quiet cores, was
cut off by its own time limit just after the region had returned, since the preload took far longer than planned. At 123 µs, three million groups in 60 s need six spare cores.

A region also takes its groups back from their stand-ins only as fast as that window allows: 256 a second on a busy node, where each partition could take 2,000. The gain was not measured.

## An empty node

A fetch named 256 groups and returned one page, all from the nearest peer. Now a fetch names as many groups as the last reply held, a transfer that has begun goes first, and each new group goes to
the peer with the shortest queue. A page is compressed once, where it was twice, and is no longer encoded byte by byte.

| `quorate bench refill` | MB of mail a second | Its CPU for a MB, ms | Its peers' |
|---|---|---|---|
| Before: 657 MB, all five nodes on four cores | 27 | 18.6 | 15.0 |
| With those changes, on the same data, timed by a script | 114 | 10.6 | 6.2 |
| With overlapping checkpoints too: 2.6 GB, 24 quiet cores, folders in memory, twice | 201, 233 | 14.2, 11.7 | 8.0, 6.5 |

The checkpoint's thread spent 1.7 ms on a MB and then waited 2.3 ms for the flush, which allows 250 MB a second at best. So the next checkpoint is now written during the flush. What that gains alone was not measured,
and neither was a real disk. Tables that the receiver ingests would skip both steps and the log. They need a second way for rows to become durable, and were not tried.

## Narrow links

us-west returns with 60,000 stale groups to 300 writes a second, and every region's link has 20 Mbit/s, about four times the need. **Operations still fail in the first 20 s.**

| | Failed writes | Failed reads | Caught up after, s |
|---|---|---|---|
| Before | 1,627 | 6,160 | 86 |
| Fetching from all peers, in replies that fit | 840 | 149 | 86 |
| **And each window begins at 64 KB, and busy links use only the nearest peer** | 649 | 23 | 79 |
| And [only four groups are fetched for clients](few-fetches-for-clients-on-busy-links.patch) on busy links | 296 | 464 | 79 |

The first row also lacks other changes of the same days. The last only moved the failures, and was left out. Most errors say that no peer answered, so something fills the streams at the return. Summaries from four peers are the next suspect.

## A store that grows

`quorate bench fill --sizes 4,40`, once, on eight quiet cores and a disk, with the default cache of 512 MiB and no help from the kernel's.

| | 4 GB | 40 GB | 2 TB, by extrapolation |
|---|---|---|---|
| The folder with its log, GB, and its files | 6.4, 335 | 65, 2,139 | Some 60,000 files |
| Loaded, MB a second | 178 | 162 | |
| Bytes written for each loaded | 1.8 | 2.0 | About 2.5, with no deletions |
| Memory while loading, and after a restart, MiB | 514, 196 | 1,062, 244 | 3 GB after a restart, if it goes on in proportion |
| Restart after a kill, s | 0.9 | 1.3 | About 20, likewise |
| A cold body: ms, read calls, KB from the disk | 0.8, 1.6, 12 | 0.7, 2.1, 15 | Three or four reads |

Each mailbox was written in one go and never changed, which flatters compaction. RocksDB's stalls at 64 and 256 GiB of pending compaction are now off, since level 0 has its own. Its collection of blobs
still reads one value at a time, and takes only the oldest files: reading ahead needs a buffer for each of thousands of files, and a bad sector would fail its neighbours.
