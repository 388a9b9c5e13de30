# Queries without an ancestor

*Indexes in memory that only name groups, and batches that compare instead of keeping a state.*

Nothing could list a project's users, and 679 of 1,809 tests from real clients needed such a query. It has to see every acknowledged write,
show one state of each group across its batches, and cost a kind that nobody queries nothing.

## Where the results come from

| Option | Why not, or why |
|---|---|
| Read every group, as `ScanGroups` does | 410 ms for 100,000 groups on three nodes. It remains for metadata, and for an index that does not fit |
| Index rows in RocksDB, written with each entity | Every apply, install, repair, undo and checkpoint would have to keep them, and a bad block among them belongs to no group. Not built |
| A copy of the kind in memory, as one large group for the engine | About 850 bytes an entity by our estimate, and a second state that needs confirming. Not built |
| **An index in memory that only names groups** | About 150 bytes an entry. A write adds its group's id to a set, and the next query reads that group again |

An entry is the sort values and a root, which is a lower bound on that group's positions. Each group that it leads to is searched from one view by the ordinary
engine, with the root taken out of the keys and cursors. So no rule of the query language is written twice, a stale entry costs only time, and a group's own indexes still serve.
The price is that one changed entity makes the next query read its whole kind in that group, and that a restart loses the index.

The search ends when the next entry lies beyond the last result. For `distinct_on` it jumps to the next value.

## Freshness

Each partition passes one barrier. We first meant to read each busy group as `ScanGroups` does, but under a mail load thousands are busy, and each such read costs a second round trip
and moves a lease. So a node waits only for the slots whose footprints have the kind, and reads a group through the protocol only if it is stale, or 400 ms late.
An absent result rests on a state too, so the index lists the states that it has read before they were confirmed.

A shard with a group that cannot be read is declined whole, and asked of its next replica. That needs no second way of reading one group. A node declines what it does not hold
before its barrier, so a stale map costs no round trip.

## One state of each group

| Option | Outcome |
|---|---|
| A digest of the results so far in the cursor | Quadratic, and it aborts the common loop that updates each result as it arrives. It remains for lost sessions |
| The called node remembers what it has shown | Cannot tell an entity that has moved behind the cursor from a new one |
| Later batches read a kept snapshot | Go and Python store such cursors, and a new query from one must be current (bug 415) |
| **Every batch reads the present, and compares the groups that have changed** | A write keeps its group's earlier view for each open session. The group is fine if its results are the same behind the cursor, or ahead of it |

A session never changes, so a batch can be asked for twice. At first the last batch dropped the session before it, and a repeated last request was aborted. That session now stays for 20 s.

## Figures

Single runs of `scripts/time_global_queries.py`: three regions of three nodes, all on three cores of a busy machine, with a million entities in 100,000 groups. The round trip to a majority is 30 ms.

| | ms |
|---|---|
| The first query of a shape, which builds its index | 900 to 1,100 |
| 20 results with an equality, a range and an order: p50 / p99 | 38 / 40, and 38 / 45 and 39 / 47 in two other runs |
| The same while 64 shards move: p50 / p99 | 80 / 985 at first, and now 80 / 160 |
| 1,000 results by key; by a property | 59; 79 |
| Ten distinct values | 38 |
| A count of the million; `__kind__`; `__property__` | 350; 410; 550 |

A region has no replica of a shard for about a lease while that moves, so the nearest majority for that shard is 65 ms away, and no query of all shards can be quicker.
Building the whole index for one borrowed shard took a second, so an index now reads only the shards that it is asked for.

## Explain, and a project's indexes

Explain counts in the searcher, and the node that was called adds the duration, since a read is evaluated twice and must come out the same. The admin API's operations are done at once,
because no query waits for an index. One that is declared without an ancestor is only listed.
Explain's first test showed that each group was scanned once more after it had filled its node's part.
