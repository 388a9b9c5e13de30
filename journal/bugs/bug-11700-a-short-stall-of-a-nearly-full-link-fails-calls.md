# Bug 11700: a short stall of a nearly full link fails calls

**This bug is open.** It loses no data and gives no wrong answer. The calls that fail have not been sent.

**Found by** a test in the gateway's rig, which was written for [bug 6600](bug-6600-starved-machines-fail-more-calls.md).

**How it showed.** A gateway's network carried 1.1 times its load of 2,000 calls a second, and only one node was alive. The network then carried next to nothing for a moment. After 0.5 s of that, no call failed. After 0.8 s, 3,600 did, although each had seconds left. With 1.3 times the load before and after, none failed.

**What we tried.** We blamed the order, since the newest waiting call always went first. But [letting the oldest go first](../speed/calls-wait-for-a-nodes-credit.md) changed none of these figures.

**The likely cause,** by reading. A late ping takes the trickle for the link's rate, and a limited window then regains its size only slowly. A link that is wholly silent is not judged so. The next thing to try is to give a link its old rate back once its pings are in time again.

**The test** is `known_issue_11700_a_link_that_nearly_stalls_for_under_a_second_fails_no_call`.
