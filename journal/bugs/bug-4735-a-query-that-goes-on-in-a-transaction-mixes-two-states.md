# Bug 4735: a query that goes on in a transaction mixes two states

**Found by** an independent test of the core, at `91b13ed6`. `729cc945` has it too.

**How it showed.** A Python job took chunks of one iterator inside its transactions. With over 4 MiB of results, it got one entity twice, and missed another.

**The cause.** Python asks for each batch in whichever transaction is open then. A transaction's query shows that transaction's state, whatever its cursor came from.

**The fix.** **This bug is open.** Demanding that the earlier batches still hold would abort, at every try, a job that changes what it has read, with a transaction for each page.

**The test.** `known_issue_4735_a_query_that_goes_on_in_a_transaction_shows_one_state`, which is expected to fail.

**The cost.** None.
