# Bug 10851: `backup erasures` lists nothing while the backup is stuck

**Who found it.** An independent test of the fix of bug 9260. No release has had it.

**How it showed.** With two of three regions lost, which is when one restores, the command failed without a line, although the backup had the erasure.

**The cause.** It gave up when its wait for the backup failed.

**The fix.** It prints the list and the backup's end, and only then fails.

**The test** is `erasures_are_listed_although_the_backup_does_not_get_on`.
