# Bug 340: a restart erases a wrong copy before it is saved

**How it showed.** One replica executed a transaction wrongly and acknowledged it. It was restarted before its repair, executed the log
again, and this time aborted the transaction as the others had. The write was gone, with no saved copy and no alert.

**The cause.** A copy's rows stay in memory until a checkpoint, and a restart builds them again from the log. The replay only warned if it got
another digest, and could not tell for the last slot.

**The fix.** The flipped bit of that case is now caught by [a checksum](bug-128-a-flipped-bit-in-a-row-spreads-to-all-replicas.md). For any other wrong execution:

- Each apply is logged with its own digest. A replay that gets another one saves the entities that the entries in question were asked to write, in `diverged/`.
  It stops the group as `Unrepeatable`, which raises the alert, and the copy is then replaced with a sound peer's.
- A stop asks for a checkpoint, so that the wrong copy itself usually outlives a restart.
- A graceful stop syncs the log, so that the next start sees the last digests.

Marking such a copy as damaged would have been simpler. But if all five replicas replayed differently, as after an upgrade that changed an outcome, it would leave no readable copy.

A kill between the answer and the next sync still leaves no trace of the first execution. Since the fix for [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md), no answer rests on that execution.

**The tests** are `a_restart_that_undoes_a_wrong_execution_saves_its_writes_and_stops_the_group` for the store, and
`a_repair_ends_and_keeps_the_wrong_copy_whenever_a_replica_restarts` in the simulator, whose fault `glitch` is a mistake that a replay does not repeat.

**The cost.** Each apply logs 9 more bytes, and each stop takes a checkpoint. If every replica's replay differs, the group waits for an operator.
