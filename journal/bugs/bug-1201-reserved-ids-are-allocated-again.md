# Bugs 1201 and 1350: reserved ids are allocated again

## How it showed

`ReserveIds` recorded nothing, and the counter of ids began at a hash of the `id` in the nodes' files. A cluster that was created again from those files handed out the same ids.
Ten messages were copied over and their ids reserved, and the next ten deliveries overwrote all ten.

## The fix

**`AllocateIds` makes a current read of the reservations for the ids that it is about to give.** Workers still take blocks of 2^20 ids from the counter, but a block now only proposes ids.
So a reservation holds at once, whoever has the block, and no clock or message to the holder is needed.

Reservations are entities in 16 hidden groups, chosen by the block, with one entity for each 64 consecutive ids. A call makes at most 16 commits side by side, and none if its ids lie outside
2^51 to 2^52, as Datastore's own do. The work is charged to the caller's project. Under a name of its own it would count as a second project, and bring the shares for neighbours down on an import.

A new counter begins at the random name of the cluster's creation. A counter that `c64d4c4` has begun keeps its origin, or it could come to its own early blocks again. It is known by a second count that only
the new code raises. Two creations share a block only by chance: about as many in 2^31 as they have taken together.

The ids of incomplete keys in commits, at nodes and gateways alike, are 52 bits of a hash of the commit's random id, from 2^52 up, and are only ever inserted. They never replace an entity.
One can equal a key that is reserved and not yet written, with a chance of 2^-52 for each such sibling. A check would cost every such commit a read, could make two copies of a commit differ,
and would leave the equal chance that the id was drawn just before its reservation.

## What lost

| Option | Why not |
|---|---|
| Refusing counted ids | Nobody could import a Quorate export |
| Skipping the blocks of reserved ids | It misses blocks that workers hold. And 20,000 scattered ids a second would spoil most of the 2^31 blocks within days |
| Leases on blocks, which `ReserveIds` waits out | It saves the read, but a clock that stands still would lose mail |
| A record in each key's own group | Reserving root keys takes a commit for each, and allocating them a read of each. Deleted accounts would keep the records |

## The cost

`AllocateIds` needs a majority or a lease. A region's first few calls for a ledger take a round trip, until it is a lease region of that ledger. Reservations are never deleted.

In single runs of the demo, with all six nodes on three shared cores, a call for one id took 0.3 ms before and after. Random counted ids were reserved at 12,000 to 15,500 a second, which filled those cores:
160 µs for each over all nodes, five times what writing a small entity took. The profile is flat, and mostly the store's random reads and writes. Passing a run of 300,000 reserved ids took 0.18 s.
A demo that `c64d4c4` had created went on with the very next block.
The ledgers suit billions of counted ids, but not the 120 billion of the whole main job.

## The tests

`reserved_ids_are_passed_over_also_in_a_block_that_a_node_holds` and `a_second_creation_from_the_same_files_works_and_never_mixes_with_the_first`.
