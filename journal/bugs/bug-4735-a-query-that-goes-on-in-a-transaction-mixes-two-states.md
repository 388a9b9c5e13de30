# Bug 4735: a query that goes on in a transaction mixes two states

**Found by** an independent test of the core, at `91b13ed6`. `729cc945` has it too.

**How it showed.** A Python job took chunks of one iterator inside its transactions. With over 4 MiB of results, it got one entity twice, and missed another.

**The cause.** Python asks for each batch in whichever transaction is open then. A transaction's query shows that transaction's state, whatever its cursor came from.

**The fix.** Such a batch follows the rule of bug 415: either the earlier state has the same batch, or the transaction's state has the same earlier batches. Otherwise it gets `ABORTED`.
The earlier state is read at the version in the cursor, since its snapshot may have ended with its transaction. Demanding only the second would have aborted every job that changes what it has read.

**The test.** `a_query_that_goes_on_in_a_transaction_shows_one_state_or_is_aborted`.

**The cost.** A batch in another state is read two or three times. A job that changes what it has read is aborted once the history no longer has its first state, as it is outside transactions.
