# Bug 9204: a second `Rollback` hides false provisional reads

**Found by** an independent test of the clients.

**How it showed.** Java and ndb repeated a `Rollback` after `ABORTED`. The second succeeded, so their programs never heard that a provisional read was false.

**The cause.** Gateways and nodes recorded the transaction as rolled back before they checked its reads.

**The fix.** They record it as `Unconfirmed`, and change that only if the check succeeds. Java and ndb get `FAILED_PRECONDITION`, which they do not repeat. The same mistake let a `Rollback` succeed after its transaction had expired, so the table now remembers that such reads were never checked.

**The test** is `a_token_or_a_gateway_gets_provisional_reads_only_by_asking`. It used to expect that the second `Rollback` succeeds.

**The cost.** A `Rollback` that overtakes the first one's check is told that the reads could not be checked.

## After a restart

The verdict was only in memory. A restarted gateway or node knew only that the transaction had never committed, and its `Rollback` succeeded.

A gateway now puts an empty record in its commit list before it shows a transaction's first provisional read. The record has a key of its own, so earlier releases do not meet it. A node needs none: the `Rollback` comes with the token that asks for such reads. Both then say that the reads could not be checked.

A bit in the transaction's id would have needed no record, but a gateway learns only from the first read whether its token asks for provisional reads.

A transaction whose read or commit has been told since that it is aborted can still be rolled back. Its program has not acted on the reads, and Go's library runs a transaction again only after a `Rollback` that has succeeded.

**The test** is `a_rollback_after_a_restart_does_not_vouch_for_provisional_reads`. The simulator used to excuse every `Rollback` that found its transaction closed. It now does so only after a commit or a refused read.

**The cost.** Each such transaction takes one more record in the list, without a sync. After a restart, a `Rollback` gets the error although its reads may have been true, or an earlier `Rollback` has succeeded.
