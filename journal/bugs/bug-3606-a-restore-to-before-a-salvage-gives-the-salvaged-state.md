# Bug 3606: a restore to before a salvage gives the salvaged state

**Who found it.** An independent test of backups.

**How it showed.** The time that `backup wait` had printed gave ten messages. After a salvage that gave them up, the same restore gave none, silently.

**The cause.** A reader took an image for every time from its version on, and a salvaged image has an old version. Its gap also seemed to begin too early, since the writer had not heard of the time that `wait` had promised (bug 2300).

**The fix.** If an image's version is not above both the state before it and the beginning of its gap, the group has gone back at an unknown moment. Such an image counts only from the round that took it. Earlier times get the earlier state as far as the backup was complete, and are refused after that. The backup's end passes that round's time in one step. Increments have always had their rounds' times, so old backups are read by the same rule.

The tally now lists the gaps that the end has passed, and `status`, `wait` and `verify` show them. A keeper of version 12 drops that list, but restores into a gap are still refused.

**The test** is `a_time_before_a_salvage_never_gives_the_salvaged_state`, and with real processes `an_older_folder_leaves_the_times_before_it_as_they_were_and_its_gap_is_shown`.

**The price.** After a gap, the end waits for one more round of every shard, which is up to 10 s.
