# Bug 5210: a read-only transaction's second query is aborted

**Found by** an independent test of the fix of bug 5002, which had caused it.

**How it showed.** A read-only transaction ran two queries of one kind without an ancestor. After a write, the later batches of the second got `ABORTED`.

**The cause.** The session of a batch that stays at a snapshot kept the identity of the query that had taken it. So the next batch did not find its session.

**The fix.** It gets its own query's identity.

**The test.** `all_batches_of_a_read_only_transactions_second_query_stay_at_its_snapshot`.

**The cost.** None.
