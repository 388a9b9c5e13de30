# Bug 4052: ndb does not run an aborted transaction again

**Who found it.** An independent test of the clients.

**How it showed.** A rival wrote between two reads of a transaction. ndb slept for seconds and raised `RetryError`, after one run.

**The cause.** The read got `ABORTED`, after which ndb repeats only the read. It runs the transaction again after a code that it takes for lasting.

**The fix.** At the port of nodes and gateways, ndb's read in a transaction gets `FAILED_PRECONDITION` instead, with the same words.

**The test** is `test_ndb_runs_a_transaction_again_whose_read_is_aborted`.

**The cost.** None.
