# Bug 517: a node whose `founders` name a fork joins it

**How it shows.** An independent review of bug 462 gave a live node the `founders` of a cluster of snapshots, while the node's peers and its own copy were off. It joined the snapshots and served their data.
Its peers then admitted it again. The fork's tables superseded their replicas, and the node never became ready.

**The cause.** Since the fix of bug 462, a node believes the moves that its `founders` list. And its peers refused a misled node only if it told of moves in five regions, whereas this one tells of four.

**What is fixed.** A node that has not moved is refused if it tells of unknown moves in the four other regions, and its listener is connected to one of those members at its old place.

**What remains.** The node itself follows the fork, and a peer that is alone cannot refuse it. Both see just what they see in bug 462 once the operator has corrected the file. The alternative is to undo that fix.
A node that had only been away would then stay out until it was emptied, although its operator had made no mistake. We kept the fix, because this bug needs an operator to write a fork's addresses into a live node's file.

**The tests.** `a_node_whose_founders_named_a_fork_is_no_bridge_to_its_running_peers`. What remains is `known_issue_517_a_node_keeps_out_a_fork_that_its_founders_name`.

**The cost.** None is known.
