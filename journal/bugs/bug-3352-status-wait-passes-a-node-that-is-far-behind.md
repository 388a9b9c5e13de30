# Bug 3352: `status --wait` passes a node that is far behind

**How it showed.** An independent test of the operator's tools let a region miss 40 MB in 100 groups, and catch up at 4 Mbit/s. The command said "Healthy" with 95 of them stale.

**The cause.** Fewer than 1,000 stale groups were ignored, whatever their size.

**The fix.** A node with stale groups already looked twice, half a second apart. It now says that it is catching up if the same group is stale at both looks. A limit of zero would never have passed a cluster under load.

**The test** is `a_node_with_a_few_stale_groups_has_not_caught_up`.

**The cost.** A node with `catch_up_window = 0` is "Degraded" until clients or `quorate verify` have fetched its stale groups.
