# Bug 2534: a recovery stands still beside a slow region

It gave no wrong answer, and lost no write.

**How it showed.** Two of 500,000 seeds failed at `52453a03`: 1799448261054743 and 1799448261357066. Both fail at `bea1be27` too.

In both, a node loses power, and within 0.25 s another region is delayed by 700 ms. That region's bulk lanes had been clogged. The node records its new incarnation at the three sound peers only six seconds later, and gets their inventories.
It then waits "for a copy of its peers' votes, and old leases to run out" until the limit of 30 s, and asks for nothing more.

**The cause** was found by an independent test of storage. A second of silence takes a peer's fetches out of its window, to free their budget. Nothing was then in flight, so the peer was never given up.
A group looks only once a second, so it could miss the silence, and wait for a reply that was stuck in the clogged lane.

**The fix.** The source remembers that it still owes a reply, so the ten seconds go on counting. To give it up at once also passes these seeds, but would end a large transfer at every moment of silence, which was bug 347.

**The test** is `a_rebooted_node_recovers_beside_a_slow_region`.

**The cost.** A peer that stays silent for eight seconds while it owes a reply goes last among the sources, as a slow one does.

**A second cause.** Seed 1799448972009464 failed with the same words in seven regions. A group that no peer can send is stranded only after five rounds of fetches, and each round waited 8 s for the slow peer.
An unhealthy peer is now asked only in the first round and the last, and again once the group is stranded. The test is `a_node_recovers_beside_a_slow_region_and_a_lost_group`. The seed for three regions is [bug 3065](bug-3065-a-move-waits-for-a-lost-group.md).
