# Bug 9202: a later batch leaves Ruby's lost read-only transaction

**Found by** an independent test of the clients.

**How it showed.** A gateway restarted between two batches. The transaction saw half of a transfer, and committed.

**The cause.** The port took `ABORTED` to mean that the cursor had outlived its transaction, and answered from the present.

**The fix.** It does so only if the client has ended the transaction, or if that began over 270 s ago. A read after a refused commit now has words of its own, so that it counts as ended.

**The test** is `a_batch_does_not_leave_a_read_only_transaction_that_has_been_lost`.

**The cost.** For 270 s, a stored cursor from the unfinished batch of a transaction that nobody knows gets `ABORTED`.
