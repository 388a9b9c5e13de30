# Bug 5943: a node that has missed a rise stamps under the old offset

**A part of this bug is open.**

**Found by** [an independent test of the offset](../testing/the-offset-and-four-fixes.md), where its author had suspected it.

**What happened.** One of three regions was paused. The other two ran three years ahead, were put right, and raised the offset. The third woke after about ten seconds, with its clock still confirmed, and at once took commits.

| The commit's group | Its version | Its update time |
|---|---|---|
| Had been written since the rise | Right, since it follows the group's last | Three years ahead, and stored so |
| Was new | Three years below the other nodes' versions | Right |

A read at a time before the second commit can show it, unless that time had been closed first. A node that was killed and started again stamped rightly from its first commit, in one try.

**The cause.** Only a node that has used the wrong date knows that it must wait for a rise. The others learn of it with the map, and a confirmed clock does not depend on that.

**The fix.** A node stamps a commit only if it has compared maps with a majority of the regions in the last 5 s (`node/informed.rs`). One that wakes or is reconnected therefore waits for a round trip. A node that has heard no majority for that long refused writes already.
One silent neighbour holds a round of gossip up for 5 s, so a node now asks again as soon as a majority's news is 1.8 s old.

| Option | Verdict |
|---|---|
| Replicas refuse a transaction whose offset is below one that they have seen | It is exact, but needs the offset in every head and floor, and a new refusal in the rules for applying |
| The rise waits until every such lease has ended | All commits would stand still for over 5 s after a correction, which is longer than their deadline |
| A shorter lease | A node whose majority is slow or starved would refuse commits that it can serve |
| News from any one region | Two regions that are cut off together would keep each other's leases |

**The test** is `a_node_that_has_slept_through_a_rise_stamps_under_the_new_offset`, which fails with the build from before the fix.

**What is left.** The others raise the offset 1.5 s after their clocks were put right, so a node that is away for less than 5 s can still miss that (`known_issue_5943_a_node_that_was_away_for_long_enough_to_miss_a_rise_asks_first`).
