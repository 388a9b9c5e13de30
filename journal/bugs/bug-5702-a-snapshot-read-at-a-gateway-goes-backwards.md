# Bug 5702: a snapshot read at a gateway goes backwards

**This bug is open. It was seen once, and has neither a proven cause nor a test.**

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

**The suspected cause.** A gateway that changes its node tells the new one how far it may lag. The node measures that by its own boot clock (`Host::lags_at_most`), so one that has stood still may believe that it is level. That would be a remainder of [bug 1400](bug-1400-a-stopped-clock.md). The record does not say which node answered.

**What failed to reproduce it.** In one test a gateway read elsewhere while its own node was paused, and came back to it in the dark. In another it turned to a paused node after the two others had been killed. The first gave no older state, and the second gave refusals. Each ran for only a few rounds.
