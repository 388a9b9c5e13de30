# Bug 5943: a node that has missed a rise stamps under the old offset

**A small part of this bug is open.**

**Found by** [an independent test of the offset](../testing/the-offset-and-four-fixes.md), where its author had suspected it.

**What happened.** One of three regions was paused. The other two ran three years ahead, were put right, and raised the offset. The third woke after about ten seconds, with its clock still confirmed, and at once took commits.

| The commit's group | Its version | Its update time |
|---|---|---|
| Had been written since the rise | Right, since it follows the group's last | Three years ahead, and stored so |
| Was new | Three years below the other nodes' versions | Right |

A read at a time before the second commit can show it, unless that time had been closed first. A node that was killed and started again stamped rightly from its first commit, in one try.

**The cause.** Only a node that has used the wrong date knows that it must wait for a rise. The others learn of it with the map, and a confirmed clock does not depend on that.

**The first fix.** A node stamps a commit only if it has compared maps with a majority of the regions in the last 5 s (`node/informed.rs`). One that wakes or is reconnected therefore waits for a round trip. A node that has heard no majority for that long refused writes already.
One silent neighbour holds a round of gossip up for 5 s, so a node now asks again as soon as a majority's news is 1.8 s old.

| Option | Verdict |
|---|---|
| Replicas refuse a transaction whose offset is below one that they have seen | It is exact, but needs the offset in every head and floor, and a new refusal in the rules for applying |
| The rise waits until every such lease has ended | All commits would stand still for over 5 s after a correction, which is longer than their deadline |
| A shorter lease | A node whose majority is slow or starved would refuse commits that it can serve |
| News from any one region | Two regions that are cut off together would keep each other's leases |

**The test** is `a_node_that_has_slept_through_a_rise_stamps_under_the_new_offset`, which fails with the build from before the fix.

That left the last 5 s. The others raised the offset 1.5 s after their clocks were put right, so a node that was away for less than its lease could still miss that.

## The second fix: notice comes first

The map now gives **notice** of a rise, and a node that has the notice stamps no commit. The node that gave it sends the map to every member, and raises the offset once all have shown that they have it. If one is silent, it waits 11 s instead (`membership/offsets.rs`).

**Why that is safe.** Take a node that stamps under the old offset after the rise. It lacks the notice, so it has not answered, and the rise came 11 s after the notice. Its lease rests on answers from a majority of the regions, none of which had the notice. A lease ends within 10 s of the question, since an answer counts if it takes under 5 s, and then for 5 s. So each of those nodes still lacked the notice a second after it was sent to all.
With one node in each region, that is a majority which has not heard from the rest.

| Option | Verdict |
|---|---|
| Replicas refuse a proposal under a lower offset | We had called this exact. It is not, when we follow it through. A proposal is its leader's vote, so a later campaign must finish it unless a census rules it out, as for [closed times](../protocol/closed-times.md). A refusal in applying sees only the group's head and the entry's floor, and the stale node gives a new group its own old floor. So each rise would have to close and count every shard, and one shard without a majority would hold up all commits |
| Rise at once, and wait before using the new offset | The stale node would still stamp under the old one meanwhile, while floors have the new one. That is the wrong update time again |
| A lease of 1.5 s while some leap could be undone | Nodes learn of a correction up to a round of gossip apart, and one that has joined under the wrong date knows of no leap |
| Wait out the leases in any case | Every correction would stop commits for 11 s |
| **Notice, and wait only for a silent node** | Chosen. The notice spreads during the 1.5 s for which a rise waited anyway. It changes nothing in the protocol or in applying, so the simulator, which has no map, does not see it |

A notice lapses after 30 s of running time, so a map that can no longer be written stops no commit for good. Only its author calls all nodes. The others take over after 11 s.

**The test** is `a_node_that_hears_of_a_rise_late_stamps_under_the_new_offset`, which fails with the build from before. Our first one paused a node just for the correction, and passed without the fix: beside a silent node, the rise took longer than that node's lease.

**The cost.** A rise takes two writes of the map. While any node is down, a correction of the clocks makes commits, exports and reads at a time wait or fail with `UNAVAILABLE` for about 12 s. Each stamp looks one section of the map up.

**What is left.** A commit that had its stamp before the notice may apply after the rise, and keeps the update time of that stamp. Its call overlaps the correction, and only the refusal in the first row could take it back.
In a cluster with several nodes in each region, a set of nodes that spans a majority of the regions can be cut off from all the rest. It must go on taking writes for its shards, and cannot know of a rise.

**Neither has a test.** The first is a race between one commit and the rise, and no fault holds a commit between its stamp and its proposal. The second needs a cut between nodes of one region, and the demo cuts only between regions.

**The second answer to such a commit** could be made to name the stored time, but only by putting the stamp's offset in each outcome. That changes what applying an entry stores, and has not been built.
