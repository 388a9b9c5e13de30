# Bug 711: a retired holder keeps a revocation provisional

**How it showed.** An independent review suspected it by reading. A node was replaced, and three disks were lost before its shards had moved. Every node that was left stored a revocation, but `quorate token revoke`
called it provisional however often it was repeated. The token was refused all the same.

**The cause.** A shard without a majority in good standing needed the revocation in all five regions ([bug 572](bug-572-an-unrecovered-copy-makes-a-revocation-final.md)). A shard that waits for a salvage keeps its retired holder in the map,
and a retired node is never told.

**The fix.** The heir stands for that region, as it does in a comparison of lists. All five nodes that a comparison would ask must have the revocation, and so must every other node of the shard that is not retired.

**The tests** are `the_heir_of_a_retired_holder_stands_for_its_region_in_a_revocation`, and the end of `an_heir_answers_for_the_tokens_of_a_retired_node_so_that_a_salvage_can_be_ordered`.

**The cost.** None is known.
