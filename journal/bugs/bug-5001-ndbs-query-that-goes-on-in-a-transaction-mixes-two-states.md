# Bug 5001: ndb's query that goes on in a transaction mixes two states

**Found by** an independent test of the clients, at `d8a6ed7f`.

**How it showed.** An iterator was made outside a transaction and used inside one. With 1,001 results it gave one entity twice, and missed another.

**The cause.** The fix of bug 4735 covered only clients that give their programs unfinished cursors.

**The fix.** Every later batch in a transaction is tied to the earlier ones.

**The test.** `ndbs_query_that_goes_on_in_a_transaction_mixes_no_states`.

**The cost.** That of bug 4735, now for all clients. A batch of the same version as the last costs nothing more.
