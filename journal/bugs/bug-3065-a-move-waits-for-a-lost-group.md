# Bug 3065: a move waits for a lost group

**This bug is open.**

**Who found it.** The simulator, with seed 1799448879022268 in three regions. An independent test of storage traced it.

**How it showed.** A replica waits for a first copy after all faults have ended.

**The cause.** Two copies of one group are being repaired, and neither can send what the other lacks. The move's source has a readable, older copy, so the move waits under `MoveKeepsTheLastCopy`. The simulator's `held_up` excuses that wait, and its `unsettled` does not. So the check appears to be at fault, and not the protocol.

**What is left.** No fix has been tried yet. That reading needs an independent confirmation before the check is changed.

**The test** is `known_issue_3065_a_move_ends_beside_a_lost_group`, which is expected to fail.
