# Crashing the real store

*Images of a power cut before every sync, forty planted bugs, and four real ones.*

*2027-01-01*

## The problem

The protocol is safe only if a crash loses a suffix of the store's changes, and never one that was synced. With a vote log and checkpoints,
that rests on the order of a dozen syncs, renamings and deletions, half of which RocksDB makes. Nothing tested that order.

- The simulator's disk is the contract itself.
- The store's own tests spoiled the files of a store that had been closed. They never saw a checkpoint half done.
- The independent check cuts the power of real nodes, but only a few times a minute, and wherever the nodes happen to be. A window of
  one system call in each checkpoint is not found that way.

## Options

| Option | Why not, or why |
|---|---|
| A file system of our own behind RocksDB's `Env` and behind the log | It tests the store with other I/O than it ships with, and misses any call that bypasses the interface. |
| FUSE, or a block device that logs writes | They need root and kernel modules. A block device also shows only what one file system does, and ext4 forgives a missing sync of a folder. |
| The check's preloaded library | It sees only calls that go through the C library, and `rustix` does not. |
| Parsing the output of `strace` | It cannot hold a sync back while other threads go on, and megabytes of data would pass through text. |
| **A tracer of our own, with `ptrace`** | It sees every call, can delay or fail any of them, and needs no `unsafe` and no change to the store. It is tied to x86-64 Linux. |

One recorded run gives hundreds of crashes, because images are made from the record afterwards. Only the moments just before a sync
returns are used: until then nothing more is saved, while more has been promised and more is left to tear.

**The oracle** does not force the workload into one order, because applies really do race with batches and syncs. Each change has the span
of time in which it became visible. A state is allowed if some moment fits the spans of everything that it holds.

**What the model promises** had to be less than any real file system does, but no less than RocksDB needs. RocksDB syncs a new manifest,
and then renames `CURRENT`, without syncing the folder in between. A model that may lose any unsynced name would break every store for that
reason. So half of the images keep each folder's changes in order, and the other half keep the name of a file that was synced.

**Cost.** An image takes about 50 ms, nearly all of it RocksDB starting and ending threads. We first ran trials as threads of one process,
where they shared RocksDB's background threads and one address space. A process for each trial, pinned to one core, opened 370 images in
20 s of processor time. Unpinned, 753 took 70 s. One round of all tests opens about 20,000 images, and took 39 minutes of
processor time on three cores that other work shared.

## What the tests found

All three faults were older than the vote log. The tests found none in its order of syncs.

1. **A failed sync of the folder could destroy the store, with no power cut.** When RocksDB cannot tell whether a new manifest is in use,
   it keeps the tables of both. Changing one of its settings counts as a successful write of the manifest, although it writes nothing, and
   RocksDB then deletes tables that the new manifest names. We changed settings at every start. They now change only together with a
   checkpoint, and deletions are switched off until that has succeeded.
2. **The data folder itself could vanish.** Only the start that created the store synced the folder's parent. If that start was killed just
   before, or found the disk full, no later one did. Every start now syncs the whole path.
3. **One flipped bit in the manifest made a node hang for ever.** RocksDB looks at a record's type before its checksum, and for the types of
   a recycled log it returns an error without moving on. The store now looks at the types first.

Our earlier checks missed the first two because they never made a sync fail, and never stopped a first start at just that call. They
missed the third because they tried six places in each small file, and only one bit of each record has that effect.

**A wrong guess.** The third fault first showed as a trial that was slow, on a busy machine. We sampled a healthy run, saw it copying files,
and blamed the machine. It was found half an hour later, when a trial had used nine minutes. Opening an image now has a watchdog.

## A bound that held for the store and not for the node

The store makes applies wait when checkpoints fall behind, and its test of memory passed. But votes do not wait. We held back the syncs of
one real node's tables under 11 MB of writes a second. It went on voting, and kept every chosen entry until it could apply it. The protocol
bounded those entries in each group, and the load had 600 groups.

| That node's memory, with `cache_mib = 32` | Before the stall | After 45 s of it | Most, once it ended |
|---|---|---|---|
| Before | 76 MB | 620 MB, and growing | 1,848 MB |
| Declining what exceeds a group's share | 68 MB | 211 MB | 571 MB, and up to 606 MB at the other nodes |
| And fetching the rest within the budget of catch-up | 68 MB | 209 MB | 401 MB |

These are single runs on three shared cores. The peak comes from the next checkpoint, which copies every undecided vote. In the second row,
all 600 groups fetched at once when the stall ended, and writes all but stopped for ten seconds.

We considered making the log's sync wait as well. That stops the votes, but the replica still keeps the entries that the others choose.
Declining every vote beyond the limit would let one project's expensive transactions stop everybody's writes, so each group gets an equal
share instead. The script is `catch_up/a_replica_whose_applies_fall_behind_stops_voting`. The simulator had missed this because it does not
weigh memory, and the store's test because it has no protocol in front of it.

## Planted bugs

Each was a temporary switch in the store's source. The time is that until the first failure, on one core.

| Kind | Bug | Found in |
|---|---|---|
| Order of syncs | The log is not synced; is synced before it is written; only the last segment of a frame is synced | 4, 5 and 4 s |
| | Stamps are taken after the sync; a local value is not synced; a new segment's name is not synced | 2, 15 and 2 s |
| | A checkpoint does not wait for its flush; a start does not wait for its checkpoint (\*) | 1 and 35 s |
| | A copy that is kept aside is not synced (\*); its name is not | 5 and 31 s |
| | Writing goes on after a failed sync; RocksDB appends to its manifest | 21 and 230 s |
| A checkpoint is one cut | Changes are frozen a millisecond after the cut; families are flushed one by one; the log is not synced to the cut | 6, 3 and 30 s |
| | Segments become old before the flush; the segment that holds the cut does too (\*) | 6 and 8 s |
| | Undecided votes are not saved; nor is the list of unfinished transfers (\*) | 3 and 62 s |
| The chosen entry | An apply points to this replica's vote, whatever that was for | 4 s |
| Everything is logged | An install is not logged; only its last page is; a repair at the same slot is not replayed | 1, 36 and 59 s |
| | `Forget` is not replayed; is not checkpointed; keeps nothing aside (\*) | 8, 6 and 9 s |
| | A stop is not replayed; the rows of a replaced state are not deleted | 4 and 3 s |
| The end of the log | Checksums ignore the position; a frame's body is not checked; a synced block is written again | 10, 4 and 2 s |
| | A torn last frame is damage; a bad frame in the middle is not | 10 and 2 s |
| Limits | Dirty bytes are not counted; nor is work; nor are rows that views hold; applies never wait | 2, 7, 7 and 2 s |
| Readers | A view reads the newest tables; frozen changes are freed before the tables have them | 6 and 1 s |
| History | Segments go as soon as a checkpoint allows | 1 s |

The five with a star were missed at first, by three to five trials each. These changes found them:

- The workload said that the store was open only after it had read all of it, by which time a late checkpoint had finished.
- Only the names of the copies that were kept aside were checked, and not their contents.
- A segment that was marked as old too early was seldom recycled in time. A quarter of the images now lose all old segments.
- An abandoned transfer had nearly the same rows as the one that followed it. It now has rows that no group ever has.
- A shard was seldom forgotten while one of its groups was stopped. That now happens every other time.

The switches were not kept, because the store should carry no code for tests. What remains is `a_sync_that_does_nothing_is_noticed`, which
plants its bugs in the model of the disk.
