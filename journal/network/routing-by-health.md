# How a gateway routes by health

*Pings, and not the time of calls, tell a gateway which nodes to avoid.*

**The problem.** A node with a quarter of its CPU failed half of its clients' writes, and a dark region's nodes held calls for seconds. A balancer's health check notices neither in time.

**What is measured.** The time of calls says little about a node: a healthy one answers in 0.3 ms or in 140, depending on leases and leaders. So each link with calls is pinged every 40 ms.
The worker that serves the link answers, in the same queue as its replies, and says whether it hears a majority, whether its disk is late, and whether it keeps calls waiting.
These pings prove nothing about votes, and a gateway's opinion moves no lease. `gateway/src/cluster/health.rs` turns them into a grade.

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| When is a node slow? | Beyond a fixed delay. In an overloaded cluster all would be, and traffic would circle among them, losing its leases | When the best other region answers sooner |
| When does traffic return? | At once: a node that is paused for two seconds in five would catch calls each time. After a fixed time: a hiccup of 150 ms would move leaders | After twice its recent trouble beyond 300 ms, and four seconds at most |
| When is a call hedged? | At twice the 95th percentile. For reads that is a millisecond or two, so every barrier would be hedged, in vain | The same, but never before two rounds to a majority, or four for a write |
| When is a home given up? | After 350 ms of silence, always. A hiccup of the only node then aborts all its transactions | The same, if some other node is not failing |

A gateway that was itself held up counts no silence and no round trip from before.

**Two searches.** The gateway shares `route`'s budget, errors and lives of writes, and the node that it calls runs `route`'s search for whatever it cannot serve. But the gateway's own loop, `cluster/search.rs`, is not that search.
That one first looks at a silent node after 200 ms and hedges after a second, takes refusals as `AttemptError`, and does not say whether a stray copy is left beside an *answer*, on which every promise of the gateway rests.
The gateway's is woken by each change of a grade. Nodes would gain from that too, and then one loop could serve both.

**Wrong guesses.**

- That a refusal is always worth another region. A commit that had waited 4.3 s for its project's quota was sent on with 0.2 s left, and so a plain refusal became a doubt. Java's suite found that.
  Now a further copy needs half of the time, and after a healthy node's refusal there is only one.
- That a path's round trip should creep up slowly from its lowest sample. After a rise of 500 ms, each ping would then have looked like silence for half a minute. It is now the least of the last three.
- That a call for any node should go to the quickest. `AllocateIds` then wandered among a region's nodes, and paid for a new stock of ids at each: 350, 210 and 3 ms, against 214, 2 and 2 at one node.
