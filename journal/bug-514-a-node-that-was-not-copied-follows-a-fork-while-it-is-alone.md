# Bug 514: a node that was not copied follows a fork while it is alone

**How it shows.** Snapshots of some nodes have served as a cluster of their own. A member that is older than the snapshots, and was not among them, reaches none of their originals. A copy reaches it,
and is taken for the member. The node then serves the fork's data. It can pass the fork's history on to a live node that is alone too, but not to one that is connected to an original.

**The cause.** This is what remains of [bug 464](bug-464-a-node-that-joined-later-cannot-recognise-a-fork.md). Compare two histories. In one, the node is off while the others are moved to new machines, and their
old folders are deleted. In the other, the old folders are kept and go on serving, out of the node's reach. The node has the same disk and gets the same messages in both, and so have the copies.
In the first, it must rejoin its cluster. So it joins the fork in the second. The same goes for copies that have their originals' addresses and machine ids, which look like a reboot.

**What was tried.** The node now refuses the copies as long as it is connected to any of their originals. It could demand that its `founders` list the new addresses, as in bug 462. But most nodes have only `seeds`,
and each of those would then wait for an operator whenever it had missed the moves of three regions.

**The test.** `known_issue_514_a_node_that_was_not_copied_keeps_a_fork_out_while_it_is_alone`.
