# Bug 1762: an old proof of a rollback counts again

**How it showed.** An independent review read the fix of [bug 1760](bug-1760-a-rollback-is-noticed-in-only-one-shard.md). It was then reproduced with two nodes in one region.

**The cause.** While one shard of a rolled-back disk waits for a salvage, its proof stays, also across reboots. If another shard has recovered meanwhile, the next power cut counts that healthy replica as lost too.
At a majority of its holders, that stops the shard until a salvage, which then loses nothing.

**The fix.** The node stores where the disk ended for each replica to which it has passed a proof, and takes no later proof against the same end for news. It stores that only after those replicas have synced that they are lost.
To pass a proof on only as its own replica first counts as lost would need no record, but a crash between two partitions' syncs would bring bug 1760 back.

**The test.** `a_proof_of_a_rollback_does_not_count_against_shards_that_have_recovered_from_it`.
