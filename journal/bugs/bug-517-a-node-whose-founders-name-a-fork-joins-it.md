# Bug 517: a node whose `founders` name a fork joins it

**How it showed.** An independent review of bug 462 gave a live node the `founders` of a cluster of snapshots, while the node's peers and its own copy were off. It joined the snapshots and served their data.
Its peers then admitted it again. The fork's tables superseded their replicas, and the node never became ready.

**The cause.** One part of the fix of [bug 462](bug-462-a-node-that-returns-after-its-clone-is-taken-for-a-fork.md) made a node believe the moves that its `founders` list. And its peers refused a misled node only if it told of moves in five regions, whereas this one told of four.

**The fix.** That part is undone. The node sees the same in both bugs, so no rule can admit it in one and refuse it in the other, and staying out is the lesser harm.
A node that has not moved is also refused if it tells of unknown moves in the four other regions, and its listener is connected to one of those members at its old place.
A node that was never copied still follows a fork that its file names, which is [bug 514](bug-514-a-node-that-was-not-copied-follows-a-fork-while-it-is-alone.md).

**The tests.** `a_node_keeps_out_a_fork_that_its_founders_name`, and `a_node_that_has_followed_a_fork_is_no_bridge_to_a_cluster_that_runs` for the peers.

**The cost.** Bug 462 is wider again. Correcting the file no longer brings such a node back, so its folder must be emptied and refilled, and rebooted peers may wait for that.
The same goes for a disk that is rolled back past a move of its own while its peers have moved, which is known issue 610.

`quorate-check` can draw bug 462, and relied on the rule. A run that draws it now fails, as it should. Sixteen runs with random clones and moves, of 30 minutes together, passed and never drew the case.
In twelve storms that were aimed at it, emptying the folder brought back all 14 nodes that had been refused.
