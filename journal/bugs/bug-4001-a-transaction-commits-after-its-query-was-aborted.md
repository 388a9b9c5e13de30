# Bug 4001: a transaction commits after its query was aborted

**Who found it.** An independent test of reads and transactions, at `729cc945`.

**How it showed.** A transaction asked for a later batch of a query without an ancestor, and got `ABORTED`. Its commit then succeeded.

**The cause.** Each path that aborted a read ended the transaction by itself, and this one did not.

**The fix.** `Call::read_within` ends the transaction whenever any of its reads gets `ABORTED`, and the paths beneath it no longer do. If a commit has come first, the read gets another error.

**The test.** `global_queries::checks::a_transaction_whose_query_was_aborted_never_commits`.

**The cost.** None.
