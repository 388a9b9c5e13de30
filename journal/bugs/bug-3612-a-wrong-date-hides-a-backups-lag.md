# Bug 3612: one start with a wrong date hides the backup's lag

**Found by** an independent test of backups.

**How it showed.** `quorate serve` ran for 25 s with its date a month ahead. Afterwards `status` showed no lag even while nothing was saved, and a restore to the present gave stale data. Retention went by the wrong date too.

**The cause.** A tally's time never fell, and the lag stopped at zero. A base expired by the wall clock alone.

**The fix.** The end is set back with the clock. If versions keep it ahead, the lag counts from when the last complete rounds were asked for. A base expires only once it is old in the cluster's running time too. See [the decision](../storage/a-backups-time.md).
A first fix kept the wrong time, and only noted the true one beside it. That left bugs 4211, 4212, 4216 and 4217.

**The test.** `after_a_wrong_date_the_backup_claims_only_what_it_has` and `a_wrong_date_lets_no_history_expire`. The first used to write under the wrong date, and still expect the true present to be restorable. That case is now bug 4217's test.

**The cost.** History stays longer by the time for which the cluster was down. Bases that version 12 wrote still expire by the date.
