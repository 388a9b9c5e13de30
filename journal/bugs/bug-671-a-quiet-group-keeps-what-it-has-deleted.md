# Bug 671: a quiet group keeps what it has deleted

**How it showed.** An independent review of the fix for [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) found that a group kept up to 16 KiB of undo rows until its next write, which a deleted group never gets.
Those rows held the deleted entities, so deleted mail stayed on every disk, which made [known issue 46](bug-46-deleted-groups-stay-for-good.md) worse.
After 40,000 tiny root entities had been made and deleted, a rebuilt node's tables took 478 bytes for each. They had taken 307 before there were undo rows, and take 309 with this fix.
Undo rows of any size stayed if the state had arrived in several pages, if its record had left memory before the confirmation, or if the node restarted before its next checkpoint.

**The cause.** Small steps were left for the next apply on purpose. Large ones were deleted only if the record in memory had the queue's row, and that deletion was neither logged nor repeated by a replay.

**The fix.** Saving the confirmation of a group's present state deletes all its undo rows. That usually happens in memory, before any checkpoint has written them. If it needs the disk, or the group is locked, the indexer's thread does it.
A replay does the same when it comes to that confirmation. An empty queue begins at number zero again, so a quiet group's writes reuse the same few keys, and no query's range includes them.

**The tests** are `a_quiet_group_does_not_keep_what_it_has_deleted` and `confirmed_steps_are_deleted_wherever_they_are`. `the_confirmation_of_another_copy_deletes_nothing` guards the other side.

**The cost.** Each confirmation of a quiet group makes one more version of its record, and counts towards the next checkpoint as an apply does. A replay reads the record for each saved confirmation. The queue's empty row takes 5 bytes in every group.
The cost in speed has not been measured.

Undo rows still wait for the group's next write or confirmation if this replica has not heard that it is confirmed, if over 262,144 groups wait for the indexer's thread, or if a restart finds the confirmation in a checkpoint and not yet the deletion.
