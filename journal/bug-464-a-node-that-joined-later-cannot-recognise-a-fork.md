# Bug 464: a node that joined later cannot recognise a fork

**How it shows.** Snapshots of all nodes have served apart, and the live cluster has since got another node. While a live member is down, its copy reaches that node, which takes it for the member.
The test goes no further. By reading, the copy's history can then get into the shards that the two share, as in bug 270.

**The cause.** This is what remains of bug 270. A fork is recognised when each of two nodes knows the other from another place. The copy has never met the new node, which therefore sees an ordinary move.

**What was tried.** Nothing yet. The two could compare what they know of the other members' places.

**The test.** `known_issue_464_a_node_that_joined_after_the_snapshots_keeps_their_cluster_out`.
