# A stall every five seconds

*Where a commit's p99 came from.*

## The problem

A home commit took 4 to 5 ms over the floor at the median, and 15 to 70 at p99, differently in every run. We had put that
down to noisy machines and to waiting for readers, and left it as a miss.

## How we found it

A probe beside `quorate bench mail` wrote 4 KB and synced it every 10 ms, and noted the disk's counters whenever that
took over 20 ms. The slow ones came in pairs, exactly five seconds apart, and took 21 to 61 ms. During each, the disk wrote
only 0 to 23 MB, but it **discarded 50 to 140 MB**.

Every five seconds at that rate, each replica has 32 MB of write-ahead log, flushes, and deletes it. All five have the same
data, so they do it together. The file system is mounted with `discard`, as many cloud images are, and a sync waits behind that.

## Options

| | |
|---|---|
| Write the log in place, so that a sync needs no journal | A second probe did that, and stalled just as long. It is the device that waits |
| Smaller buffers (`cache_mib = 128`), and so smaller files | No slow sync, and p99 16.5. But 7% more CPU and a fifth more written. One run |
| Recycle the log's files | RocksDB then cannot tell damage from an old tail. Not tried |
| RocksDB's own slow deletion | Not in its Rust bindings |
| **Hold the newer files open, and shrink each by 2 MB every 25 ms once it is deleted** | `storage/maintenance/deleter.rs`. It covers tables too |

`quorate bench mail --users 120000 --seconds 20`, alternately on a quiet 32-core machine, p99 over the floor in ms:

| | without (`7586e45`) | with |
|---|---|---|
| Read-modify-write at home, users with one region | 36, 47, 41 | **8.6, 8.3, 9.5** |
| The same, p99.9 | 59, 77, 73 | 12.3, 12.4, 13.2 |
| Commit call at home, all users | 59, 60, 55 | 35, 30, 30 |
| Commit call from elsewhere | 51, 59, 56 | 36, 36, 33 |
| Server CPU, µs an operation | 352, 340, 337 | 338, 331, 344 |

What is left in the middle rows is the wait for a user's second region. The cost is up to 256 more open files, and that
space comes back a few seconds later. Under heavy churn, space comes first ([disk-space.md](disk-space.md)).

**Wrong guesses.** That flushes and compactions were the cause: we had already tried rate limits on them, to no effect
([storage-engine.md](storage-engine.md)). And that a tail which changes from run to run is noise. It was the number of
five-second marks that fell in a short run.
