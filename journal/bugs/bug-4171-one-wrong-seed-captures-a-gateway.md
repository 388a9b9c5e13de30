# Bug 4171: one wrong seed of five captures a gateway

**Who found it.** An independent test of the fixes of bugs 3451 and 3454.

**How it showed.** A gateway started with a new list while its cluster was out of reach for 2 s. It served the cluster of its one wrong seed, and did so after every later restart.

**The cause.** With a new list any minority of the seeds decided, and the list's cluster then outranked any majority.

**The fix.** A gateway with a new list waits 10 s for half of its seeds. One that serves with fewer goes on asking the others, and exits if most of them name another cluster. It does not start then either. Waiting for ever would have stopped gateways whose addresses are mostly outdated.

**The test** is `a_gateway_stays_with_its_cluster_unless_most_seeds_are_of_another_and_none_is_of_that`.

**The cost.** With most of its seeds out of reach, a gateway starts 10 s later if its list is new, and otherwise up to 4 s later. If only a wrong seed answers for those 10 s, it still serves that cluster until its own is back.
