# Bug 10005: a group that has moved has no past until a checkpoint

**This bug is open, and no fix has been tried.** It refuses calls, and no answer was wrong.

**Who found it.** An independent test of the core. `8ca22a63` has it too.

**How it showed.** One node was added to each region. Ten seconds after the last move, 14 of 25 current queries without an ancestor, 3 of 35 lookups of 300 groups, all three exports, and 31 of 60 reads at the time of a recent write failed. That ended by itself after about 100 s.

**The cause.** `Store::view_at` replays logged entries from a checkpoint's snapshot. A group that has come as a page is in no snapshot, and the log lacks its earlier entries. The same shards move in every region, so none has a base until its next checkpoint, which a quiet store takes after 300 s.

**What a fix needs.** Either a checkpoint soon after an install, or a replay that begins from the logged page. With the first, `Moments::note` must keep that snapshot, which it would drop at the next checkpoint, and many moves must share one checkpoint.

**The test** is `known_issue_10005_a_group_that_was_just_installed_has_its_states_since_then`, in the store's tests.
