# Bug 3650: a read at a time shows a state that no order has

**Found by** an independent test of what spans groups.

**How it showed.** A batch was shown closed without the receipt of a transaction that had found it open.

**The cause.** Nothing keeps a later write to a group that was only read above the reader's version.

**The fix.** From version 13, a commit closes its version in the groups that it has only read, or in all shards after a query without an ancestor, before its last check. Bugs 4602 and 4603 remain.

**The test.** `a_write_is_above_a_transaction_that_has_missed_it`, and the simulator's `CloseBeforeTheCheck`.

**The cost.** Such a commit holds its locks for longer, and so can be aborted by a later write. [The entry on cuts](../protocol/cuts-at-closed-times.md) has the figures.
