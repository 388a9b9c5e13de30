# Bug 4212: a wrong date hides a gap

**Who found it.** An independent test of the backup's fixes.

**How it showed.** A node had run a day ahead. After a later gap, `status` went on calling the present restorable, while restores lacked every write to that group.

**The cause.** The gap is dated by the increments' time, which was in the future. The fix of bug 3612 moved the end on regardless.

**The fix.** The end stays where it was, and `status` says that the backup needs a new URL. It fails after a minute, as for any lag.

**The test** is `after_a_wrong_date_the_end_does_not_move_into_a_gap`, which tests only the rule.

**The price.** Such a backup restores no later time until the wrong date has come.
