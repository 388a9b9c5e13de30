# Bug 713: a store with a table that cannot be opened is never set aside

**How it showed.** An independent review of [bug 751](bug-751-a-disk-that-fails-some-reads-condemns-its-store.md) made every attempt to open one table fail with `EIO`, as a damaged inode does.
The start failed with a passing error of the disk, so the node would have restarted for ever instead of being refilled.

**The cause.** The fix of 751 looked for a bad sector within the file, and found nothing wrong with a file that it could not open.

**The fix.** Opening the file is repeated as a read is, and counts as damage if it always fails with an error of the medium.

**The test** is `a_table_that_can_never_be_opened_counts_as_damage`.

**The cost.** None is known.
