# Bug 3456: a gateway uses a salvaged copy of its cluster

**Who found it.** An independent test of the gateway.

**How it showed.** A known address came to lead to a node of a salvaged copy. All 20 current reads were stale, and all 20 acknowledged writes missed the live cluster. This is also bug 3082.

**The cause.** A gateway compared only the number that the cluster got at its creation, which a copy shares.

**The fix.** A node's welcome also names `ClusterMap::identity`, which differs for a copy, and stays the same in a salvage of the live cluster. A node whose identity changes ends its gateways' connections. [Which cluster a gateway serves](../network/which-cluster-a-gateway-serves.md) has the options. `schema.txt` now pins the types of the wire and of the list.

**The test** is `a_gateway_keeps_out_a_fork_at_a_live_nodes_address`.

**The cost.** A gateway that is to follow to a copy must be restarted. Both the gateway and the nodes must be of this release for the copy to be noticed.
