# Bug 510: a disk of a fork was let in at its original's address

**How it showed.** A review of bug 464 found it by reading. Snapshots of all nodes serve apart, and the data folder of one is then put on its original's machine. The live nodes see a
reboot, and take its tables, which supersede all their replicas.

**The cause.** A fork was suspected only of a node that was in another place than its peers knew.

**The fix.** A folder that has been elsewhere and has come back counts as moved too, so [the rule of bug 464](bug-464-a-node-that-joined-later-cannot-recognise-a-fork.md) applies to it.
A node no longer notes a peer's place before that peer has admitted it. The refused disk would otherwise learn the live places one by one, and then have nothing left to give it away.

**The test.** `a_fork_gets_in_neither_through_a_node_of_its_own_nor_at_a_live_address`.

**The cost.** Nothing.
