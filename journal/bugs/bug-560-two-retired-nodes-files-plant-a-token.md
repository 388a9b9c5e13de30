# Bug 560: two retired nodes' files plant a token

**How it showed.** One node was down while two others, of two further regions, were retired in turn. Both orders were reported as complete. The holder of the two retired nodes' files
then put a list of tokens of its own in them, and ran them beside the node that had missed both retirements. After the network had healed, its token made admin tokens at another node.

**The cause.** The fix for [bug 250](bug-250-a-retired-nodes-files-give-an-admin-token.md) rests on `cluster replace` returning only when no ignorant node can find a majority that leaves it ignorant.
That check counted the node that was being retired, and the silent nodes of one shard. It left out nodes that had been retired earlier, which the ignorant node also takes for members,
and silent nodes that held a shard only in its old map.

**The fix.** The check now counts regions, and no longer shards (`api/auth/awareness.rs`). For each silent node it counts every region that has another node as ignorant, or a retired node
of which this one is not known to have heard. A keeper of tokens knows that from the versions of the map under which its peers have answered.

A node that has lost its disk knows of no retirement until it reaches an honest member. The files of three retired nodes can still deceive it, which is [bug 570](bug-570-three-retired-nodes-files-deceive-a-wiped-node.md).

**The tests** are `a_second_retirement_is_incomplete_while_a_node_has_missed_both` and `an_earlier_retirement_counts_until_the_silent_node_is_known_to_have_heard_of_it`.

**The cost.** With tokens, `cluster replace` more often asks to be repeated, although the retirement is in force all the same. It does so while any nodes of two other regions are silent.
If a node of another region has ever been retired, one silent node can be enough, unless the node that takes the order has heard from it since that retirement and since its own start.
