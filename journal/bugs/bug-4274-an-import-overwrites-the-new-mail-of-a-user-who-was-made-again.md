# Bug 4274: an import overwrites the new mail of a user who was made again

**Found by** an independent test of the fixes to the mail server.

**How it showed.** A large mailbox was deleted, its user was made again, and a new message got UID 1. Importing the old mailbox replaced it.

**The cause.** The new inbox has the old one's key, and began at UID 1.

**The fix.** An inbox in a group that has had deletions begins at a high UID, which is taken from the clock.

**The test.** `TestAUserWhoIsMadeAgainTwiceGetsNoUsedUID`.

**The cost.** Such an inbox has a quarter fewer UIDs left, at most.

**Since then** [a ledger](../transactions/a-mailbox-that-is-put-back.md) has replaced that rule.
