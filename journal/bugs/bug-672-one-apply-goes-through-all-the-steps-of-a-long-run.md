# Bug 672: one apply goes through all the undo rows of a long run

**How it showed.** An independent review of the fix for [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) found it by reading, and a test of the store showed it.
A replica that catches up from the log confirms nothing meanwhile, so it gathers the undo rows of all those slots. The first apply after a confirmation read and deleted all of them, however many there were.
That apply counts as quick, so it could hold up a worker, or pass for a disk that hangs.

**The cause.** Deleting confirmed steps had no bound, because a recheck could not cope with a step that was half deleted.

**The fix.** The queue's row names the last confirmed slot, and a recheck stops there. So one write can delete a part: at most 256 rows, of which it reads about 1 MiB, and beyond that twice what it adds. It reads none if all are confirmed.
The following applies delete the rest, or the indexer's thread does once the group is quiet.

**The test** is `one_apply_does_not_go_through_all_the_steps_of_a_long_run`.

**The cost.** After a long catch-up, a busy group keeps confirmed undo rows for some more writes.
