# Bug 5280: `status` calls a cluster with a cut link healthy

**Who found it.** Two independent tests of the operator's tools.

**How it showed.** With three regions and one link down, `status --wait` at the third passed. Restarting that node, as the next step of a rolling restart, stopped all writes.

**The cause.** Each node was ready, since it heard a majority, and the verdict asked for no more.

**The fix.** A node names those that it shares a shard with and has not heard for a second, in a field at the end of its status that version 12 ignores. Any such node makes the cluster "Degraded".
The links to each region would not do: they hide one cut pair among several nodes.

**The test** is `a_cluster_with_a_cut_link_is_not_healthy`.

**The cost.** `status --wait` also waits for links, with any number of regions.
