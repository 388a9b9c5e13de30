# Bug 4195: a folder that version 12 left behind votes

**How it showed.** An independent review of the fixes to recovery repeated bug 3551 with a first machine that had last run version 12, and removed the setting there. The write was lost again.

**The cause.** A counter in memory that version 12 wrote does not say whether it has a durable partner. And beside dark regions, the counter had vouched for the copy, under its original's incarnation.

**The fix.** The counter never vouches for an unmarked copy. That still counts as the same disk, but recovers from its peers, which fences the original. Doubting every counter of version 12 would have cost each upgrade a recovery.

**What remains.** A node that last ran version 12 on a machine must not be started there again, before a reboot, with both an old folder and the setting removed. That is unsafe if it went on elsewhere without a recovery: under version 12, or on its very folder beside dark regions. Nothing on that machine shows this. The changelog has the step.

**The test** is `a_folder_that_was_left_behind_does_not_vote_without_its_durable_counter`. `known_issue_4195_a_counter_of_version_12_passes_no_old_disk_without_its_durable_partner` shows what remains, and is expected to fail.

**The cost.** A move by copying beside dark regions needs `prepare-move`.
