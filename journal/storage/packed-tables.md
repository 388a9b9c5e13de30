# Packed tables

## The problem

Disks size the fleet, and real mail took 0.63 bytes on the disk for each byte sent. Three quarters of a store were blob files, which hold the values of 1 KB and more in the order of their arrival, each compressed alone with LZ4.
That order caused the rest of the trouble. A node that gave away a quarter of its shards shrank by 8% (bug 6200), and deleting a quarter of all messages freed 2%. Copying or checking a store made one random read for each body.
Keys, checksums and outcomes were 3% of the store together, so nothing was to be had there.

## The options

The numbers of machines are extrapolations, for 4 cores and 4 TB filled to three quarters. CPU alone needs 315 to 350.

| | Machines by disk | Why it lost |
|---|---|---|
| Fuller disks, and nothing else | 630 | Garbage in blob files has no bound |
| **Bodies in the tables, with zstd in the last level** | **320** | |
| Pack files of our own | 270, estimated | It is a second store, with its own collection, snapshots and bad blocks, and CPU would keep the machines anyway |
| Two witnesses | Three fifths of any row | See below |
| Erasure coding on top of packing | 150 at best, estimated | See below |
| An object store in each region | The CPU's floor | Each cold read or delete takes tens of ms, and every region gets a new dependency |

**Witnesses** vote and keep no rows. Three healthy regions could then be one full replica and two witnesses, so an acknowledged message would rest on one disk, and two regions could never read locally.

**Erasure coding** can be made safe. A small exhaustive model needed three rules: all five have announced the value, nobody copies a peer's fragment, and a recovery ends only with its own fragments.
But it has no margin. With two regions gone, one bad block loses old mail for good, where today any one copy is enough. Deletes, masks and index builds read old rows, and would wait for the WAN at every replica. And `verify`, repair, salvage and backups all compare or copy whole rows.
Both designs save disks that CPU would not let us remove. So five whole copies stay.

## What was built

Only the family `rows` changes, and no row does, so the protocol cannot tell. Three rules make that safe. A compaction's inputs outlive its outputs. Each new table is read back, since all regions run the same compressor on the same bytes.
And nothing is packed before the file `VERSION-14` is durable: in a trial without that rule, the release before opened a packed store, said that it was ready, and could not read its rows.

Large blocks are made only where zstd is used. The first trial had them in every level, but the upper levels hold the young mail that is read most.

## What each choice gains

These are single runs of `quorate bench aged` with 300 mailboxes and `history_s = 10`, five at a time on one machine and one disk, so the CPU figures are rough. Real mail is the 4,150 wanted messages of SpamAssassin's public corpus. The old code is `c604fd7e`.

| After filling, with `cache_mib = 32` | Disk bytes for each sent | Written bytes | CPU for a message, µs |
|---|---|---|---|
| Real mail, old | 0.647 | 2.5 | 153 |
| **Real mail, packed** | **0.371** | 4.5 | 334 |
| The same with zstd's level 6 | 0.355 | 4.0 | 308 ¹ |
| The same with levels that grow ninefold, not sixfold | 0.367 | 4.1 | 222 ¹ |
| Real mail, packed, `cache_mib = 2048` | 0.337 | 2.6 | 169 |
| The benchmark's made-up mail, packed | 0.418 | 5.2 | 348 |

¹ These ran later, with less beside them, and twice as fast. Their CPU can be compared only with each other.

Bodies alone, in blocks of 40 rows or 128 KiB, compress to 0.297 at level 3, and to 0.282 at level 6 with three times the CPU. Blocks twice as large also give 0.282, and double the cost of a cold read. Neither was taken.
**The order matters more than either.** With the corpus shuffled, 0.297 becomes 0.347, and a small store took 0.445. The corpus is sorted by mailing list, so a real mailbox lies between the two. The made-up text is close to the worse end.

## Peaks, and the cost of six levels

These have the half-random text and `cache_mib = 16`. By their sizes, the larger store has level 0 and five more, and the smaller ones have one fewer.

| | Old, 1.35 GB | Packed, 1.13 GB | Ninefold levels | Packed, 4.66 GB |
|---|---|---|---|---|
| Disk bytes for each sent, after filling | 0.688 | 0.573 | 0.567 | 0.568 |
| Written bytes for each sent | 3.2 | 6.7 | 6.4 | 8.5 |
| CPU for a message, µs | 174 | 309 | 308 | 333 |
| Peak while filling, over the filled size | 1.02 | 1.08 | 1.24 | 1.04 |
| Every message replaced: the peak, and disk bytes afterwards | 2.19, 0.914 | 1.74, 0.571 | 1.98, 0.590 | The run was out of time |
| Its CPU for a message, µs, and written bytes | 608, 6.6 | 827, 10.4 | 844, 10.1 | |
| Young mail deleted: the peak, and disk bytes afterwards | 1.46, 0.725 | 1.22, 0.580 | 1.23, 0.581 | |
| A quarter deleted: the peak, and disk bytes afterwards | 1.46, 0.756 | 1.45, 0.584 | 1.36, 0.585 | |

So space now comes back whole after every phase. **The aim of a peak under 1.3 is not shown for replacing and for mass deletion.** History cannot be turned off, and the least of it keeps a snapshot for 70 s. The store was replaced in 150 s, so that snapshot alone can explain 0.47 of the 0.74.
That is arithmetic, and no run without it was made. The node also took only a third of the rate that it was offered, so this was no run with cores to spare. A store of 30 GB was not tried.
[A later trace](a-bound-on-the-backlog.md) found two larger causes.

The sixth level costs 24 µs and 1.9 written bytes more. Over the old layout, a delivery costs each replica about 160 µs more, as the design had guessed. But the writes are 8.5 bytes for each byte sent, where it had guessed about 6.
A family of its own for large rows, with tiered upper levels, would write less. It was not built.

`quorate bench mail --mailboxes full --users 5000 --writes 1000 --reads 8000 --set cache_mib=32 --memory-mib 600 --evict` ran three times in turn on 16 cores. Its data was only 1.4 to 2.2 times the memory, and no answer was wrong.

| | Old | Packed |
|---|---|---|
| Write p99, ms | 254, 247, 255 | 253, 254, 254 |
| Read p99, ms | 41.0, 40.4, 41.0 | 41.3, 41.0, 39.8 |
| Nodes' CPU for an operation, µs | 499, 532, 530 | 697, 533, 548 |

The 697 was not traced.

## Smaller choices

None of these was measured by itself.

- **The cache** keeps a block of over 48 KiB only when it is read twice in a short while. Never keeping one would unpack it again for each body of a mass deletion, and always keeping it would push out the indexes.
- **A worker** leaves a block of over 24 KiB on the disk to a pool. That is simpler than charging its unpacking to the read's meter.
- **The pace** also follows the bytes by which the upper levels exceed their sizes. Far behind, installs slow down, and compaction takes its priority back. An ordinary process may not do that, so the unit has `LimitNICE`.
- **Tables grow** once there are 4,096, because every compaction writes their list anew. So the deleter can simply watch them all.
- **A shard that leaves** is compacted, and its tables are not deleted outright. A view of it would otherwise lose rows unnoticed.

## What got worse

A bad bit in a body used to cost one group, and its bytes stayed where they were. Now it costs the block, and the groups of the keys on both sides, and the table is written again without that block.
Moving the tests to tables also showed that a sound block between two bad ones was given up with them. That is fixed.
