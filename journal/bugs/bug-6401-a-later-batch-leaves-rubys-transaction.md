# Bug 6401: a later batch leaves Ruby's transaction

**Found by** an independent test of Google's Ruby client 2.15, at `b299f29f`.

**How it showed.** A transaction added 1 to each of 1,500 entities of one group, and a rival added 1,000 to one of them. Both committed, and that entity had 1.

**The cause.** The client asks for a query's later batches without its transaction. They were answered outside it, and the commit checked only the first 1,000 results.

**The fix.** For a library that we have not examined, the cursor of an unfinished batch names its transaction. A request that passes for the next batch and has no read options is read in that transaction, so the commit checks it. It is also read outside, and is answered only if the two agree. Once the transaction has ended, the cursor is an ordinary one.

| Option | Why not |
|---|---|
| Refuse the request | Ruby could then read no more than 1,000 results in a transaction, and a stored cursor would be refused for ever |
| Only put it back into the transaction | The same bytes can be a program's new query, which would be stale |
| Let the first batch observe the whole query | A program that reads only that batch would be aborted by writes that it never saw, and a read-only transaction would still mix two states |
| Do it for every library | Python and ndb leave a transaction on purpose, and Go's programs store such cursors |

Ruby also drops `EVENTUAL`. Such a batch counted as a new query, and could mix two states of a group. It is now tied to the earlier batches, as a current one is.

**The tests.** `a_batch_that_has_left_its_transaction_is_still_checked_by_its_commit` and `a_batch_that_has_lost_its_consistency_mixes_no_two_states`.

**The cost.** Such a batch is read twice. It gets `ABORTED` if its results have changed since the transaction's first read, also in a read-only one. The fix begins with `quorate cluster upgrade`, since an older node or gateway would refuse the longer cursor.
