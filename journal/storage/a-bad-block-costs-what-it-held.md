# A bad block costs what it held

*Getting a bad block out of RocksDB without bringing back deleted rows, and the scrubber.*

*2027-01-01*

## The problem, and how we knew

Any bad checksum made a node set its whole store aside. The outside audit flipped one bit at each of three nodes, in different
entities. All five regions went on serving until `quorate verify` read those bits, and then three nodes gave up everything at once,
although every entity still had four good copies. Nothing read cold data, so bad bits could pile up unseen until a recovery met them.

Our own checks had missed it because they had the same assumption as the code: a disk with one bad bit counted as lost, and the
check never loses more than two. At 420 TB that assumption is not realistic.

## Getting the block out of RocksDB

Repairing a group was the easy part, since replicas that differ are repaired already. The hard part is that the bad block stays in
its file. We tried RocksDB 11.8 by itself first (`crates/bad-blocks/tests/rocksdb.rs` keeps both experiments):

- We deleted all keys of a bad table with a range deletion, and compacted. The compaction still read the block, and failed. After that
  the database refused every write.
- `DeleteFilesInRange` leaves level 0 alone, which is where a small store has most of its tables. In other levels it works, and a key
  that the table had deleted came back from the level below.

| Option | Why, or why not |
|---|---|
| Copy the readable groups into a new store or column family | It needs only the public interface. But it rewrites terabytes for one block, and needs room for both copies |
| Copy the groups of the table's key range elsewhere, and delete the files of that range | The range of a table in level 0 is the whole store, and compaction would be stuck until the copy was done |
| Give up all groups in that range, and fetch them | The same range, and five such blocks would destroy every copy of everything |
| Overwrite the block with a valid empty one | It is exact, but needs our own parser and writer of RocksDB's format, does nothing for an index, and relies on the disk remapping a sector |
| Keep parity beside each file | It would also cover promises. But every compaction pays for it, and larger damage needs one of the others anyway |
| `paranoid_checks = false` | Writes go on, but the compaction fails for ever, and failed flushes are ignored too |
| Wrap the iterator that a compaction reads a table with | One block costs the rewriting of one table, in any level, with no knowledge of the format. It needs 300 lines of C++ against RocksDB's internal headers. **Chosen** |

Only the last was built; the others were rejected by reasoning and by reading RocksDB's source. The price of the choice is that a new version of RocksDB
may need changes to that C++. The compiler or the crate's tests will say so. RocksDB's check that a compaction has read as many entries as its tables claim is now off.

When the wrapped iterator fails, it reads the table backwards from its end until it fails again. The two last good keys bound the gap. Our first
plan was a binary search of the key space, which would have read the bad sector up to 128 times. Reading backwards also serves as the second
attempt, so an error that passes loses nothing. Two bad places in one table count as one long gap.

We flipped a bit at 62 places of a table of 32 KB, most of them near its end, with a whole and with a split index. The scrubber's check noticed each, and
no key outside the reported gap ever changed:

| The bit cost | Whole index | Split index |
|---|---|---|
| Nothing, because it was in a filter | 8 | 9 |
| One block, or a small part of the index | 32 | 29 |
| A larger part of the index | 7 | 9 |
| The database, which could not open the table | 15 | 15 |

The last row is the final 1.4 KB of the table: its properties and its footer. Opening such a table as an empty one would lose its range deletions too,
and bring back groups of deleted shards, so that still counts as a lost disk. It is one sector in 16,000 of a full table.

Blob files need none of this, since a blob hides nothing. Only garbage collection reads a blob that no client wants. Its error names neither the file nor
the key, so collection is turned off until the scrubber has found the file, and the references have been compacted away.

## What must not come back

Skipping a block uncovers older versions and deleted rows. These are the ways in which they could have been seen:

- **A group that the block held, but that reads did not fail for.** A cached copy of the block hides the damage. So every group between the two
  bounds is marked, without asking whether it is in the block.
