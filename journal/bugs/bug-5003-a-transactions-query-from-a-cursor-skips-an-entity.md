# Bug 5003: a transaction's query from a cursor skips an entity

**Found by** an independent test of the clients, at `d8a6ed7f`. The fix of bug 4735 had caused it.

**How it showed.** A transaction's query from an unfinished cursor missed an acknowledged entity, and the transaction committed.

**The cause.** If the earlier state gave the same results, its cursor was handed out. But two batches that run out of work can have the same results and stop at different places. Nobody read the stretch between them in the transaction's state.

**The fix.** The cursor names the earlier state, and the nearer of the two places.

**The test.** `a_transactions_query_from_a_cursor_skips_nothing_when_its_batches_run_out_of_work`.

**The cost.** None.
