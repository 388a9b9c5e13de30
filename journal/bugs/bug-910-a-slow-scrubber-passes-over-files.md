# Bug 910: a slow scrubber passes over files

**How it showed.** On a busy machine, `scrubbers_find_bad_bits_in_three_regions_in_different_groups_and_in_the_same_one` failed in about one run of eight. A scrubber with a period of two seconds did not find a bad file in a minute.
We found the cause by reading. An independent review could not make the test fail by load alone, in 115 runs with up to six clusters on three cores.
It failed in the same way in 2 runs of 8 when each read of the scrubber's thread was delayed by 0.5 ms, and with the fix in none of 8.
With a delay of 2 ms it failed despite the fix, because of [bug 843](bug-843-a-long-vote-log-takes-the-scrubbers-time.md), which is also what made the scrubber so slow.

**The cause.** Each file has a fixed moment in the period. A scrubber that had fallen a whole period behind began each step one period before the present, and so left out the moments that had gone by while it worked and rested.
At half the necessary speed it read the same half of the files in every period, and never the others. Damage there stayed until a read or a compaction met it.

**The fix.** A scrubber that is behind leaves out only whole periods, and goes on with the next file in turn (`Step::after`).

**The test** is `a_scrubber_that_is_too_slow_for_its_period_still_reads_every_file_in_turn`. Without the fix, 498 of its 1,000 files are never read. The process test is unchanged.

**The cost.** `scrub_lag_seconds` can now reach two periods in place of one. After a long stop, a node can read its files twice before it has caught up.
