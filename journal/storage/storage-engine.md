# The storage engine, and what its settings are worth

*Why RocksDB, and how little its settings are worth.*

A write is voted on and applied at five replicas, so each microsecond here counts five times against a budget of 600.

## Which engine

An earlier trial, before any of this code: two million groups, 12,000 transactions and 96,000 reads a second for 60 s.
The data fitted in the page cache, compaction never became steady, and power loss was not tried.

| | `rocksdb` 0.25 | with BlobDB | `fjall` 3.1 |
|---|---|---|---|
| CPU per write, with compaction, µs | 104 | 73 to 88 | 86 to 90 |
| CPU per get / per 20-row scan, µs | 13 / 36 | 14 / 34 | 17 / 57 |
| Durable batch, p99.9 / max, ms | 6 / 23 | 6 / 21 | 45 / 277 |
| Write amplification | 5.8 | 3.5 | 2.7 to 3.6 |
| Damaged log: silent loss in 60 trials | 0 in strict mode, 60 by default | not tried | 31, no strict mode |
| Clean build, CPU seconds | 1,677 | the same | 51 |

RocksDB, for its tail and for its strict mode. `raft-engine`, with a log for each group, took 1.6 KB of memory a log.

## Settings

`cargo run --release -p quorate-storage --example replica -- DIR --users 300000 --reads 8000` plays one replica of `mail`
at 8,000 writes a second: load, vote, sync, apply with the real entity code, log, delete the vote. The machine was
shared and busy, so variants ran side by side with a control, once each unless two figures are given, and only
differences within a row mean anything. Under 5% is noise.

| Change | µs a write (control) | µs a read (control) | Kept? |
|---|---|---|---|
| No BlobDB | 124 (121) | 38 (37) | no |
| Universal compaction | 115 (121) | 39 (37) | no: it can double the space |
| Hash index in data blocks | 128 (121) | 35 (37) | no |
| Hashed skip lists as the memtable | 125 (125) | 36 (38) | no |
| Insert hints by group | 129 (125) | 37 (38) | no |
| No concurrent memtable writes | 127 (125) | 36 (38) | not then |
| No compression in the top levels | 126 (125) | 39 (38) | no: 37% more bytes written |
| 16 KB blocks | 120 (120) | 36 (34) | [later, for their space](../protocol/coming-back.md) |
| Preallocated WAL | 122 (120) | 36 (34) | no: the same sync times, and idle space |
| A system call for each apply, instead of one for each sync | 126 (120) | 35 (34) | no |
| Eight tables in level 0 | 136 (140) | 48 (43) | no |
| 4 MB buffers for votes and the log | 137 (140) | 42 (43) | no |
| Whole indexes and filters | 115 (121), 119 (128) | 32 (37), 32 (38) | while they fit the cache |
| 64 MB buffers instead of 32 | 126 (140) | 40 (43) | yes |
| `-fno-semantic-interposition`, no perf counters | 124 (133), 131 (134) | 38 (41), 39 (42) | yes |
| mimalloc for the C++ too | 126 (128) | 37 (38) | yes, as it costs nothing |

The result is 118 to 133 µs a write and 31 to 34 a read with the machine at twice its cores' load, where the starting
point was 120 to 125 on a much quieter one; we have no pair from one quiet machine. **So storage alone used up the 600 µs.**

We expected the bodies to be the cost, and BlobDB to save the quarter that it had in the earlier trial. It saved nothing
in 30 s, and under churn it writes 9.5 bytes for each stored against 13.1. A profile says why: gets 26%, compaction 19%,
memtable inserts 13%, flushes 7%, the WAL 6%, the log 3%, and in the first and third nearly all is searching. A write is
about seven gets and nine small puts; its bytes hardly matter. That is also why we did not build a separate log for votes,
which would keep bodies out of the WAL once: it saved 12 to 27% in the earlier trial, and needs its own recovery and garbage
collection. (In a whole node it [could gain next to nothing](../speed/what-is-left-of-the-cpu.md#not-kept).) What was left was to touch fewer keys, which came later: [fewer-keys.md](fewer-keys.md).

## A gain that was a trap

With whole filters, `quorate verify` of a million groups took 118 and 140 s, and one node used 500 s of CPU. A sweep does not
fill the cache, so it read a table's whole filter again for each group. With the filters pinned it takes 11 s. Pinned
memory has to be bounded, so once the tables pass eight times the cache, new ones get split indexes and filters.

## The time of a sync

Five replicas on one disk, 2,000 writes a second each, one run each, with other work on the same disk:

| | p50, ms | p99 |
|---|---|---|
| Tables written back when they are complete | 0.7 to 0.9 | 23 |
| Written back every 512 KB (kept) | 0.8 to 0.9 | 9 |
| And a limit of 32 MB/s | 0.9 | 10 |
| And a self-tuning limit | 0.9 to 1.0 | 11 |

One replica alone had 0.9 and 2.6 ms. We did not lower compaction's CPU priority (reasoning only): every read takes the
database's mutex for its snapshot, and would wait behind a starved thread that holds it.
