# Bug 514: a node that was not copied follows a fork while it is alone

**How it showed.** Snapshots of some nodes have served as a cluster of their own. A member that is older than the snapshots, and was not among them, reaches none of their originals. A copy reaches it,
and is taken for the member. The node then serves the fork's data. It can pass the fork's history on to a live node that is alone too, but not to one that is connected to an original.

**The cause.** This is what remains of [bug 464](bug-464-a-node-that-joined-later-cannot-recognise-a-fork.md). Compare two histories. In one, the node is off while the others are moved to new machines, and their
old folders are deleted. In the other, the old folders are kept and go on serving, out of the node's reach. The node has the same disk and gets the same messages in both, and so have the copies.
It rejoined its cluster in the first, and so it joined the fork in the second.

**The fix.** The node need not rejoin before its operator has spoken. Copies cannot recover unless nodes of all five regions have come to new places. So a node that is connected to no majority refuses a peer that tells of
unknown moves in all five, unless it has dialed that peer at the member's known address or at one from its own `seeds` or `founders`. It reads those lists again while it searches.

**What remains.** The node still follows a fork that its own file names, or whose copies have their originals' addresses. Both are just what it sees after a real move, when nothing else is left that an operator could correct.
It also followed one while it was connected to uncopied members of two other regions and to none of the originals, which was [bug 576](bug-576-uncopied-nodes-of-three-regions-follow-a-fork.md).

**The tests.** `a_node_that_was_not_copied_keeps_a_fork_out_while_it_is_alone` and `a_node_that_has_missed_moves_in_every_region_returns_once_its_file_has_a_new_address`. What remains is
`known_issue_514_a_lone_node_keeps_out_a_fork_that_its_own_file_names`.

**The cost.** A node that has missed moves in all five regions, and reaches no member that has stayed, waits until its file has one of the new addresses. With one node in each region, no node can miss that many.

**Later.** Since [one rule for copies](../membership/a-copy-counts-as-a-lost-disk.md), copied folders serve only in an epoch of their own, which no original follows. What remains is images of whole volumes. That entry lists the present tests.

[A volume's name](../membership/a-volumes-name.md) has since narrowed that to volumes which have none.
