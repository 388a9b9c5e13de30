# Bug 10102: a single-use transaction ignores its previous one

**Found by** an independent test of the clients.

**How it showed.** A commit whose `single_use_transaction` named a `previous_transaction` applied although that one had committed. No official library sends this.

**The cause.** Only `BeginTransaction` and the reads that begin a transaction settled the previous one.

**The fix.** Such a commit is refused, if the id is that of a read-write transaction of its database. Settling it would have needed a second path at both nodes and gateways.

**The test** is `a_single_use_transaction_may_not_name_one_that_could_have_written`.

**The cost.** Such a program must call `BeginTransaction`.
