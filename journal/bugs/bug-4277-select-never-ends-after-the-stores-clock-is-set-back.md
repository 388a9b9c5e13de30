# Bug 4277: SELECT never ends after the store's clock is set back

**Found by** an independent test of the fixes to the mail server. No release had it.

**How it showed.** After a single node's clock was put back by two minutes, `SELECT` got no answer.

**The cause.** The group's versions stayed ahead of the time, so the server took its own writes for put back, and repaired them again and again.

**The fix.** A look repairs only a few times, and a version in the future counts as no evidence.

**The test.** `TestAFolderOpensWhileVersionsAreAheadOfTheClock`.

**The cost.** A review found two cases in which a mailbox that is put back may now go unnoticed: 4582 and 4583. The test does not reach the rule about versions in the future.

**Since then** [a ledger](../transactions/a-mailbox-that-is-put-back.md) has replaced the rule about versions.
