# Bug 491: two attempts to keep a copy aside leave an empty file

**How it showed.** The crash test `a_sync_that_fails_at_any_step_acknowledges_nothing_that_it_did_not_save` failed once, in trial 7. After a power cut, a copy that the store had
promised to keep in `diverged/` was an empty file. Such a copy can hold the only record of an acknowledged write.

**The cause.** Two threads saved the same copy at the same time, through the same draft. The second emptied the draft and wrote it again while the first was syncing it.
The second's sync failed, and the first then gave the draft its final name.

**The fix.** One copy is saved at a time.

**The test.** `a_second_attempt_to_save_a_copy_does_not_spoil_the_first` forces the overlap. The crash test is unchanged.

**The cost.** A checkpoint that has a copy to keep aside may wait for a repair that is saving another.
