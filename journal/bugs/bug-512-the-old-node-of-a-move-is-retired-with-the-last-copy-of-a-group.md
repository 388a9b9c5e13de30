# Bug 512: the old node of a move could be retired with the last copy of a group

**How it showed.** By reading. A node keeps its copy of a shard after a move while its successor lacks a group, because that copy may be the last readable one. `cluster replace` retired it all the same, for good.

**The cause.** The check counted a node as soon succeeded as its successor was in good standing.

**The fix.** The command is refused while the region's replica lacks a group, no other region is known to have the whole shard, and the node has kept a copy or is silent. A node that runs with an empty disk can always be retired.

**The test.** `the_old_node_of_a_move_is_not_retired_while_it_may_have_the_last_copy_of_a_group`.

**The cost.** While a group is lost everywhere, a dead node must be started with an empty disk before it can be retired.
