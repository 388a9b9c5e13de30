# Bug 6911: a kept answer outlives a repair that leaves the digest as it is

**Found by** [an independent test](../testing/kept-answers-and-early-evidence.md), before any release had it.

**How it showed.** One replica has a wrong row under the right digest, which only `quorate verify` finds. The operator runs `quorate diverged keep`, and the replica takes the right copy.
A gateway's read that had been answered before still got the wrong row, until the group was next written or nobody had sent that request for a minute or two.

**The cause.** [A node's kept answers](../speed/twice-the-reads.md#at-the-node) held for as long as the group's slot and digest stayed the same. But the digest is of the entries and what they did, and not of the rows as they lie.
So the repairs that matter most here change nothing in it: that command, the dropping of an index that does not match its entities, and the return of a shard that was deleted. The store's own kept listings were dropped in all three cases.

**The fix.** The store counts the writes that replace a group's rows, at the place where it drops those listings (`Store::replacements`). An answer holds only while that count and the partition's count of deleted shards stay the same.
Each partition has 32 counts, which its groups share. So a node that is installing many copies keeps few answers, and evaluates the reads as it did before it kept any.

**The test** is `a_gateways_read_gets_no_kept_answer_of_a_wrong_copy_after_its_repair`.
