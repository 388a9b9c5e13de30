# Bug 3614: a backup skips writes while it copies a shard afresh

**Who found it.** An independent test of backups.

**How it showed.** An older file of a shard was hidden for a moment, and then put back. A restore then succeeded with 17 of a transaction's 100 writes, while `status` and `verify` passed.

**The cause.** A writer that missed a file began a first sweep, which saves no changes of the groups that it has yet to reach. But the old bases stayed listed, and the shard's time went on advancing. With the file back, a restore read an old base, and took the files after it for complete.

**The fix.** After such a *break*, the shard's time stands still until the sweep has ended (`Draft::complete_until`). The time in between is recorded as a gap, so a restore to it is refused. Earlier times can still be restored.
Since the fix of [bug 3603](bug-3603-one-missed-file-ends-a-backups-history.md), a file that is missed only once causes no break.

**The test** is `the_end_stays_restorable_while_a_shard_is_copied_afresh`. This entry was written later, from `2fbeef9d`, and no record says that the test was seen to fail without the fix.

**The price.** After a break, the backup's end stays behind for as long as the sweep takes, and the times in between can never be restored.