- **A restart** would replay entries on the uncovered rows. So the marks are in a checkpoint before anything is skipped.
- **An old snapshot,** of a transaction or an export, predates the mark. Each read therefore checks afterwards whether a gap has been written off since its snapshot.
- **A group's own record** can be what is lost, and an older one has an older head. Our first design kept the marks in a list beside the records, and would have
  let a head fall. A mark now writes a new record, with the head from the family that holds the promises.
- **The staged pages of a transfer** may have been in the block. Marking spoils them, and the state that they complete is marked again.

A failing test with real nodes and an unreadable sector made us look at one more trap. The store used to tell a bad sector from a passing error by reading the whole file again
after 200 ms. By then the table can have been replaced, and the error would have been taken for a failed disk. A failed read of rows now only refuses that
read, and the second attempt is made by whoever is about to mark the group.

## The protocol

A damaged replica cannot execute entries. If it stopped applying, it would hold back cursors, and stop voting once 1,024 slots had piled up. So it moves its head past
entries without executing them. Everything else is the repair of an outvoted replica. The simulator found three things:

- A replica that has nothing of a group was only ever sent a state. If all states were damaged it waited for ever, although their logs had every entry (among the 20 of the
  first 3,223 seeds that failed; none of 6,000 did after the change).
- At first the protocol saved its own record that a group was damaged. A crash between the install and the deletion of that record left a sound copy that
  nobody would trust (seed 82756). Now only the store remembers damage, and the write that installs a state clears it.
- If a damaged replica alone has applied a slot, its log has lost the entry, and the others are recovering, they wait for it. We considered letting them take
  the head without the rows, but that turns one damaged copy into five, while their votes still have the entry. Letting a recovery from all four peers ignore
  a damaged head looks safe, but was not built. Instead the log does not expire while it may be needed for this, and an operator can end the wait.

## The scrubber

A cursor through the files does not survive compaction well, and a pass that skips newer files can take two periods to reach one. So each file gets a fixed moment in the
week from a hash of its number, and a restart needs to remember only one time. It reads files and not rows, because reading rows never touches a filter, a footer,
or a block that a range deletion covers, and compaction or the next start does.

## Results

All of this was measured on two cores of a busy machine, in single runs, and all damage was emulated.

| | |
|---|---|
| The scrubber's CPU, in a store of 540 MB | 2.7 s for each GB read, which would be 2% of a core for 4 TB a week. With the default period it did not wake in 15 s |
| One bit flipped in a table of 42 MB | 2 of 2,000 groups were marked, and the table was replaced 1.1 s after the scrubber had found it |
| 42 bits flipped in the records, rows and blobs of three running regions, under `bench mail` at 100 writes a second | No wrong answer, no failed call, no store set aside. 133 copies were repaired, and `verify` then found all 2,000 groups the same |
| The same with 66 bits, which went on flipping during the benchmark's audit | No wrong answer and no failed call under load, and 239 copies repaired. But one of the audit's read-only transactions met a bad block and got `ABORTED`, which the audit does not retry, so it did not finish |
| The index of the table with all records, in three regions, found at a restart | All 2,000 groups were damaged in each. All were repaired 17 s later |

We also broke five safeguards, one at a time: the marks before a skip, the check of old snapshots, the spoiling of staged pages, the deletion of a damaged group's rows, and the
checkpoint that does not wait for compaction. A test failed or hung without each. The second showed a deleted message that had come back.

## Details of the design, as of 2027-01-08

A repair holds the group's new entries back, so that the arriving state is not older than the head. After 1,024 slots or 32 MiB the replica has no room
to vote. If the leader needs that vote for four to ten seconds, the repair is put off until the group is calm or another replica is back (`group/give_way.rs`),
unless only one copy is sound, since no write could then be confirmed.

No gap lies before a row's checksum. Once an apply has made its checksums, it checks its entities against what went into the digest, and works its index rows out again. Whatever else is made
from rows, such as a page or a step of an index build, is made twice and compared. Requests, read sets, replies and outcomes have checksums while they wait.
