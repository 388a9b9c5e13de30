# Bug 2700: a gateway blames the nodes for its own machine

**This bug is open.** It is fixed in part.

**How it showed.** At [the peak](../speed/the-peak.md), nine gateways fell seconds behind. The worst took over 3 cores, where the others took 1.2. Those that we read graded nodes as silent up to 110,000 times, against under 200.

**The likely cause,** by reading. The machine's own network is full, so every node is late by turns. A silent node's calls are copied to any node that looks a little better, with no budget, and each change of grade wakes every waiting call. Both add to the load.

**A smaller case** showed another cause. A gateway had one link of 4 Mbit/s to five regions. It got commits of 4 KB at 70% of that rate, at 300% for 5 s, and at 70% for 25 s more.
The link's queue grew beyond a commit's life of 4.5 s. From then on it carried copies that had expired, and each was sent again.

**The fix** has two rules. A call is refused, unsent, while answers have been coming ahead of its link's pong for 1.5 s. And while most nodes are late, a failover from a late one takes from the budget of hedges.
The second rule alone gained nothing. With a milder overload, from 50% to 200%, 251 calls failed before, 241 with that rule, and 420 with both. That is the cost: some calls are refused that would have succeeded after seconds.

| Two runs, of 3,961 calls each | Before | After |
|---|---|---|
| Failed | 2,824 and 2,109 | 1,353 and 1,764 |
| Failed of the last 385 | 385 and 91 | 0 and 28 |
| Failovers and hedges | 3,462 and 2,484 | 355 and 539 |

The peak itself was not run again.

**What is left.** A link takes all the calls of the first 1.5 s, however many. So refusals went on for 15 to over 25 s after that overload.

**The tests** are those of this bug in `gateway/src/cluster/tests.rs`. `known_issue_2700_a_link_is_not_given_far_more_than_it_can_carry` is expected to fail.
