# Bug 175: a lost group keeps its shard from recovering

**How it showed.** With one group damaged in all five regions, no empty disk could recover that shard. Each disk that was replaced cost all its other groups a copy.

**What caused it.** A recovery waited until it had applied every slot that a peer had applied, because the head stands in for the votes that the replica may have lost.

**How it was fixed.** A replica that has asked every peer five times, and has been told that the slots are decided, records that in its acceptor state with the log's digest, and finishes
its recovery. The record stands in for its votes as a head does. The replica refuses the group and goes on looking for it. We did not install a damaged copy instead, because that
would destroy an older sound one, which the return of a region can make useful again. A move does not leave a group behind while the old node may have a better copy,
and it compares its first copy with three peers before it fences, since one peer may not know what is missing.

**Which test shows it.** The scripts `damage/a_lost_group_holds_up_no_recovery`, `a_lost_group_holds_up_no_move`, `a_move_looks_beyond_a_peer_that_is_behind` and `a_move_keeps_the_last_readable_copy`. The random runs require every shard to recover,
whatever groups are lost.

**What a review found.** At a node that had recovered without the group, an `EVENTUAL` read said for good that its entities did not exist. Such a read is now sent to
another region, and fails if none can serve it (`a_lost_group_does_not_look_empty_at_a_node_that_has_recovered_without_it`). A restart used to forget that for a while
([530](bug-530-a-restart-forgets-what-a-replica-lacks.md)). A replica that has an older state goes on showing that, since it is a committed prefix and may be all that is left.

It also found that a move which had fenced before the other copies were damaged ended without the group, and that the old node then deleted the last readable copy. That node now keeps
the shard while its successor lacks any group (`a_copy_is_kept_while_its_successor_lacks_a_group`, and the script `damage/the_old_node_keeps_what_a_move_has_left_behind`). The group is refused
until the replica is moved back, and with a group that is lost for good, a move frees no space on the old node, which also goes on reporting the groups that it had stopped.

**What the fix cost.** One byte in each stored acceptor state, and 40 in each group in memory. A lost group delays a recovery by about four seconds, stays in memory, and costs a small fetch every
600 ms and a rare Prepare. A replica may now be in good standing without a group whose only sound copy is in a region that is away. It fetches the group when that region returns.
A move in a shard with damage lists seven inventories in place of four, though none of the new ones while the replica is out of use.
