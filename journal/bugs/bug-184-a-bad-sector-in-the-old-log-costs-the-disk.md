# Bug 184: a bad sector in the old log cost the disk

**How it showed.** An old segment with an unreadable sector was recycled. The node restarted before it had written that far, and set its whole store aside.

**The cause.** Opening reads the prepared segments to their ends, in search of later frames, and took any error for damage.

**The fix.** An error counts only if it is within the log, or just where the log ends, since it may then hide a frame. To make that case rare, a segment is read through before it is recycled, and deleted if that fails.

**The test.** `a_bad_sector_beyond_the_end_of_the_log_costs_nothing_and_one_within_it_is_never_taken_for_its_end`.

**The cost.** Each recycled segment is read once, so a busy log is read about as fast as it is written. That was not measured. The reading [has since gone](../storage/what-an-apply-costs.md#what-did-not-help-or-was-left).
