# Bug 4003: a time that every clock has passed shows half a transaction

**Who found it.** An independent record of clients under faults, at `729cc945`.

**How it showed.** A node started with a clock that was 0.4 s slow, and was soon put right. 40 s later, a read-only transaction at a recent time read one account before a transfer at that node, and the other after it. 12 of 12 sums were wrong, and none of 6 with a right clock.

**The cause.** `WallClock` stamps with the system's time at its start, plus the boot clock, plus a correction. That is 0 while the median is within `TOLERATED_SKEW_US`, so an error of up to 0.5 s lasts until the process ends. A commit relies on its stamp being above every time that has been read.

**The fix** is that of bug 3052. The first read closes the time, so the transfer gets a higher version, whatever its stamp.

**The test** is `a_time_that_every_clock_has_passed_shows_whole_transactions`.
