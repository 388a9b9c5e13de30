# Bug 3602: a copy of a served folder writes into the original's backup

**Who found it.** An independent test of backups.

**How it showed.** A copy of the folder of `quorate serve` ran at the same path in another container. Ten of twelve restores had the copy's data, while `status` and `verify` passed.

**The cause.** The settings name their owner only by the folder's path.

**The fix.** The folder that first uses a backup's settings records its own inode and time of birth in its store. A copy finds another folder's record, and refuses until the operator runs `backup start` there. The settings are unchanged, so version 12 still takes them for its own after a rollback.

A clone of the whole volume has the same inode and time. So each tally also has a rising number, which the folder stores first, and a folder that finds a higher one stops. If a clone writes a tally before its original writes the next, nothing tells them apart, and it is the original that stops and says so. The same holds for a copy from before the upgrade. Two that start within the same moment may each make a round first.

**The tests** are `a_snapshot_of_the_volume_writes_nothing_once_its_original_has_gone_on` and `a_backup_takes_the_writes_that_have_replaced_lost_ones`. It used to expect a copy in the original's place to go on unasked, and now expects the refusal first.

**The price.** A folder that is put back from an archive needs `backup start` again. `status` and the alert say so. A single node with a backup syncs its disk every 2 s.

**What remains open** is the clone that runs first. It has all that the original had, so to the node and to the store it is the original after a restart on another machine, as when a pod moves.
Telling them apart by the machine would stop the backup at every such restart. The test is `known_issue_3602_the_original_keeps_its_backup_although_a_clone_has_run_first`.

No rule can pass that test together with `a_snapshot_of_the_volume_writes_nothing_once_its_original_has_gone_on`. Both copy a folder, run it, put the copy in its place, and run that. One requires the second run to keep the backup, and the other to lose it. Only the operator knows which is the original.
