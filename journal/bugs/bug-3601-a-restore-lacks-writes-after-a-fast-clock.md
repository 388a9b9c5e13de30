# Bug 3601: a restore to a time lacks writes after a fast clock

**Who found it.** An independent test of backups.

**How it showed.** One of three clocks was 100 s ahead while a node was down. After all clocks were right again, a restore to a time lacked three transactions in 11 of 24 accounts.

**The cause.** A restore stopped reading at the first increment whose time was 30 s past the wanted one. The fast clock had written such a time, and the writes came in later increments.

**The fix.** A restore reads every increment up to the end, or to a break. A least version in each index would be cheaper, but existing files have none.

By itself that would let one lost file cost all the history before it. So damage behind an increment that is 150 s past the wanted time only gives a warning. A restore can therefore still lack writes if a date was wrong by more than that, **and** a later file is damaged. `verify` fails for such a backup.

**The test** is `writes_are_found_behind_an_increment_that_a_fast_clock_has_timed`. `damage_to_a_much_later_file_does_not_stop_a_restore` guards the other side.

**The price.** A restore to an old time reads all later bases too, so at most as much as `verify` does, and holds all of one group's images in memory. A restore to the end reads what it did before. On three busy cores, with the files in memory, three alternating runs gave this. With 1 MB of later files, restoring a node took 0.10 to 0.16 s instead of 0.11. With 200 MB it took 0.41 to 0.61 s instead of 0.15 to 0.26. One small group took 0.04 to 0.05 s throughout.
