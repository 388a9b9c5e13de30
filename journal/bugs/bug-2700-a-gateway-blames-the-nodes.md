# Bug 2700: a gateway blames the nodes for its own machine

**Open.**

**How it showed.** At [the peak](../speed/the-peak.md), nine gateways fell seconds behind. The worst took over 3 cores, where the others took 1.2. Those that we read graded nodes as silent up to 110,000 times, against under 200.

**The likely cause,** by reading. The machine's own network is full, so every node is late by turns. A silent node's calls are copied to any node that looks a little better, with no budget, and each change of grade wakes every waiting call. Both add to the load.

**What might mend it.** While most nodes are late, a gateway should take the fault for its own, copy nothing, and refuse what it cannot carry. That has not been tried.

**The test** is `known_issue_2700_a_call_is_not_copied_to_a_node_that_is_late_too`. It shows the rule, and not the collapse.
