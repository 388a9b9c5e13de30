# Bug 6640: a path that has become longer passes for a queue for ever

**Who found it.** A rehearsal of the peak at `48466a72`, on fifteen servers at 25,000 writes a second.

**How it showed.** With no fault, 3 to 16% of the writes failed while the servers were a quarter idle. Two nodes that were not starved lost nearly all their calls, and their stand-ins held commits for seconds.

**The cause.** A link's delay was its round trip less the shortest that it had ever had. The rehearsal had added the distances between regions after the nodes had linked, so the shortest was next to nothing.
One node logged delays of 71, 48, 124 and 155 ms, which were its whole round trips. We first read them as round trips with a little queue on top. Three things followed.

- The window of commits tolerates a longer path, but puts a tenth of that to the test in each second in which commits wait. So the path itself became a queue that no window could shorten.
- A saturated worker takes the least of its delays for its own lag, and cannot keep up at 50 ms. Those two nodes' nearest peers were 45 to 55 ms away, so they stood aside whenever they were busy.
- Gateways found every way abroad full, and took all regions to be equally near.

A rerouted cable would have done the same to a real cluster. [The earlier rehearsal](../speed/a-fifth-of-the-peak.md) may have had it too.

**The fix.** Nodes and gateways take the least round trip of every four seconds as the new shortest (`protocol/src/shortest_trip.rs`). A plain sliding minimum would not do: the window of commits, catching up and a gateway's credit each fill a queue to a target,
and would raise that target by its own length in every span. So a span ends only once it has had a second in which neither end was saturated, short of links or credit, or catching up.

**What is left.** A link that never has such a second keeps its old figure, as before.

**The tests** are `a_path_that_stays_longer_is_learnt_within_ten_seconds_also_between_bouts_of_load`, `a_queue_that_is_kept_up_is_never_taken_for_the_path` and `a_way_that_stays_longer_ceases_to_count_as_full_unless_the_gateway_lacks_credit`.
