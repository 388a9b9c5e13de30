# Bug 1762: an old proof of a rollback counts again (open)

**How it showed.** An independent review read the fix of [bug 1760](bug-1760-a-rollback-is-noticed-in-only-one-shard.md). It has not been reproduced, and has no test.

**The cause.** While one shard of a rolled-back disk waits for a salvage, its proof stays, also across reboots. If another shard has recovered meanwhile, the next power cut counts that healthy replica as lost too.
At a majority of its holders, that stops the shard until a salvage, which then loses nothing.

**The fix** would be to pass each proof on only once, and to store that.
