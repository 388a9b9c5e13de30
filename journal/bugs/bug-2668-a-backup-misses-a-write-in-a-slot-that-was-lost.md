# Bug 2668: a backup misses a write in a slot that was lost

**How it showed.** We put an older copy of a single node's folder back in its place, and wrote to a group that the lost history had written too. `backup wait` and `verify` succeeded, but the backup had the lost write and not the new one.
A salvage also gives a group's last slots to new writes, so it could do the same.

**The cause.** A node that loads a shard's chain finds the groups to save by a scan. That compared only the numbers of their last slots. The group's next write would have mended it.

**The fix.** The digests are compared too. The scan shows the confirmed one, so only groups that differ or are unconfirmed cost a read.

**The test** is `a_backup_takes_the_writes_that_have_replaced_lost_ones`.
