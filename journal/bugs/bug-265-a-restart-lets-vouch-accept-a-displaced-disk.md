# Bug 265: a restart let `vouch` accept a displaced disk

**How it showed.** A second machine had served under a running node's name. `vouch` refused the original, but accepted it after a restart, and an
acknowledged write was lost.

**The cause.** The evidence was in memory, and reached the folder only until the node was first ready. The later incarnation was saved at once, so
after a restart the peers had nothing new to tell.

**The fix.** The evidence is part of the replica's record, in the same write as the table. The node also goes on watching for it after it is ready.

**The test.** `a_restart_does_not_let_anybody_vouch_for_a_disk_that_was_displaced`.

**The cost.** One byte in the record, and a look at the replicas five times a second.
