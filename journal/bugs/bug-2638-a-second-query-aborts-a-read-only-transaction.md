# Bug 2638: a second query aborts a read-only transaction

**How it showed.** Of 100 read-only transactions with four random reads, 40 got `ABORTED`, although nothing that they read was changed. None of 100 read-write ones did.
Two queries of one kind without an ancestor, and then a read of anything else, were enough. A query of two batches counted as two.

**The cause.** The second query is answered from the snapshot of the first one's guard. Its session was a copy of that guard, number included. One message drops a session or a guard by its number,
so letting the session go also dropped the guard. The next check found none, and took that for a change.

**The fix.** A session has no number of its own any more. The table gives a new one to whatever it keeps. The same 200 transactions then all succeeded.

**The test** is `no_order_of_reads_aborts_a_transaction_while_nothing_is_written`.
