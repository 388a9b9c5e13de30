# Bug 2534: a recovery stands still beside a slow region

**This bug is open, and its cause is not known.** It gave no wrong answer, and lost no write.

**How it showed.** Two of 500,000 seeds failed at `52453a03`: 1799448261054743 and 1799448261357066. Both fail at `bea1be27` too.

**What is known.** In both, a node loses power, and within 0.25 s another region is delayed by 700 ms. That region's bulk lanes had been clogged. The node records its new incarnation at the three sound peers only six seconds later, and gets their inventories.
It then waits "for a copy of its peers' votes, and old leases to run out" until the limit of 30 s, and asks for nothing more. The next step is to see whether a fetch of its first copy still waits for the slow region.

**The test** is `known_issue_2534_a_rebooted_node_recovers_beside_a_slow_region`.

Seed 1799448972009464 fails with the same words in seven regions. In three, seed 1799448879022268 waits for "a first copy from the nearest peer" after all faults have ended. Neither was traced.
