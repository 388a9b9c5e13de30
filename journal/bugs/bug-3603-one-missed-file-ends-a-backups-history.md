# Bug 3603: one file that is missed once ends the backup's history

**Who found it.** An independent test of backups.

**How it showed.** A shard's newest file was hidden while a node restarted, and then put back. No earlier time could be restored any more, and `verify` called the backup sound.

**The cause.** The writer began afresh with an empty list of bases, and readers went by the last file's list alone.

**The fix.** A writer that cannot read the chain reports that, and other regions try. It makes a *break* only once the same file has failed for 20 s. The break carries over the bases of the newest file that can be read, so `verify` names the missing one.
Readers also look before and behind a break for bases that it does not list, which brings back the history of backups that version 12 has cut off. A file of a newer release is an error of its own, and never causes a break.

Stopping the backup until an operator acts would have been simpler, but leaves new writes without any.

**The test** is `the_history_outlasts_a_newest_file_that_is_missed_once`, with `the_history_is_found_again_after_a_writer_has_seen_no_file_of_a_shard`. The seeded test `whatever_befalls_the_files_a_time_is_restored_exactly_or_refused` found a hole in the first fix: a second break can miss the one file that lists the first one's base.

**The price.** A file that is really lost holds the backup up for 20 to 30 s more.
