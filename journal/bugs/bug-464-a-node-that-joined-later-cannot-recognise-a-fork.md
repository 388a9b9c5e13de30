# Bug 464: a node that joined later could not recognise a fork

**How it showed.** Snapshots of all nodes had served apart, and the live cluster had since got another node. While a live member was down, its copy reached that node, which took it for the member.
The copy's tables are newer than all the live ones, so its history would then replace the live one, as in bug 270. The same went for a member that had not been copied, and the other way
round for a node that had joined the fork.

**The cause.** A fork was recognised only when each of two nodes knew the other from another place. If one of them had never met the other, it looked like an ordinary move.

**The fix.** A fork needs nodes of a majority of the regions to have come to new places without their counters. So every handshake now names the latest moves that its sender knows of, three for
each region, and both ends judge them (`transport/company.rs`). A peer that is new or has moved, and tells of unknown moves in three regions, is refused if one of these holds:

- Its map does not have this node. It has then missed a change of the map, and has still served somewhere else.
- It knows this node from a place that this folder has not come from.
- It tells of four regions, and this node is connected to one of those members at its old place.

A peer that has not moved may have been misled, and is refused if it tells of all four other regions and the last condition holds.

That takes knowing where the members are. A node now notes where a caller is that it has never dialed, and fills the gaps from its neighbours' gossip. It also saves a new place
at once. It used to do so four times a second, and the first version of the test showed that a node which was killed sooner had nothing to recognise a fork by.

What remains is [bug 514](bug-514-a-node-that-was-not-copied-follows-a-fork-while-it-is-alone.md).

**The tests.** `a_node_that_joined_after_the_snapshots_keeps_their_cluster_out`, `a_node_that_was_not_copied_keeps_a_fork_out` and
`a_fork_gets_in_neither_through_a_node_of_its_own_nor_at_a_live_address`. Each ends by reading the live history at every node, and comparing all replicas.

**The cost.** Up to 2 KiB in a handshake, once nodes have moved, and some 300 bytes in each answer of the gossip.
