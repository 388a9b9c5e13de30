# Bug 3124: a gateway's wide commits escape their share

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Through a gateway, a commit of many groups outside a transaction is not held to its project's share. At a node it is.

**The cause.** By reasoning, a gateway sends each group's part as a commit of its own, so no node sees a wide one.

**The fix.** Before each 500 groups of a commit of over 16, the gateway sends one node a commit of nothing that pays for them, and waits until that has. Paying with each part lost: a deadline would then leave more commits half done, and each node would grant a whole share.

**Since then** [fair queues have replaced the shares](../speed/fair-queues-in-place-of-shares.md), and this payment has gone with them. The test is now `a_gateways_wide_commits_and_a_quiet_neighbour_are_both_served_without_a_share`.

**The cost.** A wide commit takes one more round trip to the nearest node. Beside another project, a gateway's wide commits get 125 groups a second after their burst, as a direct caller's do. Nodes of `729cc945` charge nothing.
