# Bug 3604: a failed update leaves a gap in a healthy backup

**Who found it.** An independent test of backups.

**How it showed.** Transactions looked up users who did not exist, and wrote nothing. Those users signed up after the logs had been trimmed. Then 24 of 25 times could not be restored, with no fault at all.

**The cause.** The backup left out groups that had slots but no version, to spare itself the fences. At such a group's first write, the log no longer began at slot 1, so an image marked a gap.

**The fix.** Those groups are saved like any other. If the log lacks their first slots, their image marks no gap, since they have no history. A fence cannot be told from a user's group by its id or by its rows, so fences are saved too.

**The test** is `the_first_write_of_a_group_with_older_slots_leaves_no_gap`.

**The price.** The backup has each transaction's referral, and a restore executes it. On three busy cores, with the files in memory, three alternating runs gave this. A transaction that reads, and writes 200 bytes, takes 399 bytes instead of 334 among 200, and 356 instead of 301 among 5,000. Restoring the 200 takes 0.10 s as before, and the 5,000 take 0.21 s instead of 0.15.
