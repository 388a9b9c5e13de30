# A gap is not a crash

*Telling damage from a torn write, with a write-ahead log of our own.*

*2027-01-01*

The log that this entry describes has since been replaced by [a vote log](a-vote-log-and-checkpoints.md), which keeps its rules.

## The problem

The outside audit reproduced five faults in how a node judged its own store. They pull in opposite directions.

| Fault | What happened to the disk | What the node did |
|---|---|---|
| 30 | RocksDB's manifest was cut | It forgot tables, replayed the newest log, found the newest stamp, and stayed in good standing |
| 36 | A sector in the middle of the write-ahead log was zeroed | RocksDB skipped 32 KiB and carried on, with the same result |
| 31 | It was full for a moment | It set an intact store aside. Three nodes did so together, and the cluster was lost |
| 37 | A power cut tore an unsynced write | The same, at all five |
| 32 | A block could not be read | It restarted for ever |

The stamp proved that the last write was there, and we had taken that for proof of all before it. And any complaint from
RocksDB counted as damage, although some of its complaints are about bytes that nobody had been promised.

**Why our checks missed this.** The simulator's disk *is* the contract, a prefix of the writes, so it cannot show that the real one
breaks it. The store's test flipped bytes in logs and tables, but never touched the manifest, and never zeroed anything. The full-disk
test filled one disk once, under a light load, while fault 31 needs a flush to follow the failed write. Our emulated reboots kept the page
cache, so nothing was ever torn.

## Options

Only the last was built. The others were rejected by reading RocksDB 11.8's recovery code, and from the audit's trial fixes.

1. **`PointInTime` recovery.** It mends 31 and 37, but reads a flipped bit in the middle of the log as its end. It still skips a zeroed header.
2. **Counters in every column family,** added up by a merge operator and compared with the stamp. They would notice 30 and 36, at one to five
   more inserts for each commit. But a zeroed *unsynced* block would show as a gap too, and so as damage: fault 37 again.
3. **Parse RocksDB's log before opening it,** cut it at the first bad record, and keep files of our own that say how far it was synced and
   how long the manifest was. That is three mechanisms, each tied to a format that is not ours, with a window after each start.
4. **Turn RocksDB's log off, and write our own.** This is what we chose.

## The design

Commits are numbered. Each writes its number into the database, and RocksDB flushes all families atomically, so the tables hold
exactly the commits before some number. Opening replays our log from there. One rule, that the numbers have no gap, then covers
a cut manifest (the tables are older, and the log no longer reaches back to them), a missing or older file, and a hole.

Each frame says how far the log had been synced when it was written. A missing commit is damage if a later frame says that it
was synced, and otherwise it is the end of the log. That tells 36 from 37 without limiting the log to one frame in flight.
Checksums are salted with a number that is drawn at each start, so neither a stale frame nor one inside an entity counts.

Four smaller things were needed:

- RocksDB takes a torn append to its manifest for damage. We give the manifest no room to grow, so each change writes a new one, which a
  rename puts into use. That costs some 150 bytes for each table at each flush or compaction, which we have not measured on a large store.
- Opening for writing deletes tables that the manifest does not name. So we first open read-only, and check that the log continues the tables.
- A new store is built in another folder and renamed. A store that lacks anything is then damaged, and never half made.
- An I/O error that names a file makes us read that file again. If that fails too, it is damage.

A damaged store is kept until its node has recovered, and `quorate restore-store` copies what can be read of it into a new store. We did
not make that automatic, although it would end fault 39 (one bad bit at each of three nodes). A restored store counts as an old disk, and
three old disks can silently lose a write that three empty ones would refuse to lose. That choice is an operator's.

## What it costs

`quorate bench mail --seconds 25`, four runs of each in turn, on an otherwise idle machine with 32 cores:

| | Before | After |
|---|---|---|
| Server CPU for each operation, median (range), µs | 436 (428 to 450) | 439 (432 to 455) |
| Memory of all five nodes at the end, MiB | 4,456 to 4,575 | 4,677 to 4,728 |

The memory has probably gone to the votes' write buffer. It is now as large as the rows', because any full buffer flushes them all.

## Wrong guesses

- We began with option 3, since the log is to be replaced anyway. Listing the cases that it had to get right took longer than writing option 4.
- Our first test of torn writes tore every byte that had appeared since the last sync, and failed. Some of those were a manifest that
  background work had written and synced. We first blamed a flush, and gave the store more memory, which changed nothing.

## What is left

Damage to the last synced frame, or the loss of the log's end, looks like a crash, and only the freshness counter can tell. A node
without its counter recovers anyway, so this is safe within assumption B. A store whose manifest is unreadable cannot be restored.
One bad bit still costs a whole store, and nothing scrubs cold data.
