# Bug 825: unfinished queries hold views that nobody counts

**How it showed.** An independent review of the fix of [bug 824](bug-824-a-view-of-the-last-confirmed-state-takes-any-amount-of-memory.md) found it in the code. An unfinished query keeps its view for ten minutes after its last use, and is counted as 4 KiB.
At a node without a majority, each such query could hold a view of its own, of up to 32 MiB.

**The cause.** The worker counted only the views in its own table. Reads that came together each had a view made, and each took the place of the one before. The table is also emptied whenever the majority is back.

**The fix.** Reads of one state share the first view that is made of it. A view of over 16 KiB counts against its partition's 16 MiB for as long as anybody holds it.

**The tests** are `reads_that_come_together_share_the_view_that_the_store_has_made` and `a_view_counts_for_as_long_as_a_query_holds_it`, in `worker/earlier.rs`. The case has not been run with real processes.

**The cost.** An abandoned query can keep new large views out of its partition until it expires, and reads that need one are refused meanwhile. That is a part of known issue 505.
A smaller view that only a query holds was still counted as 4 KiB, although it may take 16 KiB more, until [bug 993](bug-993-the-views-of-confirmed-states-raise-the-sum-of-the-limits.md).
