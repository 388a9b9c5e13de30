# Bug 4213: gaps that version 12 left are not listed

**Found by** an independent test of the fixes to backups.

**How it showed.** `backup status` and `verify` listed no gap, and a restore into it was refused.

**The cause.** Gaps were listed only in tallies, and only as they arose.

**The fix.** `verify` also finds gaps and breaks in the increments. A keeper does so once if it takes over a tally that does not say that it has them all, as after an upgrade or a rollback.

**The test.** `the_increments_show_every_time_that_is_refused` and `gaps_that_no_tally_lists_are_found_in_the_increments`.

**The cost.** `verify` reads each index twice, and a keeper all of them once after the upgrade.
