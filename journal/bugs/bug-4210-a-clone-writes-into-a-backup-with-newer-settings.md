# Bug 4210: a clone writes into a backup with newer settings

**Who found it.** An independent test of the backup's fixes.

**How it showed.** After a snapshot, the original repeated `backup start`. A clone of the snapshot then wrote its deletes into the backup.

**The cause.** The fix of bug 3602 compared only tallies of the same settings.

**The fix.** A tally of later settings stops a folder too. `backup start` clears the mark of a start that a fast clock has dated later. Settings are still ordered by the clock.

**The test** is `a_snapshot_of_the_volume_writes_nothing_once_its_original_has_other_settings`.

**The price.** None.
