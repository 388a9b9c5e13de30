# Bug 4851: a backup moves versions to a date that no write had

**Found by** an independent test of the fixes to backups, before their release.

**How it showed.** `quorate serve` had run a day ahead without a write, either under `729cc945`, or while `backup start` was called. Afterwards every write got a version of that date.

**The cause.** Rounds closed more than real versions: the time of the first copy, and the time of an increment of version 12, which stood in for its versions.

**The fix.** A single node closes only what versions need. If an increment of version 12 has a future time, the round reads the groups' real versions. A backup whose first copy or gap ties its end to an unclosed future time makes no rounds, and says so. It stays restorable as it was.

**The test.** `a_backup_that_was_begun_under_a_wrong_date_moves_no_version_there`. The case of the upgrade was checked only with the old release's program, which the tests do not have.

**The cost.** Such a backup needs a new URL.
