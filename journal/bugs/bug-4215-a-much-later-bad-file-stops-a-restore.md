# Bug 4215: a much later bad file stops a restore

**Found by** an independent test of the fixes to backups.

**How it showed.** A restore was refused for 17 of 32 files that were begun 160 s after its time, and then cut short.

**The cause.** The bases were taken from a shard's last file, and the cluster's own groups were read to the end.

**The fix.** The bases come from the newest readable file, and a restore stops at the increment that has closed its time. If a later file of the own groups is damaged, the point ends that shard before it, with a warning. Letting each founder pass over the damage would give different groups to those that see different files.
More seeds of the test of lost files found a sibling: if the file before a break was lost, a restore said that the backup began later, and did not name the file.

**The test.** `no_file_after_the_one_that_has_closed_a_time_stops_its_restore`.

**The cost.** Such a restore lacks the ids that were reserved after its time, as one to the end lacks those after the end (bug 3101).
