# Bug 270: a copy of the cluster overwrote the live one

**How it showed.** Snapshots of all nodes had served apart. When the networks were joined, one of them got in through a live node whose disk had been
replaced, and its history replaced the live one.

**The cause.** A fork was recognised by the times at which folders had come to their places. An empty folder got a new time, and so did a live node
that moved. Either looked like a move back from the copy's place.

**The fix.** A folder remembers its last eight places, and an empty one continues from what the cluster knew of its node. Two nodes that each know the
other from another place are a fork, unless those places lie on one path for both.

**The test.** `a_cluster_of_snapshots_stays_apart_from_live_nodes_that_were_wiped_or_have_moved`.

**The cost.** Some bytes in the handshake. Bug 464 is about two nodes that have never called each other.
