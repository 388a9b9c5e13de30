# Bug 9256: a restore of a running backup cannot go on after a crash

**Who found it.** An independent test of the operator's tools.

**How it showed.** `serve --restore-from` was killed. Neither the same command nor the `--time` that its error named was accepted.

**The cause.** [Bug 2660's fix](bug-2660-an-interrupted-restore-passes-for-one-to-another-time.md) compared the backup's end too, which had moved meanwhile.

**The fix.** Two restores without `--time` count as the same. The node goes on with the moment in its map, and warns that it lacks the backup's later writes. The named time is still refused, because the latest state is not exactly that of any time, and the error now says so.

**The test** is `a_restore_of_the_latest_state_goes_on_although_the_backup_has_grown`.
