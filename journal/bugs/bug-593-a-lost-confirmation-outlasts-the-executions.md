# Bug 593: a lost confirmation outlasts the executions

**How it showed.** In the simulator, all nodes were killed just after a write was acknowledged, and nobody used its group again. The logs were trimmed, and two disks were replaced in turn.
When two other regions were lost after that, the write could not be read.

**The cause.** No replica had saved that the write was confirmed, and only a client made them ask again. Each new disk copied the state, so the executions dwindled until one was left,
which is [bug 501](bug-501-a-group-waits-for-a-second-execution.md).

**The fix.** A replica that has sent a state which is not confirmed asks its peers for their testimony, and tells them all once it is. It asks once for each state that it sends, and not while its host is full.

**The test** is the script `confirm/a_state_that_is_copied_gets_confirmed`.

**The cost** is twelve small messages for each such state.
