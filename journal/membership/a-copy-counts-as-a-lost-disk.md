# A copy counts as a lost disk

*One rule for bugs 262, 462, 463, 514, 610, 856 and 1016.*

**The problem.** A node without its freshness counter took its folder for the true disk after a power cut, unless something proved otherwise. So copies served, and scripts against `c64d4c4` lost a write (262) and got wrong answers (463, 514).
Copies were kept from their originals by guesses about places, which also shut honest nodes out (462, 610). Maps were kept from lost disks by a clock (1016, 856).

## The rule

**A disk counts as lost unless it is proved to be the one that last served.** A majority of lost disks already stops a shard, and `quorate cluster salvage` already goes on from there with all that the disks hold.

1. *The folder* (`node/membership/origin.rs`). The store records the inode and time of birth of the data folder and of its own folder. If either differs, the replicas count as lost, unless `prepare-move` has marked the folder or the counter is fresh.
   The machine and the path are left out, so a volume may move. The inner folder is there because the outer may be a mount point. A store of format 11 has no record, and is trusted where it is first opened.
2. *The peers* (`protocol/replica/rollback.rs`). A pong names only synced batches, so a disk that ends before a peer's cursor has been rolled back. The end is saved at the first start, in the replica's own unused cursor, since a waiting replica writes batches too.
   The simulator now fails whenever a disk that was never exchanged calls itself lost.
3. *Epochs* (`cluster/epoch.rs`). A salvage of the map's shard begins an epoch of its own name, and maps are ordered by epoch first. If only copies have data, the salvage first begins an epoch *apart*, which no folder that has served follows.
   Nodes refuse each other in the handshake unless one can follow the other. A restored backup can begin such an epoch too.

| Option | Why not |
|---|---|
| Follow any epoch that descends from one's own | The copies' epoch descends from the live cluster's, so the live nodes would follow it |
| Begin every epoch when the order is given | A salvage that fails gives nothing up, and two orders at once would split the cluster. The epoch apart does begin then, since no copy may serve before it, and its name is the sum of the copies' random numbers |
| Take a new epoch's map from any peer | It may undo a retirement, so a retired node would offer one. Such a map is taken only from a current read |
| Let a copy that comes late join the copies | A live node's restored backup would join them too, if its file named them |
| A copy does not start at all | One node's backup, or a dead machine's files, recover from the peers today |
| A command of its own for copies | It would do just what a salvage does, and could not know either whether the originals have gone on |
| Make the machine's id part of the folder's identity | A cluster whose pods all restart would wait for an operator |
| Add the volume's serial number | Not every cloud has one that is stable, and it could not be tested. It would narrow all that remains |

## What cannot be fixed

An image of a volume has the inodes of the original. Compare a volume that is attached to another machine with an image of it that is started there: the node has the same disk, files and messages. The first must serve, so the second does.
In the same way, a rollback of volumes that no survivor has seen past leaves every disk as a power cut at the time of the snapshots would have. Copies that were made under `c64d4c4`, or of a folder that is marked for a move, are like images.

**A wrong guess.** We meant to delete all that goes by places. But snapshots of volumes are the usual copies, and with the old tests run on images, four of them then let a fork in. Keeping one list of places in place of two erased the evidence, and let a fork in too.
So one function remains, `Company::is_of_images`. It now knows which disks are the same, so a stand-in or an old backup no longer looks like a fork.
Gone are the comparison of two nodes' paths, the witnesses of moves, the case of a node that is alone or has joined later, and the versions given up with their clock. The code as a whole is not shorter.
A node that joined after images were made, is alone, and whose own file names them was refused before. It now falls under known issue 514, as older members do.

## Tests that were changed

`Machine::image` forges the record of a copy's origin, in place of a loop device. All of these are in `copies.rs`, but the last.

| Test | Change |
|---|---|
| `a_cluster_of_snapshots_stays_apart_…`, `a_node_that_joined_after_the_snapshots_…`, `a_fork_gets_in_neither_…`, both `a_node_that_was_not_copied_…`, `uncopied_nodes_of_three_regions_…`, both `a_node_keeps_out_a_fork_…` | Each runs twice with the same assertions: on images, and on copies after a salvage. The snapshots are taken while all nodes are stopped, since others are proved old |
| `a_node_keeps_out_a_fork_whose_disks_have_visited_…` | Besides, the live disks are shelved by renaming, not copying |
| `the_old_machines_of_three_nodes_…`, `old_machines_that_were_refused_once_…`, `known_issue_463_…` | They move images. `three_copies_serve_nothing_…` in `origins.rs` covers copies |
| `known_issue_514_…` | It passes on copies, and is expected to fail on images. It accepts a refusal, and restarts the lone node |
| `known_issue_262_…`, `with_durable_counters_a_rollback_…` | They roll back in place, so that no check of the folder passes them. A new test has survivors that have seen more |
| `known_issue_462_…`, `_610_…`, `_856_…`, `_1016_…` | They pass. The last also tries a map of an unrelated epoch |
| The three `…_returns_with_an_empty_folder` | Deleted. They required the refusals of 462, 610 and 856 |
| Both `a_map_that_was_given_up_is_not_written_…` | No record now keeps a node from writing back, so they assert the map that results, and not a refusal. Four nodes have the bad map in place of one |
| `a_node_takes_newer_maps_after_a_salvage_that_did_not_end` | No version is skipped without a salvage, so it asserts the new members and an order |
| `snapshots_that_formed_a_cluster_during_a_partition_…` in `identity.rs` | It uses images of a stopped cluster. It found [bug 1600](../bugs/bug-1600-an-old-greeting-lets-an-image-in.md) |
