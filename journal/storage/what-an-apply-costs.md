# What an apply costs

*Execute once, keep undo steps in the record, and ask RocksDB less. It gained a fifth, and we had hoped for half.*

## The problem

A write took 1,825 µs over five replicas, against an estimated least of 220, and over half of that was the store's. Undo rows took 326 µs,
a write made 28 gets, and each replica was about to execute every entry twice: once for its forecast, and once to apply it.

## What we built

**One execution.** A forecast's result holds the changes, the outcomes and the rows that it fetched. The apply installs it if the digest, the slot of
the last install, the head row and the catalog are what they were. The first two stand for the replicated rows, and the others for the indexes. We first
meant to compare the record's address, which an eviction from the cache would have changed. A result waits for a round trip, so it has a checksum.

**Undo steps in the record.** A step is encoded once, and up to 64 KB of them hang on the group's record. Confirming drops them, and touches no row.
An export lays them over its view as the old rows, so pages and rechecks have not changed. We weighed three other ways:

| Way | Why not |
|---|---|
| Make the rows just before each checkpoint's cut | The checkpoint needs every such group's lock, and applies must be eager meanwhile |
| Save them in the metadata, like undecided votes | A replica that catches up has millions that nobody confirms, so it needs a way into the rows too |
| Keep the earlier view, and encode nothing | It keeps a RocksDB snapshot. Encoding 2 KB was never the cost: the gets and the deletions were |

The store can now take a quick apply back from the record alone, so workers keep earlier views only before long applies.
Reading the change again, we found that a transaction's snapshot would have kept 64 KB of steps alive while it counted as 4. Kept views now let go of them.

**Each row is fetched once** for the execution, the step and the check of the index rows. An outcome or a page of recent changes that is put has no earlier value, and none is looked up.

**Sorted runs in place of a persistent tree.** Each search of the tree built two iterators to check the keys beside its end. In an array those are its neighbours.

**A cache of entities** that follows checkpoints, and **each kind's highest key** in the record. Cached blocks are lost with every compaction, and a delivery looked for two
entities that could not exist. A Bloom filter in the record would also serve random ids, but grows with the mailbox. Groups from before this, or installed in several pages, have no highest keys.

## What it gained

`replica DIR --users 100000 --rate 5000 --reads 5000 --seconds 20 --cache-mib 256`, three rounds in rotation, on four cores of a machine that was overloaded, with the files in memory.
The example now forecasts, applies and confirms as a replica does. The old store made no forecasts, so it executed once too.

| Each adds to the one above | µs a write at one replica | Of that, voting and confirming | Executing and applying |
|---|---|---|---|
| Before | 127, 107, 124 | 34, 26, 31 | 49, 41, 50 |
| Forecasts, steps in the record, one fetch, runs | 100, 113, 89 | 24, 28, 21 | 45, 50, 39 |
| The cache of entities and the highest keys | 100, 97, 107 | 26, 24, 27 | 42, 41, 45 |
| [Compaction's settings](compaction-gives-way.md) | 100, 100, 90 | 26, 25, 22 | 41, 43, 37 |

One binary beside itself differed by up to a tenth, so only the whole is clear. The changes within a row were not timed apart. The example changes only a mailbox's
newest message, which is still in memory. In single profiles of whole nodes under `mail`, fetching rows for executions and reads fell from 6.5% of the CPU to 3.3% with the third row.
The first of those had twice the reads and began with empty caches, so that overstates it.

## What did not help, or was left

- **Reusing the checkpoint's buffer.** Half of that thread's time is page faults in the batch and the memtable, but the library consumes a batch. Smaller batches are unsafe, since a manual compaction may flush between two.
- **Giving memory back later.** With mimalloc's delay at 6 s, page faults fell from 490,000 to 185,000, a write from 96 µs to 92, and memory rose by a third. One run each.
- **Less padding in the vote log.** A frame of 512 bytes would share a sector of 4 KiB with a synced one, and a torn write could then take an acknowledged vote. Frames fill up as the load rises.
- **Reading a segment before it is recycled** has gone. It guarded one block, the one just behind the log's end at a restart ([bug 184](../bugs/bug-184-a-bad-sector-in-the-old-log-costs-the-disk.md)),
  while a bad sector in any of the thousands that a restart replays costs the same. It was three quarters of all reads from the disk.
- **Packing once.** It is still done twice, but only checksums are compared. The second pass finds all in the processor's cache, and we put it at 1.4% of a node.

## How far from the roofline

In a profile of whole nodes at 1,400 writes and 1,400 reads a second, the store had 47% of the CPU: about 140 µs for each write at each replica, against a least of 33.

| µs at one replica | Measured | Least |
|---|---|---|
| Deciding, with its gets | 34 | 8 |
| Packing, checking and installing | 38 | 4 |
| The vote log | 22 | 1 |
| Checkpoints, flushes and compaction | 43 | 20 |

No function of ours has more than 2%. The top ones are the first touch of a record, of a cache's table or of a free list, so we take the rest for cache misses, which that load makes worse. Deciding was not made cheaper.
What could still halve it is one object for a warm group, with its head decoded and its rows in one buffer, so that a write touches a few kilobytes and allocates a few times.
