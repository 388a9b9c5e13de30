# Bug 710: a displaced node makes a revocation final

**How it showed.** An independent review suspected it by reading, beside [bug 571](bug-571-a-displaced-node-confirms-an-old-list-of-tokens.md). A test of the counting confirmed it. It was not reproduced with real nodes.

**The cause.** A copy has stood in for a node, and the original has not heard of it, so its replicas are still in good standing by its own account. A comparison of lists discounted such an original, but the spread of
a revocation did not. The original and two other nodes could thus make a revocation final, while the copy and the remaining two went on confirming lists without it.
The comparison that precedes a revocation is no guard, since it asks about one shard only. A new token was counted in the same way.

**The fix.** An answer to a change of tokens names the holders of each shard in which its node is in good standing. A node does not count in a shard if another holder knows a later incarnation of it. Comparisons and changes share that rule.

**The test** is `a_displaced_node_makes_no_majority_for_a_revocation`.

**The cost.** An answer to a change of tokens has about 60 bytes more for each shard of its node.
