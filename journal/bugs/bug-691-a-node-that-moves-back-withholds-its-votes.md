# Bug 691: a node that moves back withholds its votes

**How it showed.** The simulator's seed 73204937 failed with "no recovery". A node was recovering from a reboot while its replica was rebuilt on another, and the map then sent the replica back. Two other regions had been rebooted.
None of the three recovered, although all nodes ran and no disk was lost. No write was lost.

**The cause.** A node that hears that it has been displaced steps down at its replica's next poll, and only then offers its votes as a predecessor. Here the mandate to take the replica back came in the 10 ms before that poll,
so it never stepped down. The two rebooted replicas waited for its votes, and it waited for three peers in good standing.

**The fix.** A displaced disk steps down even if it has a mandate to move back in. The mandate is given again at the node's next look at the map. That is what already happened whenever the poll came first, so recovery has no new state.

**The tests.** The script `recovery/a_displaced_disk_steps_down_before_it_moves_back`, and the seed, in `crates/sim/tests/seeds.rs`.

**The cost.** In that race the move back begins one look at the map later.
