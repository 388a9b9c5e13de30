# Bug 4217: a write under a wrong date takes later ones out of restores

**Found by** an independent test of the fixes to backups.

**How it showed.** One group was written a day ahead. Its later writes were in no restore to a time. A later transaction with a second group was in no restore at all, nor were their writes after it. `status` passed, and `wait` failed.

**The cause.** The group's versions stay in the future, and a restore cuts a group at a shared version above the backup's end.

**The fix.** A shard claims no time that is far below a version which it has saved. A single node then closes that version in all shards, and the end goes there. The true times in between are listed as a gap, and refused. Several regions do so only if a round has closed the wrong date already. Otherwise their end waits, and `status` says why (bug 923). See [the decision](../storage/a-backups-time.md).

**The test.** `writes_after_one_from_a_wrong_date_are_restored_or_their_time_is_refused` and `no_time_is_claimed_that_lacks_a_write_from_a_wrong_date`.

**The cost.** All of that node's later update times are then in the future, and not only one group's. Until the date comes, a `read_time` or a `--time` must be one of those update times.
