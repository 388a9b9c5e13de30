# Bug 4007: another project's delete aborts a transaction

**Who found it.** An independent test of reads and transactions, at `729cc945`.

**How it showed.** A transaction queried a kind without an ancestor. Another project wrote a root entity of a kind with that name, and deleted it. The transaction was aborted, in 16 of 16 tries.

**The cause.** An empty group did not show whose it was, and the check took any deletion in a second slot for a conflict.

**The fix.** [The check judges every write by itself](../transactions/a-check-retraces-every-write.md), and another project's entity gives nothing to the answer. Usually the guard [does not even note the group](bug-3752-idle-indexes-take-gigabytes.md).

**The test.** `global_queries::checks::a_neighbours_entity_that_comes_and_goes_aborts_no_query_of_its_kind`.

**The cost.** None of its own.
