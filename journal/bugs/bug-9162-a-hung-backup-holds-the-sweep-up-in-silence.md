# Bug 9162: a hung backup holds the sweep up in silence

**Found by** an independent test of erasure.

**What happened.** The backup's folder hung during the first copy of a large group. Nothing left the tables afterwards, even after `backup stop`, and the status was healthy.

**The cause.** The round holds a view while it writes, the sweep passes over all that is newer than the oldest view, and the pass still counted as whole.

**The fix.** Only the silence has been ended: the sweep reports a view that has outlived twice the history. The view itself goes when the request times out, which takes 30 s and 10 s more for each megabyte, for each attempt. Revoking it would need every reader of a snapshot to check a flag under a lock, and has not been built.

**The tests.** `a_view_that_outlives_the_history_is_reported_until_it_has_gone` shows the report. `known_issue_9162_a_view_of_one_group_does_not_keep_anothers_deleted_data_beyond_the_history` shows the hold-up, and is expected to fail. It holds the view itself, in place of a round that hangs.

**The cost.** None.
