# Bug 597: `demo add-node` returns before its node serves

**How it showed.** On a very busy machine, `quorate demo add-node` said that its node was up, and the first commit there got "not ready: it is starting".

**The cause.** The command waited only until the node listened. A node listens before it opens its store, and keeps its first clients waiting for no more than 3.5 s.

**The fix.** The command waits until the node is ready. If that takes more than 30 s, it says that the node has been added, and why it is not ready.

**The test** is `cluster_json_follows_the_nodes`, which now also asks the new node whether it is ready.

**The cost.** The command takes 30 s if a fault keeps the node from joining.
