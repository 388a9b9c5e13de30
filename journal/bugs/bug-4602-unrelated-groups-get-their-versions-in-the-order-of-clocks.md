# Bug 4602: unrelated groups get their versions in the order of clocks

**Found by** the review of closed times.

**How it showed.** A client wrote one group through a fast node, and then another through a slow one. The second write got the lower version, so a read at a time between them shows it without the first.

**The cause.** No message passes between the two commits, so only clocks order them.

**The fix.** **This bug is open.** No fix keeps the other promises.

Take two shards whose majorities are on different nodes, and let no message pass between those sets. Each must still take writes (promise 12). In one run a client commits X in the first and then Y in the second. In another it commits Y and then X.
The API's requests carry nothing from an earlier answer, and clocks may show anything (assumption C). So the clocks can be set to make both runs alike at every node. Both then give the same versions, and one has the wrong order.

A fix must therefore bound the clocks, or put one common quorum into every write. [The design](../protocol/closed-times.md) weighs both.

**The test.** `known_issue_4602_*`, which is expected to fail.

**The cost.** None.
