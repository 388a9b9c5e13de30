# Bug 3612: one start with a wrong date hides the backup's lag

**Who found it.** An independent test of backups.

**How it showed.** `quorate serve` ran for 25 s with its date a month ahead. Afterwards `status` showed no lag even while nothing was saved, and a restore to the present gave stale data.

**The cause.** A tally's time never falls, and the lag stopped at zero.

**The fix.** If that time is over 150 s ahead, the tally also says when the last complete rounds were asked for. `status`, the metric and restores to a time go by that, until a round passes the wrong time. Lowering the time itself would make a restore to the end cut off the transactions of the wrong date, and all later writes to their groups.

Bugs 4211, 4212, 4216 and 4217 have the same root. Two more things remain. Retention still goes by the wrong date while it lasts, and may delete history early. And until the first complete rounds, the backup claims the time at which it noticed the wrong date.

**The test** is `after_a_wrong_date_the_backup_claims_only_what_it_has`.

**The price.** None.
