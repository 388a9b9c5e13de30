# Bug 3454: one wrong seed takes a gateway to another cluster

**Who found it.** An independent test of the gateway.

**How it showed.** One address in `--nodes` was another cluster's. After a restart a write was missing, and a committed transaction got `ABORTED` and was rolled back.

**The cause.** The first seed to answer decided, anew at each start. The list did not name its cluster, so its transactions were settled in the other one's logs.

**The fix.** The list names its cluster, and the order of the answers no longer matters. A list that passes to another cluster takes a new name and forgets its transactions, which then get `UNKNOWN`. [Which cluster a gateway serves](../network/which-cluster-a-gateway-serves.md) has the rule.

**The test** is `a_gateway_changes_its_cluster_only_if_its_seeds_do_and_then_denies_no_earlier_commit`.

**The cost.** With a new list and half of its seeds silent, or when it changes clusters, a gateway waits for its silent seeds, which takes 4 s. The list's header has a field more, which `729cc945` ignores.
