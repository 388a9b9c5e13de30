# Bug 4602: unrelated groups get their versions in the order of clocks

**Found by** the review of closed times.

**How it showed.** A client wrote one group through a fast node, and then another through a slow one. The second write got the lower version, so a read at a time between them shows it without the first.

**The cause.** No message passes between the two commits, so only clocks order them.

**The fix.** **This bug is open.** No fix keeps the other promises.

Take two shards whose majorities are on different nodes, and let no message pass between those sets. Each must still take writes (promise 12). In one run a client commits X in the first and then Y in the second. In another it commits Y and then X.
The API's requests carry nothing from an earlier answer, and clocks may show anything (assumption C). So the clocks can be set to make both runs alike at every node. Both then give the same versions, and one has the wrong order.

A fix must therefore bound the clocks, or put one common quorum into every write. [The design](../protocol/closed-times.md) weighs both.

**The test.** `known_issue_4602_*`, which is expected to fail.

## A gateway orders its own commits

The argument above needs a client that carries nothing from one commit to the next. A gateway can carry it. A node tells it each commit's version, it sends the highest with every later commit, and the node stamps above that (`ordering.rs`).

The danger is a group whose versions lie in the future. One commit there must not move every other group that the gateway writes.

| Option | Why not |
|---|---|
| The node waits until its clock has passed the version | One node that is 0.4 s fast would add up to that much to the commits at all the others |
| The node caps the version at its own time plus a bound | One future group would keep all of that gateway's commits at the cap, where only clocks order them again |
| The node ignores a future version, and the gateway keeps it | The gateway would order nothing until that time came |
| The gateway judges by its own clock | No majority has confirmed that clock |
| **Both nodes ignore a version that is 1.5 s ahead of them, and the gateway forgets its highest after 5 s** | Chosen. The first node keeps a future group from the gateway. The second guards against a gateway that lies, or that remembers clocks which have been put right |

The bound follows from the half second by which each node's clock may differ from the median before it is corrected.

**The tests** are in `read_time/ordering.rs`. Without the raised stamp the first fails, and without the bound the second does.

**The cost** is up to ten bytes in each commit and its answer, and two short locks at the gateway. Versions follow the fastest of a gateway's nodes, as those of a shared group did already.

**What is left.** Two gateways, direct callers, and a gateway that has restarted between the two commits are still ordered only by clocks. So is a commit that follows a *read* of another group.
