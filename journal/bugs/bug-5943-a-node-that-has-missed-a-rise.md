# Bug 5943: a node that has missed a rise stamps under the old offset

**This bug is open, and has no test in CI.**

**Found by** [an independent test of the offset](../testing/the-offset-and-four-fixes.md), where its author had suspected it.

**What happened.** One of three regions was paused. The other two ran three years ahead, were put right, and raised the offset. The third woke after about ten seconds, with its clock still confirmed, and at once took commits.

| The commit's group | Its version | Its update time |
|---|---|---|
| Had been written since the rise | Right, since it follows the group's last | Three years ahead, and stored so |
| Was new | Three years below the other nodes' versions | Right |

A read at a time before the second commit can show it, unless that time had been closed first. A node that was killed and started again stamped rightly from its first commit, in one try.

**The cause.** Only a node that has used the wrong date knows that it must wait for a rise. The others learn of it with the map, and a confirmed clock does not depend on that.

**What a fix would take.** A replica could refuse a transaction whose offset is below one that its group or its floor has seen, and its node could then fetch the map and stamp anew. That needs the offset in heads and floors, and a new refusal.
