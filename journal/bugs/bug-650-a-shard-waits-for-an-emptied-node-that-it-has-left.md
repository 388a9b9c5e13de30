# Bug 650: a shard waits for an emptied node that it has left

**How it showed.** The simulator's seed 71068984 failed at `1496fd8`. A replica is moving to another node, which loses its disk just after the old node has given way. The move is
sent back to the old node. A second region has lost a disk, and a third is rebooted. None of the three recovered, although all nodes ran, so the shard had no majority. No write was lost.

**The cause.** The recovering replicas follow the move back to its votes, and so need a word from the abandoned target (`count_predecessors`). That node was empty, and the map gave it
nothing, so it had no replica that would answer their claims. The fix of [bug 324](bug-324-a-lost-target-of-a-move-stops-its-shard.md) did not apply, because no table named it any more.

**The fix.** A recovering replica's claim lists the predecessors that it may need. A node that finds itself there, and has nothing of the shard, makes an empty replica, as in bug 324.
That replica sees that it is superseded, and says that it has no votes. The rules of recovery have not changed: they count such a region as a lost disk, and refuse to go on with three of those.

**The tests.** The script `recovery/an_emptied_predecessor_counts_as_a_lost_disk`, and the seed, in `crates/sim/tests/seeds.rs`.
In the script `a_late_target_waits_for_no_deleted_copy` the old node is now silent, since its answer would let the recovery end even without `NameAnUnseenPredecessor`.
An independent review also ran the case twice with real processes. In the run that it timed, the shard waited until the emptied node was started, and all nodes were ready 2.5 s later.

**The cost.** Claims have a new field, so the protocol between nodes has changed.
