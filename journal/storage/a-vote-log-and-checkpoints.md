# A vote log and checkpoints

*One log for votes, restarts and catch-up, and rows that wait in memory.*

*2027-01-02*

[docs/storage.md](../../docs/storage.md) describes the result. This entry says how we got there.

## The problem

A profile of `ccf67b4` put one write of 1.4 KB at 1,138 µs of CPU over its five replicas. No function stood out, but one cause did: about 500 µs went to
treating every vote, promise and row as a key of its own in RocksDB.

| µs for one write, at five replicas | `ccf67b4` | A prototype with a vote log |
|---|---|---|
| Votes: loading, the memtable, the write-ahead log, the sync, the log of entries | 140 | 19 |
| Gets while deciding | 41 | 26 |
| Writing rows | 164 | 28 |
| Flushes and compaction | 155 | 93 |

Each entry was also written three times before any compaction: as a vote in the write-ahead log, as rows in the same log, and in the log of entries. And
every apply had to leave its worker, because a write to RocksDB can block.

We had [rejected a separate log for votes](storage-engine.md) before, because a trial of that one piece gained next to nothing. That trial kept
a RocksDB write for each apply. The gain comes only when the log is the *only* thing that a write touches.

## The trials before the design

A prototype played one replica: 100,000 mailboxes of 30 messages, 1.5 GB against a block cache of 64 MB, and 600,000 writes. It had no restart, no eviction and
no transfers, and its checkpoints were unsafe. Its data stayed in the kernel's cache, and its trees held under 2 GB. Figures are single runs unless there are two.

| µs for one replica's write, until compaction rests | In all | In the background | Bytes written | Kept? |
|---|---|---|---|---|
| The old store | 120, 107 | 51, 48 | 10,000 | |
| Rows wait in memory, and every replica executes | 71, 58 | 13, 10 | 2,800 | **Yes** |
| The same, executing eight entries at a time | 49 | 7 | 2,300 | In part: applies that nobody waits for gather for 16 ms |
| Followers are sent the resulting rows, and write them blindly | 23 | 11 | 3,200 | No: all digests would agree, so a wrong execution would go unnoticed |
| Only the log, as a floor | 2 | 0 | 900 | |

| Also tried there | Result | Kept? |
|---|---|---|
| Ingesting sorted table files | 37.5 µs against 36.3 for a sorted batch and a flush, and the file writer drops its pages from the cache | No |
| Followers that only log until they are read | 65 µs against 71 with the debt unpaid, and a read p99 of 649 ms that was never explained | No |
| Tiered compaction | Half the background work of a long run, but a cold listing took 114 µs against 49 | No |
| Outcomes kept out of the tree | Cheaper, but a restart forgets them, and a resent transaction then applies twice | No |
| A cache of listings | A listing of a real mailbox took 30 to 110 µs and 2 to 4 blocks | **Yes**, with stricter rules |

The whole prototype first measured 0.38 times the old node's CPU. That did not repeat: on another machine it was 0.46, and 0.50 without the short cuts that
we refused. It had no admission control, metrics, digests or `h2` crate.

## The decisions

Apart from the last table, these were decided by reasoning, and by a small exhaustive model of one log with crashes.

| Question | Options | Choice |
|---|---|---|
| How many logs? | One for each partition needs a sync for each, some 330 a second. One for the node needs a shared order | **One.** An atomic counter hands out positions, and each partition queues its own bytes. A lock for each turn would have left a record's position unknown until the turn ended |
| What does an apply log? | Its rows, which can be a megabyte for an entry of 114 bytes. Only its slot, which replays the wrong entry if this node voted for a loser. A pointer to the entry | **The pointer.** A restart therefore executes entries again, which is why work done also triggers a checkpoint |
| Undecided votes at a checkpoint? | Name their positions, keep their segments, and log old ones again. Or save the votes themselves in the checkpoint | **Save them.** Those of the last 100 to 200 ms are written twice. In return nothing before the cut is ever needed, so there is no logging again, and a restart need not trust a frame whose sync may have failed |
| A large state from a peer? | Make the staged pages durable, and log only the switch. Or log every page | **Log every page.** The first way costs a checkpoint for each group of over a megabyte, and real mailboxes have seven |
| Deleting a shard with a stopped group? | Keep the group aside before the deletion is logged, which holds up all votes. Or before it is checkpointed | **Before the checkpoint.** Until then a restart can rebuild the group from the tables and the log |
| Changed rows in memory? | A map that is copied when a view holds it, which is quadratic in a hot group. Sorted runs, whose merges would pause a worker. A persistent tree | **The tree** (`rpds`) |
| Rows that open transactions keep alive? | Delay applies, which lets one client stall a node. Or drop the snapshots that keep most | **Drop them,** and delay applies only at twice that limit |
| `O_DSYNC` or `fdatasync`? | The flag saves a system call for each sync. But the demo's stalled disk and the check's power cuts act on the call | **A direct write and `fdatasync`** |
| One batch for a checkpoint, or many? | Many would save a copy. But RocksDB also flushes by itself, for a manual compaction and after a full disk, and would then save half a checkpoint | **One** |
| Fetching a bulk apply's rows together? | Our build of RocksDB has no `io_uring`, so it reads them one after the other anyway, and naming the rows costs a second unpacking | **Only records and acceptor states** are fetched together |

