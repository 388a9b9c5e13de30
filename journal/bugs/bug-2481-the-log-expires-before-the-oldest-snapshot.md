# Bug 2481: a `read_time` of over 40 minutes ago can fail

**How it showed.** A review found it by reading. No test lasts an hour. In a real store whose hour was shortened to 12 s, 24 of 183 reads at 11 s ago failed, and none with the fix.

**The cause.** An earlier state is made of a snapshot and the log's entries after it. Snapshots had been thinned from one a minute to one in twenty, so the oldest is 60 to 80 minutes old. But the log still expired after 60 to 65.
A group that had been written in between could then not be read at any time before the next snapshot, which is 40 to 60 minutes old. The read got `FAILED_PRECONDITION`, unless another region's snapshots were out of step. No answer was wrong.

**The fix.** Age takes no part of the log that follows the oldest snapshot. A shortage of room still does, as the manual says. It now also says that deleted data stays for a third longer than `history_s`, which the snapshots had made true already.

**The test,** `the_log_is_kept_from_a_snapshot_that_is_as_old_as_the_period`, runs three hours against a model of the log. We have not run a real store for that long.
