# One sweep converts, bounds garbage and erases

## The problem

Three jobs needed old tables to be written again. A store from the release before has to lose its blob files. Deleted data has to leave the disk within a stated time ([bug 5232](../bugs/bug-5232-a-deleted-entity-stays-in-the-tables.md)).
And garbage needs a bound, where [it had only guesses](disk-space.md): how far an estimate had fallen lately, and how many bytes the last checkpoints had read.

## The options

| | Result |
|---|---|
| RocksDB's `periodic_compaction_seconds` | It moves data only one level in each period. With a period shorter than a pass, a trial compacted for ever |
| Compacting the range of each deleted key | It rewrites a table of every level for each deletion |
| **A thread that walks through the keys, and saves its place** | Chosen |

## What was learnt

**A pass must take half of `erase_within_s`.** The design had one pass in that time. But the pace follows bytes, so a key's moment in the pass moves as the data changes, and two visits can be nearly two passes apart.
By the design's estimate of 12 core-hours a pass, a full node spends 0.14 cores on it, and not 0.07. A range is passed over if its tables are in the last level and have only the sequence number 0, so an idle node does next to nothing.

**Only the sweep empties blob files.** The trial had every compaction do so, but a compaction of level 0 would then grow by all the bodies that it refers to.

**"The upper levels hide a fifth" is true only of rows of one size.** We first rewrote only those tables of the last level that were dense with deletions. A test then deleted half of a store's large rows, and their space was still not free after two minutes.
The deletions had probably never left the upper levels, because RocksDB hastens only a table that is mostly deletions. Now a pass hurries once an eighth of all entries are deletions, which is a count and no guess. A few huge rows among many small ones still wait for the schedule.

**RocksDB never deletes an unfinished blob file** ([bug 5841](../bugs/bug-5841-an-unfinished-blob-file-stays.md)).

**A shard's compaction must wait for its last view.** Otherwise it keeps the rows for that view, and nothing comes back to them for an hour.

## The figures

Adding a fourth node to three now shrinks the old ones by 21%, where it was 8%.

Three idle regions ran with `erase_within_s = 10` and `history_s = 10`. Markers were in a group's record, in small, large and huge rows, in an index, in an overwritten entity and in an erased group. The tables were searched raw and with their zstd blocks unpacked.
The markers had left the tables of rows within 16 s, and those of records within 63 s.

A store of 270 MB was written by `b299f29f` and by this release before its upgrade, and `b299f29f` then exported the same 100,000 entities from it. After the upgrade it refused the store.
The node was killed 40 times, each after 0.3 to 4 s, on overloaded cores. The export stayed the same, but **the conversion hardly advanced until the kills ended.** The store's table of references had 2 MB, and stood for all 270 MB, so its compaction was never finished.
The same inflation can make a conversion's largest compaction a hundred times the size of a table, if a store has nothing but large values.

**Cutting such tables first cures both.** Each step now brings its references down to the last level without their values, cuts the tables there by their estimated size with the values, and empties only the first pieces. Other compactions copy no values meanwhile.
A store of `b299f29f` with 676 MB, of which 517 MB were blob files, was killed every 2 to 4 s on overloaded cores, with `cache_mib = 256`. It was converted after 28 kills, in 90 s, and exported the same 600,000 entities. That is one run.
About 17 of those kills went on bringing the upper levels down, in compactions of the ordinary size. With larger tables those could still outlast a run of a few seconds. A store of 20 GB was not tried.

A process test of bad blobs showed that a repaired blob goes on blocking the conversion while a snapshot for `history_s` refers to it. The node tries again every 6 s, and searches its blob files each time. Dropping the snapshots would end that, but would cost clients their reads at earlier times, so it was left.
