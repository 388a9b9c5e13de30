# Bug 9356: nothing expires at a store that refuses checksums

**Who found it.** An independent comparison with what Google's exports and S3's library really do.

**How it showed.** With an empty `AWS_CHECKSUM_ALGORITHM`, as the manual advises for such a store, every delete failed. Both statuses were good.

**The cause.** The library's request that deletes several files always has the checksum's header. A failed delete was only logged.

**The fix.** Without checksums, files are deleted one by one. Whatever the cause, `backup status` shows a failed delete, and both statuses fail once the oldest garbage has outlasted the promise. See [the design](../storage/the-backups-garbage-is-found-from-what-is-stored.md).

**The test** is `without_checksums_files_are_deleted_one_by_one`, with `a_delete_that_keeps_failing_is_reported_and_stops_no_round` and `garbage_is_overdue_soon_after_two_retention_periods`.

**The cost.** The statuses also fail for a bucket that forbids deleting on purpose, unless its retention is long enough.
