# A transaction is checked by asking its questions again

*The first check of conflicts and phantoms, which ran each query again.*

*This design let replicas disagree, and [has been replaced](verdicts-from-the-log-alone.md).*

## The problem

Only a real overlap may abort a transaction, and phantoms and write skew must not get through. Five
replicas check it, each with whatever indexes it happens to have, and they must agree.

## Options (by reasoning; only the last was built)

1. **Keep a history of writes**, and test each against the ranges that were read. It needs old and new
   values for 270 s, which in a hot group is over a million writes, and costs more the older the read is.
2. **Run the query again, and compare a hash** of its results. No history. A collision is a lost update.
3. **Run it again, and compare two numbers**: how many results there are, and their newest version.

The third is exact. Versions rise within a group, so whatever was written after the read is newer than
all of its results. If no result is newer now, each was one before; if there are as many, none has left.
It needs no order, so any plan gives the same verdict, and it can stop at the first newer result.
A key is checked by its version. If the group has not been written since the read, nothing is checked.

## What needed care

- A query that stopped at its limit is recorded with an end cursor there, so an old message that
  changes does not abort a listing of the newest.
- `distinct` breaks the argument: delete the first of its value, and an *older* entity comes forward, with
  the count unchanged. So the check counts the results that were not distinct too.
- An entity that was created and deleted again since the read does not abort it. That is correct: the
  transaction would have read the same at its place in the log.

## What it costs

A booking (read the root, query an hour, insert an event), checked and applied on RocksDB in a calendar that
grows to 51,200 events: 30.7 µs of CPU alone in its slot, 14.6 with 16 to a slot, 18.2 with 256
(`big_group`, one run, without compaction). That is over 50,000 a second on a core.

A write to an entity in the range aborts a keys-only query or a count even if the answer is the same.
And a transaction that counts a million entities makes five replicas count them again, while the group's
other writes wait. It cannot be refused there, because how long it takes depends on the replica's indexes.

## Work that a small commit can cause

Whatever a transaction costs, it costs every replica, and again after a restart. Reading `apply` with that
in mind found three ways for a 10 MiB request to cost gigabytes, none of them seen in a run. Deletes kept the
old entities in memory until the end: large ones are now read again if an index needs them. Masks and transforms
rewrite whole entities: a commit may now rewrite 64 MiB, and is refused beyond that, alike on every replica. Arrays
multiply in an index: a group now gives up an index in which one entity would take over 32 times its size.
