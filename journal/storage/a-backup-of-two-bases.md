# A backup of two bases

*A shard is copied once in each retention period, with zstd. Bases that leave out unchanged mailboxes would save nothing more.*

**The problem.** A shard that is written every 10 s makes 8,640 increments a day, and a new base was due after 8,192. So a week held eight or nine bases. For 420 TB of mail that is about 1.6 PB, which is more than the five live copies.

## The options

| Option | A week takes | What came of it |
|---|---|---|
| A base a day, as before | 8 to 9 bases | |
| A daily base of the changed groups, which refers to older images of the rest | 2 bases and 7 to 14 partial ones | On paper. The mail workload writes each mailbox 360 times a day, so every group has changed. And old files mix groups, so they must still be copied once in each period, or what was deleted would never leave |
| A file for each mailbox | Little over 1 base | On paper. It is 60 million objects, each with a life of its own, and a new format for everything that reads a backup |
| Merging a day's increments into one file that is sorted by group | 2 bases, and the entries twice | On paper. It bounds the reading, but two weeks of entries are 0.7 bases at the customer's peak, and the originals carry the times that are closed |
| **A base when expiry needs one, or after 65,536 increments** | **2 bases, and two weeks of entries** | Built. No format changes |

Our first guess was the second row, since the goal had been put as "do not copy unchanged mailboxes". The daily copy was never there for the mailboxes. It was there for the readers, who read the index of every increment since their base.

`a_weeks_backup_of_a_mostly_idle_store_is_under_three_bases` writes one small change in each of 151,200 rounds, which stand for two and a half weeks. A base had 147 MB, and the backup had 264 MB at most, which is 1.8 bases.
Only one of its two shards is written, and the other is never copied again. A shard that is written holds two bases, and its 120,000 small files. The old rule was not run: its eight bases follow from its constant.

## What it costs

- **Deleted data stays for longer.** The base before a deletion expires once the next one is as old as the retention. For a busy shard that was the retention and a day, and is now up to twice the retention, as it always was for a quiet one.
  No design with shared files has both: a margin of a day needs a base a day.
- **Readers read up to eight times as many indexes.** That is 60,000 requests, 32 at a time, for a restore of one group and for a node that takes over the writing of a shard. At 30 ms each it is a minute. It was not measured against S3.
- **A restore would have held eight times as much.** It keeps every listing, and one block of each increment. For a shard of the customer's that came to 7 GB, by estimate. So blocks of entries now end at 32 KB, and a shard of over 16,384 files is read in slices of its keys, each of which reads the indexes again.

## Can the margin of a day come back?

Not with bases that are copied from the store. With a base every *P* and a retention of *R*, a deleted entity stays for up to *R* + *P*, and the backup holds *R*/*P* + 1 bases. A day needs eight of them. Even *R*/2 needs three and the entries, so it misses the limit of three and gains only half a week. We left the rule as it is.

One design has both. Each day the backup's writer would move the *oldest* base forward to the horizon, by executing a day's entries on it, and then delete the old one. That holds one base and a week of entries, and one shard twice.
But it reads and writes the whole backup daily, it needs bases that are not part of the numbered chain, and it replaces a copy that a confirmed replica made with one that a single execution made. It was not built.

## zstd

Blocks have zstd at level 3 once the cluster is at version 14. By itself that takes over a quarter off a base of made-up text, as a test asserts. A block says by itself how it is compressed, because no seal covers the format's byte. That byte is 2 all the same, so that an older release says "from a newer release", and not "damaged".
