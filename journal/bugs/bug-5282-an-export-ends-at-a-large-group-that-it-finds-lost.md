# Bug 5282: an export ends at a large group that it finds lost

**Found by** an independent test of the operator's tools.

**How it showed.** A group of over 1 MiB had a bad block that nobody had met. The export tried for 30 s, and ended with 17 of 100 sound groups.

**The cause.** Such a group is read by queries, and [only a scan's failure](bug-3071-one-lost-group-fails-its-projects-export.md) counted as a group that is left out.

**The fix.** A query that stays unavailable leaves its group out too. The file may have a part of that group, so it is not tried again, and no later bookmark is saved. The export writes all other groups, names that one, and fails.

**The test.** `an_export_that_finds_a_large_group_lost_writes_all_others`.

**The cost.** In an outage, an export can take 30 s more to fail for each large group of the page that it has.
