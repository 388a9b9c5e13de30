# Bug 9204: a second `Rollback` hides false provisional reads

**Found by** an independent test of the clients.

**How it showed.** Java and ndb repeated a `Rollback` after `ABORTED`. The second succeeded, so their programs never heard that a provisional read was false.

**The cause.** Gateways and nodes recorded the transaction as rolled back before they checked its reads.

**The fix.** They record it as `Unconfirmed`, and change that only if the check succeeds. Java and ndb get `FAILED_PRECONDITION`, which they do not repeat. The same mistake let a `Rollback` succeed after its transaction had expired, so the table now remembers that such reads were never checked.

**The test** is `a_token_or_a_gateway_gets_provisional_reads_only_by_asking`. It used to expect that the second `Rollback` succeeds.

**The cost.** A `Rollback` that overtakes the first one's check is told that the reads could not be checked.

**What is left.** The verdict is only in memory, so a restart of the gateway loses it.
