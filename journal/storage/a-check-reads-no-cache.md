# A check of a disk reads no cache

## The problem

Bugs [6008, 6001 and 6005](../bugs/bug-6008-a-cache-hides-a-bad-block-from-every-check.md) had one cause. `Reach::Sweep` was meant to show what the disk holds. It skipped the store's own caches and filled nothing, but it still took hits from RocksDB's cache and from the kernel's.
A value that clients read is in both. So the most used data was the least checked: with small entities, 4 of 20 groups were lost at the restart after a `verify` that had passed.

## The options

Only the first and the last were built.

| Option | What it does | Why not |
|---|---|---|
| A flag for each thread that makes RocksDB's cache miss data blocks and blobs | It passed all three scripts | The scripts spoil a file through the kernel, so they cannot see the kernel's cache. It also trusted cached indexes, and threw a cached copy away |
| The same, and dropping a file's pages before each survey | It needs no new way to read | It destroys what may be the last sound copy, and empties the cache of a serving node |
| Marking groups on the scrubber's word | It repairs 6008 | The mark is taken back a second later, when the group is read from the cache. `verify` gains nothing |
| Verifying whole files before a survey | The scrubber has that code | A survey is of one shard, and every blob file has all shards |
| A second, read-only RocksDB with direct reads | It needs no C++ | It has other snapshots than the views that are compared, and opens every table |
| **Both caches step aside for one thread** | Below | Chosen |

## The design

While a thread runs a `DiskCheck`, RocksDB's cache gives it no block, index, filter or blob, and our file system hands its reads to code that uses `O_DIRECT`.
Without any cache, each small group would read the same index and filter again, at about four reads for each table. So a check keeps the last 8 MB that *it* has read, in windows of 32 KB. A survey lasts two seconds, and so those bytes are never older.
A window that fails is read again by the sector, so that a bad sector fails no neighbour.

**An open file is a cache too.** We had not thought of that at first. RocksDB reads a blob file's header and footer, and a table's footer and properties, only when it opens the file. With one of those bad, every read succeeds until the restart, and none after it.
So a check reads them for each file that it touches. By arithmetic that can triple the reads of a survey whose groups have one value in each of thousands of files. It was not timed on a large store.

**The second look needs both reads.** If it only asked the disk, a page that has gone bad in the kernel's cache would fail clients for ever, and never be repaired. A group that an ordinary read cannot get is marked, as before.

**A cached copy is written out.** If only the check fails, the rows after the last good one go into the next checkpoint, 256 KB at a time, with the values that they have. Marking would have been simpler. But one `verify` finds the damage in all regions at once, and would then turn five sound copies in memory into a lost group.
Tables already had this cure, because a compaction reads through the caches. For the same reason a check that fails in a table of promises does not condemn the disk at once: the scrubber first tries to write the table again.

## What a check does not cover

A change that no checkpoint has taken comes from memory, and only the scrubber reads the vote log behind it. So the old record beneath such a change is not checked. It matters only to a crash in the minutes before the checkpoint replaces it.
A table's range deletions are read only by the scrubber. A rescued copy is durable only after the checkpoint that it asks for. A disk's own cache, or a hypervisor's, is out of our reach.
