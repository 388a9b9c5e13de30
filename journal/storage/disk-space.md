# Staying under twice the live data

*Staying under twice the live data.*

Three things take space beside the live rows: the log of applied entries, the write-ahead log, and garbage.

**The log** is only a cheaper way to catch up than a group's whole state. Trimming it group by group would cost a deletion
for each write, and a visit to groups that have gone idle. So it is a row of plain files ([fewer-keys.md](fewer-keys.md)),
dropped whole, oldest first. It never stalls a writer, and what is damaged counts as trimmed. It keeps an hour, or what
is left of 1.6 times the live data (nearer 1.8 in a large store), whichever is less. A digest of all applied entries stays with each group's head, so
logs can be compared after they are gone.

**The WAL** is flushed away at a sixth of the live data (32 MB at least, 256 MB at most).

**Garbage** was the surprise. The test is harsh: every write delivers a message and deletes the mailbox's oldest, and
all the data is replaced in about a minute.

    cargo run --release -p quorate-storage --example replica -- DIR --users 100000 --keep 4 --deliveries 1 \
        --uniform --hasten 100 --rate 6000 --reads 0 --seconds 15 --rounds 18 --incompressible

Our first runs used `mail`'s half-compressible text and showed 1.2 times the live data, which was compression hiding the
garbage. With random bytes, folder size over live data once level:

| | live | mean | worst | µs a write |
|---|---|---|---|---|
| Log allowed 1.7 times, WAL a quarter | 0.46 GB | 2.1 | 2.3 | |
| 1.6 times and a sixth | 0.46 GB | 1.9 | 2.4 | |
| The same | 1.5 GB | 2.2 | 2.8 | |
| The same | 0.76 GB | 1.90 | 2.34 | 258 |
| and collecting the older half of the blob files, not a quarter | 0.76 GB | 2.12 | 2.65 | 227 |
| and values under 16 KB not kept apart | 0.76 GB | 1.97 | 2.25 | 280 |
| **and small upper levels (kept)** | 0.76 GB | 1.81 | 2.00 | 245 |
| The same | 1.5 GB | 1.80 | 2.13 | 274 |

We guessed that the overhead was fixed and would fade with size; it grew. We guessed that collection was too lazy; more
of it was worse. Our explanation now is that a body is known to be garbage only when its deletion meets its small reference
in a compaction, and until then it counts as live, which raises the log's allowance too. Compacting the upper levels
sooner costs `mail` about 5% of storage's CPU (125 and 132 µs against 118 and 127).

That levelled off at 1.8 times, and `mail`'s text at 1.0.

## The peaks

Those figures were taken every 15 s. Ten looks a second showed peaks of 2.37: a compaction copies a quarter of the blob files
before it frees any, just when the estimate of the live data, and so the log's allowance, is at its highest. The estimate
falls afterwards, and that fall is the one sign of hidden garbage that we have. So `storage/maintenance/space.rs` takes twice the deepest
recent fall off the estimate, and while that fall is over a tenth, it spends CPU on space. With `--users 50000`, 0.76 GB, once level:

| | peak |
|---|---|
| Before | 2.37 |
| The log makes way | 2.29 |
| and the rows' upper levels a third of the size | 2.01 |
| and the WAL a sixteenth of the data | 1.91; at 1.5 GB, 1.84 |
| Counting the deleted files that are [freed gently](a-stall-every-five-seconds.md), and holding at most 48 MB of them | 2.05 |
| **and collecting 15% of the blob files at a time (kept)** | **1.90**, and 1.6 on average |

It costs about a fifth more CPU in this test, and the log shrinks to its least, 32 MB: under such churn, a peer that falls
behind fetches whole groups. **It is not a bound.** Until the first fall, and when compaction is short of CPU, the folder
passes 2: we saw 2.3 with the cores overloaded. And a store that is not churning may hold 512 MB of deleted files for a while,
which made this small one three times its data in its first half minute, and 2.5 as the deletions began.

## Details of the design, as of 2027-01-08

Machines for 420 TB. **This is an extrapolation** from stores of 13 GB. With 200 machines a region, each holds 2.1 TB in 300,000 groups, and at the peak applies 1,250 writes and answers 2,000 reads a second.

| Each machine | Why |
|---|---|
| 4 TB of SSD | 1.6 TB of tables, and 3.8 TB if nothing compresses and all of it churns. It writes 30 MB/s, and reads up to 10,000 blocks a second |
| 32 GB, with `cache_mib = 8192` | About 1.6 billion rows have 2 GB of filters and 2 GB of indexes |
| 4 cores | With room for three regions to serve the readers of five |
| 100,000 open files | Tables take a quarter of the limit at most. A node raises its soft limit to the hard one |

Rebuilding such a node takes about 3 hours, by extrapolation. Meanwhile its shards have four copies.
