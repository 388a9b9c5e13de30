# Bug 1080: a question overtakes an operator's order, and the group stays stopped

**How it showed.** `without_a_majority_the_group_stops_through_restarts_until_an_operator_chooses` failed once on a busy machine. The test was right. `quorate diverged keep` had succeeded, and all regions had confirmed it.
But the chosen node stopped the group again at once, and the other four waited for its copy for good. No answer was wrong.

**The cause.** The chosen replica sends its order only once that is durable. If a peer's question came meanwhile, it compared the copies again, and its own questions left before the order.
The answers showed copies that differed and were not overruled, so it stopped. A stopped copy is no source for a repair, and no other copy was left that could confirm it.

**The fix.** A replica that has lately given an order sends its questions about that group behind whatever waits for its disk. So each peer has the order before it answers.
If a region misses the order altogether, the command says so, and must be given again as before.
The same holds if the chosen node's disk hangs for over a minute. No region confirms the order in that time, the node forgets that it gave it, and the group stays stopped until it is given again.

**The test** is the script `divergence/a_question_does_not_overtake_an_order`, which ends with five stopped replicas without the fix. The process test is unchanged.

**The cost.** For a minute after an order, the chosen replica's comparisons of that group can begin a sync later.
