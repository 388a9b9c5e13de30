# Bug 5002: a query without an ancestor that goes on in a transaction mixes two states

**Found by** an independent test of the clients, at `d8a6ed7f`.

**How it showed.** Python's iterator went on in a read-only transaction, and showed half of one group's commit. The transaction had queried the kind before, or had an earlier `read_time`.

**The cause.** A batch that stayed at the transaction's snapshot was compared with nothing. And the comparison assumed that each batch shows later states than the last, so it looked only at groups that had changed since.

**The fix.** Every later batch is compared, in all groups that have changed since either snapshot, or that either has taken back to its time.

**The test.** `a_query_without_an_ancestor_that_goes_on_in_a_read_only_transaction_mixes_no_states`.

**The cost.** A batch stays at its transaction's snapshot only while the nodes also have the last batch's session. Otherwise it is read and checked as a new read is.
