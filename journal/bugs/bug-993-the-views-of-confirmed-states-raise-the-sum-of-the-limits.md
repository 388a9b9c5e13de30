# Bug 993: the views of confirmed states raise the sum of the limits

**How it showed.** Promise L2 gives 5.5 GiB for requests with eight workers. After the fixes of bugs [505](bug-505-a-restarted-node-refuses-a-snapshot-read.md) and
[824](bug-824-a-view-of-the-last-confirmed-state-takes-any-amount-of-memory.md), the table in the operations guide added up to 5.9 GiB. No run has come near either figure.

**The cause.** The views that the store makes at a node without a majority had a limit of their own, of 48 MiB for each partition. A small one that only a query held was not counted at all
([bug 825](bug-825-unfinished-queries-hold-views-that-nobody-counts.md)).

**The fix.** Those views now come out of the snapshots' 192 MiB. All partitions count theirs together, small ones included, for as long as anybody holds them, and keep none beyond 128 MiB (`worker/earlier.rs`).
Whenever one is added, every worker drops the snapshots that no longer fit in its part of the rest. A node that has its majority makes no such views, and has as many snapshots as before.

**The tests** are `the_views_that_the_store_has_made_and_the_snapshots_take_192_mib_together` and `a_small_view_counts_for_as_long_as_a_query_holds_it`. The case has not been run with real processes.

**The cost.** A node without a majority refuses a snapshot read that needs a new view of over 16 KiB once its views take 128 MiB, where eight partitions could have had up to 384. That is a part of known issue 505.
While it has such views, it keeps fewer snapshots, so its idlest transactions and queries lose theirs sooner. As before, a view is not counted while a thread is still working it out.
