# Bug 2700: a gateway blames the nodes for its own machine

**This bug is open in part,** since [a gateway near its limit still recovers slowly](../speed/overload-at-a621a51b.md). The rest is fixed by [finishing first](../network/finish-before-you-begin.md) and by [sending only on credit](../network/send-only-on-credit.md), which has replaced the rules below. The peak has not been run again.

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

**The second fix.** A link took all the calls of 1.5 s after each pong, however many, so its queue still outgrew a commit's life. Now a ping that is 250 ms late shows the link's pace, by the answers that have come ahead of it.
The link is full once the requests behind that ping would take 1.5 s at that pace.

The small case was run again on real processes: five nodes and a gateway, whose way to them `tc` held to 4 Mbit/s. The three builds ran side by side on four cores, twice. At a steady 70%, none failed a call.

| | `729cc945` | The first fix | Both |
|---|---|---|---|
| From 70% to 300%: failed, of 3,807 | 1,724, 1,662 | 1,789, 1,942 | 1,245, 1,206 |
| Of those, `DEADLINE_EXCEEDED` | 1,721, 1,659 | 512, 533 | 5, 4 |
| The last failure, in seconds after the overload, of 25 | 22, 24 | 17, 25 | 9, 7 |
| From 50% to 200%: failed, of 2,637 | 222, 501 | 391, 395 | 361, 424 |
| Of those, `DEADLINE_EXCEEDED` | 185, 456 | 51, 14 | 0, 0 |
| The last failure | 13, 9 | 13, 8 | 1, 2 |

Our first runs had throttled the nodes' links to each other too, and failed even at 70%. They were thrown away.

**What that left.** A link still took all the calls of a quarter of a second, and of 1.5 s if few answers came.

**A link that was opened while a queue stood** took that queue for its path. It [now begins with the path of the node's first link](../speed/calls-wait-for-a-nodes-credit.md), which `so_is_one_that_carries_only_a_fifth_of_the_load` shows. Many small windows can still take each other's queue for their path.