Once a write no longer touched RocksDB, compaction was the largest part of storage. These trials ran on a machine with about two to six times as many runnable threads as
cores, once each. Four runs of the *same* settings ranged from 190 to 206 µs, and from 5.7 to 6.2 in amplification, so only the bytes say much.

| Change | Workload | Before | After | Kept? |
|---|---|---|---|---|
| Copy blobs in a compaction only when a tenth is garbage, and let the upper levels grow with the data | `bench mail --mailboxes full --users 8000 --writes 1500`: KB written for each write, at five replicas | 49 | 36 | **Yes** |
| | The same: compaction's share of the nodes' CPU | 13.6% | 10.5% | |
| Blocks of 4 KB for rows, four files in level 0 and a larger next level, together | The same at 1,000 writes a second: KB written | 30 | 41 | No |
| Eight files in level 0 for records and acceptor states | The `replica` example, 600,000 users, uniform: amplification in two rounds | 4.9, 4.9 | 3.8, 4.7 | **For records** |
| Faster, looser LZ4 | The same | 4.9, 4.9 | 5.4, 6.0 | No |
| No compression of records above the last level | The same | 4.9, 4.9 | 7.3, 6.9 | No |

## What went wrong on the way

- **Changing a setting could damage a store.** If the sync after a new manifest fails, RocksDB keeps all tables that the manifest might name, and a change of settings makes it
  forget that. The old store had this fault too, and our tests never failed a sync of a folder. An independent crash test found it. Settings now change only while deletions are off.
- **Delaying applies did not bound memory.** The replica went on voting, and the chosen entries piled up instead of their rows. Our test of the bound drove the store alone,
  without the protocol. The same independent test found it, and the protocol now declines votes then.
- **Garbage collection of blob files ran all the time.** We had read its setting as a limit. It is an order: every compaction copied what it met of the oldest quarter, garbage or not.
- Segments were first named in hexadecimal. Tools that damage one file of each kind took each for a kind of its own.

## What is left

- **With cold data this store is not much cheaper than the old one.** Every replica must still read the entities that an entry replaces, on another thread, and compaction is as it was.
  In a profile with full mailboxes, the threads for cold applies and reads took 19 to 23% of the nodes' CPU, compaction and flushes 8 to 15%, and RocksDB's reads on the workers 5 to 6%.
- A frame is padded to 4 KiB, and a growing log is written twice, first as zeros. At low rates that is most of what the log writes.
- The bound on a restart counts the time that applies took when they first ran. After a reboot, on a disk with few operations a second, a replay can take longer.
- A listing is dropped by any change to an entity of its kind. Patching it in place was not built.
- A blob file is freed only as a whole, so a deleted shard's large values go as garbage collection reaches them.

## Details of the design, as of 2027-01-08

- **A sync does not wait for the file system's journal.** A segment is filled with zeros beforehand, or is an old one under a new name. The
  exceptions are the first segment after a start, and bursts of large writes, which fill a sparse file.
- **A synced block is never written again.** Frames begin at multiples of 4 KiB, and only one is in flight at a time.
- **The log never ends where its files end.** A frame is written only once a segment exists for the beginning of the next, and every segment has its full length
  before it is written. So the loss of the newest segments shows, and so does a file that has been cut short.
- **Stale bytes never count.** Every checksum depends on a random number of the store's and on the position. So nothing that is left in a
  recycled segment, or that a client has put inside an entity, can pass for a frame or a record.
- **The log has no index.** A group's state points to its newest apply records, and each of those to older ones, in strides of 1, 16, 256
  and 4,096 slots (`vote_log/history.rs`).

An unconfirmed slot keeps its entry and the rows' earlier values. Up to 64 KB of that lie in the group's record, and more in *undo rows*. If an entry replaces over 16 MiB, the earlier values are written ahead of it, in pieces.

When changes reach one and a half times their limit, applies wait, long ones and catch-up first. Open transactions keep changed rows alive after their checkpoint, and beyond 256 MB of those, the ones that keep most are aborted.
