# Bug 843: a long vote log takes all of the scrubber's time

**How it showed.** An independent review of the fix of [bug 910](bug-910-a-slow-scrubber-passes-over-files.md) delayed each read of the scrubber's thread by 2 ms, as a busy disk would, and ran six clusters on three cores.
`scrubbers_find_bad_bits_in_three_regions_in_different_groups_and_in_the_same_one` still failed in 2 runs of 12, and most of the others took about a minute.

**The cause.** The scrubber read the vote log at the end of every step, also when it was behind, and then rested three times as long. Until the next checkpoint the log only grows.
So each step took longer than the last, and the few steps of one period could take minutes. With the default period a step lasts ten minutes, so it takes a short period or a very slow disk.

**The fix.** The log is left alone for seven times what reading it took. So it has at most half of the scrubber's time, and the steps that are overdue follow one another at once.

**The test** is `a_log_that_is_slow_to_read_leaves_half_of_the_scrubbers_time_to_the_files`. The process test is unchanged. With the same delay and load it passed 18 times of 18, each in under 20 s,
and without the delay 30 times of 30.

**The cost.** A log that takes over an eighth of a step to read is read less often than once in each step. With the default period, that is a log that takes 74 s.
