# Bug 4211: a wrong date excuses a missing file

**Who found it.** An independent test of the backup's fixes.

**How it showed.** A node had run a day ahead for 8 s. A later file was lost, and a restore to a time after it succeeded with one of five messages.

**The cause.** The fix of bug 3601 passes over damage behind a much later increment, and an increment's time never falls.

**The fix.** That time counts only if the shard's last increment has passed it. This is partial: once the calendar has passed the wrong date, such a file is excused again, with a warning. Closed times in the increments would end that.

**The test** is `a_time_from_a_wrong_date_excuses_no_missing_file`.

**The price.** One more read of an index for each shard.
