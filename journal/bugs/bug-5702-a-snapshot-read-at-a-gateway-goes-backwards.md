# Bug 5702: a snapshot read at a gateway goes backwards

**Found by** [an independent test of the first fixes of version 14](../testing/the-first-fixes-of-version-14.md), in one of 68,303 cases of a run with wrong and stopped clocks. One such run of `b299f29f` did not show it.

**How it showed.** The times are seconds of the run.

| Time | What happened |
|---|---|
| 68.1 to 73.7 | The node of eu-east was paused with its clocks |
| 69.7 | A snapshot lookup of three groups through a gateway showed a transaction's write |
| 71.7 to 74.7 | That gateway was paused. It did not restart |
| 73.1 to 75.3 | The two European regions were split from the others |
| 73.8 to 74.9 | The node of us-west was paused with its clocks |
| 74.8 to 75.7 | A snapshot lookup of one of those groups, through the same gateway, showed the state before that write |

**The cause.** A gateway that changes its node tells the new one how far it may lag. The node measured that by its own boot clock, which had left the pause out, and went on doing so after it had noticed the pause. The simulator checks that measure, but skipped the check in every run that had a standstill.

**Why two earlier tests failed to reproduce it.** They woke the node just after the newer state had been shown, when the allowed lag was too short even for the stopped clock. The read must come some seconds after that, and soon after the waking.

**The fix** has a part on each side, and changes no message.

| Who | Rule | It covers |
|---|---|---|
| The gateway | It allows only as much lag as it has seen the node's clock run through, from its readings of that clock (`Readings::seen_of`) | The nodes that it asks, although they have heard no peer since |
| The node | Once it has noticed a standstill, it no longer knows the age of any earlier time | Reads that other nodes pass on, and the gateways of version 13 |

| Option | Why not |
|---|---|
| The node adds the gateway's stamp to its clock | A stamp covers only a pause after its reading, which is about a second old |
| The node trusts its clock only if it has heard a peer since the gateway's reading | A region that is cut off would refuse most snapshot reads for the whole outage |

**The tests** are `nor_do_they_at_a_node_that_was_paused_with_its_clocks` and the script `clocks/a_node_whose_clock_stood_cannot_tell_its_lag`. The simulator now checks every node's measure after a standstill, unless that node has not noticed it.

**The cost.** After a change of nodes, a group's first snapshot read takes a barrier for up to 0.3 s longer. Without a majority, a node to which the gateway has only just connected can no longer vouch for a group that another has shown, which widens known issue 5231.

**What is left** belongs to [bug 1400](bug-1400-a-stopped-clock.md): a node that has woken and heard no peer, and to which another node passes a read on.
