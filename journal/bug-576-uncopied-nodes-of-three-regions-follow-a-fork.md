# Bug 576: uncopied nodes of three regions follow a fork

**How it showed.** This is a remainder of [bug 514](bug-514-a-node-that-was-not-copied-follows-a-fork-while-it-is-alone.md), which an independent review ran. Snapshots of five nodes have served as a cluster of their own. Three older members, in three regions,
were not copied. They are connected to each other and to none of the originals. A copy calls one of them, and is taken for the member.

**The cause.** A node demands backing for news of moves in all five regions only while it is connected to no majority of the regions. These three make one, although none of them knows more than the others.

**What was tried.** We demanded that backing always. The copy was then refused, but so was an honest node. Five spares, one in each region, moved one after another, and dialed each other in between. The nodes with the shards
never dial a spare, so to them the last spare told of unknown moves in all five regions. It never became ready, where without the change it does. Ordinary moves must not lock a node out, so the change was dropped.
A fix would need nodes to keep up with the places of members that they never dial. That was not tried, and the bug is open.

**The test** is `known_issue_576_uncopied_nodes_of_three_regions_keep_a_fork_out`, which is expected to fail.
