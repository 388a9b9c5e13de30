# Bug 3505: a waiting snapshot read does not try its own copy again

**Who found it.** An independent record of clients under faults, at `729cc945`.

**How it showed.** Nine snapshot reads of one group began 1.2 to 1.8 s after a split, and failed after 4.5 s. Reads that began later were answered at once, at the same node.

**The cause,** by reading. A read whose replica is behind what its node has shown waits for a barrier. Just after a split that never passes, although the replica still catches up from the peers that it has.

**The fix.** Such a read also tries the replica's own copy again, every 0.75 s.

**The test** is `a_waiting_snapshot_read_is_answered_once_its_own_copy_has_caught_up`, with a stand-in for the replicas. The run that showed the bug has not been reproduced, so it may have had another cause.

**The cost.** A read that waits so long is evaluated up to five more times.
