# Fewer keys

*Cost goes by the key, so a small group is one value.*

## The problem

One replica's storage took 130 µs a write and 32 a read, of budgets of 600 for five replicas and 70, and no setting
helped ([storage-engine.md](storage-engine.md)). Its profile was a list of cache misses: 4 to 5 µs for each get and
nearly 3 for each put, whatever their size, and then compaction, which also goes by keys.

## What we built

**A front for each group** (now `storage/group/record.rs`). One value holds the group's state, its head row and its root entity,
and while they come to under 3 KB, all its other small rows. It also bounds the keys of the rows that are elsewhere.
A small group is then one get and one put, a query of it needs no iterator, and a read of it no snapshot. A large group
saves two gets and a put. The head is still copied beside the pledge, so that a scan of all groups reads little.

**A tape for the log** (since replaced by [the vote log](../../docs/storage.md#the-vote-log)). The second database cost a put, a flush and a compression for each entry, for
an index that is hardly ever used. Now entries are appended to plain files, and the index is a chain of places that
starts in the front, with strides of 1, 16, 256 and 4,096 slots. It needs no recovery: a checksum covers the group and the
slot, so a chain that leads astray finds nothing. A crash loses the last tenth of a second, and for the groups written
then, the way to their older entries. Peers fetch those groups whole.

**A cache of fronts** (now `storage/memory/mod.rs`), which takes up to half of `cache_mib` from the blocks. Unlike a cached block,
a front survives compaction.

`cargo run --release -p quorate-storage --example replica -- DIR --users 300000 --reads 8000`, in rotating pairs, on a
machine with more load than cores:

| | µs a write | µs a read |
|---|---|---|
| Before | 130, 132, 136 | 32, 34, 33 |
| Fronts | 118, 120, 118 | 25, 24, 24 |
| and the tape | 108, 113, 114 | 24, 26, 24 |
| and the cache, and batches allocated at their full size | **103, 108, 111** | **18, 18, 19** |

That is a fifth off a write and 44% off a read. **We had aimed at half of each.** The gain is greatest for small groups,
and 95% of `mail`'s users start small; real mailboxes would not be. With no skew, and data that grows to 30 times the
cache, one run each ([capacity](../../docs/operations.md) has the command):

| | µs a write | µs a read | Bytes written for each stored | Read from disk, p50 |
|---|---|---|---|---|
| Before | 258 to 295 | 49 to 63 | 8.0 to 9.2 | 0.55 ms |
| After | 159 to 245 | 34 to 50 | 6.8 to 9.0 | 0.21 ms |

And whole nodes, differing only in this crate: `quorate bench mail --writes 1000 --users 120000 --seconds 15 --costs` on five
cores of the same busy machine, two runs each. At so low a rate most of the cost is waking threads, and **what a write gained
does not show**. We take the memory to be the fronts, which are cached as they are written.

| | µs an operation | µs a write, five replicas | µs a read | Memory of five nodes, GB |
|---|---|---|---|---|
| Before | 347, 336 | 2,299, 2,529 | 225, 228 | 2.0, 2.0 |
| After | 302, 296 | 2,348, 2,646 | 172, 174 | 3.1, 3.0 |

## What did not help

One run each, side by side with a control, unless it says otherwise.

| | µs a write (control) | |
|---|---|---|
| The cache by itself, three rounds | 92, 105, 100 (93, 105, 99) | Kept for reads. We expected more, but the gets that it saves were the cheap ones |
| Hashed lists as the memtables of votes and fronts, three rounds | 83, 97, 91 (85, 99, 97) | Within the noise: the sorting moves to the flush |
| Universal compaction for fronts | 101 (99) | |
| Ten tables in level 0 for fronts | 94 (99, the run before) | Too little for the space |
| Fronts in blob files | 90 (99, the run before) | That is with no collection, and half as much garbage as data |
| `MIMALLOC_PURGE_DELAY=-1`, two rounds | 99, 99 (103, 107) | Fewer page faults. At 1000 ms, whole nodes gained nothing that we could see, and took 14% more memory |
| Caching blocks as flushes and compactions write them | | Whole nodes: half as many reads moved to a blocking thread, no less CPU, and 6.5 GB instead of 2.7 |

## What is left

Of a write's 107 µs, 29 are the load, the vote and the sync, 45 the apply, and the rest flushes and compaction, about half
of that for fronts. Not built, and estimated from the profile only: one record for each batch of votes, and no tombstone for
each vote (7 µs); the pledge kept in the front (13). Both need a table in memory that loads and scans must consult, in
the code on which safety rests. A cache of the rows behind the fronts would save about 3% of a node's CPU.
