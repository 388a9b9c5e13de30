# Bug 173: a refused call makes the sound copies useless

**How it showed.** Two regions with sound copies of a group were cut off, and the other three had bad blocks in it. After one call that failed, and some traffic in other groups,
the group could never be served again.

**What caused it.** The three damaged copies were a majority, so they chose a slot, moved their heads past it and deleted their votes. The entry was then only in their vote logs,
which were trimmed for space. No sound copy could ever be as far on.

**How it was fixed.** Trimming passes over every segment that holds a record or an entry of a damaged group (`maintenance/spared.rs`), whether it was executed before the damage or passed
over afterwards. A damaged leader no longer proposes changes of the lease regions, and a replica that cannot catch up refuses its clients, so a lost group's log stops growing.
We did not copy the entries out, since that needs a second format and a sync for each group.

**Which test shows it.** `the_entries_of_a_damaged_group_outlast_any_other_writes_until_it_is_repaired`, among the store's tests.

**What the fix cost.** Disk space while a group stays damaged: at most the log's own limit again, and 1 GiB. Beyond that the newest of those segments are trimmed like any others.
