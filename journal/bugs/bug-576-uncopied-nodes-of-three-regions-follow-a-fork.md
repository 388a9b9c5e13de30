# Bug 576: uncopied nodes of three regions follow a fork

**How it showed.** This is a remainder of [bug 514](bug-514-a-node-that-was-not-copied-follows-a-fork-while-it-is-alone.md), which an independent review ran. Snapshots of five nodes have served as a cluster of their own. Three older members, in three regions,
were not copied. They are connected to each other and to none of the originals. A copy calls one of them, and is taken for the member.

**The cause.** A node demanded backing for news of moves in all five regions only while it was connected to no majority of the regions. These three make one, although none of them knows more than the others.

**What was tried.** We demanded that backing always. The copy was then refused, but so was an honest node. Five spares, one in each region, moved one after another, and dialed each other in between. The nodes with the shards
never dial a spare, so to them the last spare told of unknown moves in all five regions. It never became ready, where without the change it does. Ordinary moves must not lock a node out, so the change was dropped.

**The fix.** The backing is now always needed, and there is a second kind. Each node keeps the latest move of every member that it has admitted, whichever end dialed. The gossip passes on the last three of each region, and some
others at random. The node stores them. News of moves in all five regions is believed if the caller's own move is among these, or all that it tells of one region. An honest node that moves calls some member, so its move
soon reaches everybody. The moves of a fork reach nobody. These moves are kept apart from the places that a node has dialed, so they change no other rule. A node that is connected to no majority does not use them.

A copy that a live node has admitted, because it called before it knew of the other copies, counts as a move. That is what it is to every rule, and no later handshake undoes it.

**The tests** are `uncopied_nodes_of_three_regions_keep_a_fork_out`, and `spares_of_all_regions_move_one_after_another_and_are_not_taken_for_a_fork` for the honest history.

**The cost.** Once nodes have moved, each answer of the gossip has up to 2 KiB more, and a node makes one small write for each move that it hears of. If nodes of all five regions move while they reach none of the others,
then the others admit them only once the file of one has a new address. That is the history which looks the same as the fork.
