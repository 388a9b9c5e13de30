# Bug 6053: emptying the trash makes every device begin again

**Who found it.** An independent trial as a user, at `b299f29f`.

**How it showed.** After 2,200 deletions, a device that had been in step a second earlier got `OUT_OF_RANGE`.

**The cause.** A group kept 2,048 deletions, however recent they were.

**The fix.** [Deletions are remembered by time](../transactions/deletions-by-time-and-erasure.md).

**The test** is `a_group_tells_all_deletions_of_thirty_days_and_never_only_some`.
