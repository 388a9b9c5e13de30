# Bug 987: a cut-off node refuses a group that it has shown from elsewhere

**This bug is open.** It is the price of the fix for [bug 827](bug-827-snapshot-reads-at-one-address-go-backwards.md).

**How it shows.** A node passes a snapshot read on, and shows its client a slot that its own region has not reached. It then loses its majority, and every copy that has that slot. Its snapshot reads of that one group get
`UNAVAILABLE` until it reaches such a copy again, or restarts. Other groups are served.

The copy that has answered may also be at a neighbour in the node's own region. If that crashes as the region is cut off, it can come back without its last slots or their confirmations, which it saves lazily.

**How often.** An independent review read 24 busy groups through one of a region's two nodes, cut the region off, and then read each group again. No read went backwards, and all were answered once the cut had healed.

| Before the last reads | Groups refused, in each round |
|---|---|
| Nothing else happened, or the cores had been overloaded for four seconds | 0, 0, 0, 0 |
| The neighbour had been paused for 1.5 s, and resumed before the cut | 0, 0 |
| The neighbour was killed at least a second after the cut, and restarted | 0, 0 |
| The neighbour was killed at the cut, and restarted | 6, 0 |
| The neighbour was paused, or down, from 1.5 s before the cut until after it | 2, 13 |

**Why no fix keeps both promises.** The next read may ask for any entity of the group. The node has seen only the first reply, and every copy in its reach is older than that. So it can only refuse, or go backwards.
It could avoid the position only by withholding the first reply until its own region had caught up. That refuses the first read instead, although a majority is in reach, and whenever the own region has no working copy.

**The choice.** The brief asks for neither promise. A refusal is retryable and tells the client what has happened, and an older state would pass for a right answer. So the node refuses, as it does in
[bug 505](bug-505-a-restarted-node-refuses-a-snapshot-read.md).

**The test** is `known_issue_987_a_cut_off_node_refuses_a_group_that_it_has_shown_from_elsewhere`, with real nodes.
