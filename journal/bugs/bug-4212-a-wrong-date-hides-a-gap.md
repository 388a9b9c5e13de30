# Bug 4212: a wrong date hides a gap

**Found by** an independent test of the fixes to backups.

**How it showed.** A node had run a day ahead. After a later gap, `status` went on calling the present restorable, while restores lacked every write to that group.

**The cause.** The gap is dated by the increments' time, which was in the future.

**The fix.** The increments' time is set back with the backup's end, so the gap has true times. See [the decision](../storage/a-backups-time.md). A first fix only stopped the backup, and said so.

**The test.** `a_gap_after_a_wrong_date_ends_at_the_true_time`.

**The cost.** None.
