# Bug 4601: a transaction's reply need not repeat at its time

**Found by** the work on closed times.

**How it showed.** A transaction queried without an ancestor. A node with a slow clock then wrote below that reply's `read_time`.

**The cause.** Such a read is checked, and not cut. Its time was its highest version, which may not be closed yet.

**The fix.** A reply whose states share no known time has no `read_time`. A query without an ancestor, and any new read of a read-only transaction, first closes its highest version and checks once more, and names that time if nothing has changed. The independent check found this too, beside skewed clocks.
Closing within the transaction's own check would always give a time, but would lengthen the span in which any write aborts it.

**The test.** `a_reply_in_a_transaction_over_several_groups_repeats_at_its_time`.

**The cost.** After a write in the last 15 s, such a read takes a barrier and a close more. So a transaction that queries without an ancestor and then writes went from 446 ms at `7543ba6f` to 615 ms at `d8a6ed7f`, in `scripts/time_cuts.py`.
We found that by reading the commits between those, and by timing the steps at `d8a6ed7f` on a busy machine (medians of 11). The query took 322 ms just after a write, and 147 ms once its groups had been quiet for 25 s. The commit took 316 and 309 ms.
The difference fits a round to the farthest region (100 ms) and one to a majority (68 ms).
