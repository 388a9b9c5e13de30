# What has changed since a version

*Queries of `__version__` and `__deleted__` let a device synchronise without a counter that conflicts.*

**The problem.** A device that synchronises a mailbox had two bad ways: to read all of it, or to have every write raise one counter, which makes all writes conflict. It also had to keep tombstones of its own.
The store has such a counter already: a group's version rises with every commit, and each entity has that of its last write. Google's Python client shows neither, and no client may need a change.

## `__version__`

It is one more indexed value, which `each_value` adds for the matcher, index rows, projections and the check at a commit. So filters, orders, cursors, automatic indexes and conflicts needed no code of their own.
A group that never asks has no index, and pays one comparison of a name's length for each column.

An index of versions that every group always keeps was rejected: it is a put and a deletion more for each written entity, in all groups. The record of recent changes has keys, but forgets after five minutes.

Two old meanings had to stay. In a transaction of format 4, a query of `__version__` found nothing, and is replayed so. And an index that format 11 built on that name is empty, so no plan uses it until it is built again.

## Deletions

| Option | Cost for each deletion | Why not |
|---|---|---|
| Show the 8-byte hashes that the record of deletions has | Nothing | Each client would have to compute our hash of our encoding of each key |
| A tombstone row for each key | A row, its deletion later, and a trimming job | Unbounded until trimmed, and every write of the key must look for it |
| The entity's encoded key in the record's pages | About 50 bytes | It repeats the project and the root |
| **The path below the root in those pages** | 12 to 22 bytes for mail's keys, and no row more | Chosen |

The record is a ring of 2,048 deletions, so a group's grows from 35 KB to about 60 to 80. A path of over 1 KiB is left out, which bounds it at 2 MB, and a client that needs that deletion is told to begin again.
The keys of deleted entities now outlive them, which the changelog says.

`__deleted__` and `__entity_group__` are rows that are made for one read, and the ordinary search runs over them. A query reads only the pages after its version, and none if the head shows no deletion since.

**A wrong guess:** that a device could keep the highest version that it has seen. After 2,048 deletions and no write, even a fresh copy's highest version is too far behind, and the device would begin again for ever.
It needs the group's own version, so `__entity_group__` is there, under the name that App Engine gave it.

A read-write transaction that queries either kind notes "any change under the ancestor". Noting the query itself would have been wrong: no changed entity is of those kinds, so it would never conflict.
