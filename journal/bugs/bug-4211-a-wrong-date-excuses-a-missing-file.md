# Bug 4211: a wrong date excuses a missing file

**Found by** an independent test of the fixes to backups.

**How it showed.** A node had run a day ahead for 8 s. A later file was lost, and a restore to a time after it succeeded with one of five messages.

**The cause.** The fix of bug 3601 passes over damage behind a much later increment, and an increment's time never fell.

**The fix.** An increment says which time it has closed, and a restore needs exactly the files up to the first that has closed its own. The margin remains only for increments that close nothing, and not behind one whose successor has an earlier time. A first fix held only until the calendar reached the wrong date.

**The test.** `a_time_from_a_wrong_date_excuses_no_missing_file` and `a_wrong_date_excuses_no_missing_file_once_that_date_has_come`.

**The cost.** None. A restore to a time reads fewer files.
