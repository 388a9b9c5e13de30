# Patching a listing

*After a write, a cached query runs again over only its old results and the changed rows.*

**The problem.** Every change to a message dropped the mailbox's cached listings. The next listing then scanned an index and fetched twenty rows, twice, and with full mailboxes from the disk.

**The options.**

| | For | Against |
|---|---|---|
| Replace the changed result in the encoded reply | It is cheapest | It handles only a change that moves nothing, and no delivery. It would be a second definition of what a query means |
| Keep the changed rows with the answer | It needs no read | They would have to be charged, and would wait in memory without their seals |
| **Keep their keys, and run the query over those rows and its old results** | The one evaluator does it, twice as always, on rows that have passed their checks | It parses and matches twenty rows again |

**The rule.** Every entity that is neither an old result nor changed lies beyond the old answer's last position. So the new answer is right if the old one was complete, or if both stop at the limit and the new one stops no later.
A deletion from a full page therefore still costs a whole query. So do offsets, masks, projections, distinct results and aggregations, whose replies do not hold their rows.

The patch is made by the next read and not by the write, since four of five replicas will never be asked.

**By itself it gains little.** One binary had a switch that dropped listings as before. Each cell has three runs of `bench mail`.

| | Patched | Dropped |
|---|---|---|
| `--users 20000 --writes 4500`, on a quiet machine of 32 cores: the nodes' µs an operation | 130, 139, 142 | 133, 146, 131 |
| `--mailboxes full --users 1000 --writes 500 --evict`, with a cache of 64 MiB, side by side on a busy machine | 480, 533, 459 | 495, 480, 540 |
| The same users at 150 writes, with 16 MiB and equal seeds: one node's warm reads, of about 5,500 | 4,266, 4,124, 3,986 | 4,208, 4,072, 3,956 |

So one read in a hundred more is warm, and the CPU does not show it.

Later two `quorate serve` with caches of 112 MiB ran side by side with equal seeds, under `--mailboxes full --users 4400 --writes 800`. These are three stretches of 20 s of one run:

| | Patched | Dropped |
|---|---|---|
| Bytes read from the files for an operation, without compaction's | 1,369, 1,421, 1,699 | 1,414, 1,546, 1,848 |
| µs an operation | 112, 115, 114 | 112, 122, 116 |

So beyond memory it spares 3 to 8% of the reading, and up to 5% of the CPU. That is little, but it is where the real mailboxes are, so it stays.

Since then, [only the changed rows are matched](counting-the-steps-of-a-write.md), which halves a patch.

`a_kept_listing_is_never_stale_whatever_changes_the_group` compares every patched answer with a whole query, byte for byte.

## Details of the design, as of 2027-01-08

The answers to a group's last four queries are cached (`memory/listings.rs`). An answer is patched after up to eight entities of its kind have changed, unless
one that it left out may move up. It is stored only if the group has not changed since it was read. Transactions do not use this cache, and a hit needs the same lease or barrier as any other read.
