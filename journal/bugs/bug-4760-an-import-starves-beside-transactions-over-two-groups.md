# Bug 4760: an import starves beside transactions over two groups

**Found by** an independent test of the operator's tools. No release had it.

**How it showed.** An import of 40 users failed with `ABORTED` after 33 s, beside 15 transactions a second that each wrote two of them.

**The cause.** Since the fix of 3300 a batch is one transaction of up to 256 groups. Any older transaction that met one of its locks cancelled it, and each retry was as wide, and again the youngest.

**The fix.** An aborted batch is split eight ways, down to single groups, which take no lock. Only those are sent again whole.

**The test.** `a_batch_whose_locks_are_always_taken_is_written_group_by_group_and_once`.

**The cost.** None without an abort. A batch that is split uses up to eight connections.
