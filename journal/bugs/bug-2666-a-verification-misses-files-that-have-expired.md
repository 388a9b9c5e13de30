# Bug 2666: a verification misses files that have expired

**How it showed.** We found it by reading, beside [bug 2665](bug-2665-retention-deletes-the-only-state-that-can-be-restored.md).

**The cause.** `backup verify` fixes each shard's last file when it begins, and reads from the oldest base that this file lists. A running backup deletes a base of each shard about daily. So a verification that takes hours would often call a sound backup damaged.

**The fix.** If a shard fails, and a newer file says that its oldest base has expired meanwhile, the shard is verified again as it is by then.

**The test** is `a_file_that_expires_while_a_backup_is_verified_is_not_missed`. A file that is really missing is still named.
