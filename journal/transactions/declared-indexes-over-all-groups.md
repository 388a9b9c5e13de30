# Declared indexes over all groups lie on the disk

**The problem.** The indexes for queries without an ancestor were in memory, within 256 MiB a node. Beyond that, each page read every mailbox: a sweep of the trash went from 50 ms to 3 s at four million messages (bug 6050).
A restart emptied them, and a write made the next query read its whole group again.

## The choice

An index that is declared without `ancestor: yes` has one sorted set of keys for each shard, beside the [due lists](expiry-and-the-due-lists.md). As before, an entry only names a group, which the query then searches. So snapshots, cursors, transactions and merging are unchanged.

| Option | Why not, or why |
|---|---|
| Put the entries of changed entities at each checkpoint, and never delete any | A sweep of the trash would step over all that it had deleted, and an erased user's values would stay |
| Read a changed group again, as the indexes in memory do | A delivery would cost a scan of the mailbox |
| Copy the rows of the group's ordinary index | They lack the root and the namespace, and a delete has no entity at hand to supply those |
| Give the group a second index whose rows have the whole key, and copy those keys | Chosen. Building, undoing, checking and dropping exist for a group's indexes, and the copy needs no knowledge. It costs two rows for each entity |
| One order for the whole node | A query would take one seek in place of one for each shard. But a shard that moves away could not be deleted as a range |

## What the keys cannot say

An answer must rest on confirmed states, also where a group has no result. The indexes in memory learned that while reading each group. Here a write makes its group *pending*, and a query searches every pending group itself.
The indexer ends that once the state is confirmed and the group's indexes are complete. The same set covers an install, a damaged group and an index that a large commit has dropped.

An install takes the old state's keys off the list by reading its rows. A damaged group's cannot be read, so [a search of the shard's keys](../bugs/bug-6770-an-index-keeps-the-keys-of-a-damaged-copy.md) follows its repair.

The set was first meant to be listed keys too. But each write would leave a tombstone, and every query would step over those of all active groups. It is in memory, and checkpoints save it, as they do the unfinished groups.

A query at a time must also search the groups that have changed since. Each partition remembers the last 16,384 versions that stopped being pending, and an earlier time falls back on the index of versions in memory.

## Measured

One run of an unoptimised build, on a machine with five times more work than cores, so the times say little. A single node had two million messages, and they took 269 MB in its tables.
A page of 500 keys took 236 ms, and 351 ms after a kill. All 22 searches followed the declared index, before the kill and after it. Twenty million messages have not been tried.

## What is not done

- A query whose order differs from every declaration, even only in its direction, still uses an index in memory.
- The keys are in the family `meta`, where a bad block costs the whole store. A family of their own would need a way to rebuild a shard's keys, which the sweep nearly is.

**The tests** are `storage/tests/store/global.rs` and `cluster/global_queries/declared.rs`.
