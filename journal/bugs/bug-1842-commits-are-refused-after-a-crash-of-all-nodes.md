# Bug 1842: commits are refused after a crash of all nodes

**How it showed.** After a power cut, commits through gateways failed for a while with "the transaction has not begun yet". They had no effect, and the error was retryable.

**The cause.** Nodes stored the running time every 30 s, so it fell back by up to that. A gateway's id names the time that it has last heard, and a node allowed that a lead of only 5 s.

**The fix.** The time is stored every 20 s, and the lead may be 25 s. That makes a group forget no outcome too soon, since it keeps them 30 s longer than is promised.
Adding the interval at each start would never let the time fall back, but a node that crashed again and again would then age every outcome.

**The test** is `a_gateways_transaction_commits_after_all_nodes_have_crashed`.
