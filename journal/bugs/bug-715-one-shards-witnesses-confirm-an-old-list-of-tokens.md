# Bug 715: one shard's witnesses let an old list of tokens count in another shard

**How it showed.** It was suspected from reading the fix of [bug 573](bug-573-an-early-kill-leaves-the-tokens-unconfirmed.md), and is as old as that of [bug 471](bug-471-an-orderly-stop-leaves-the-tokens-unconfirmed.md).
An independent review showed it in a unit test. It was not run on a cluster.

A node is stopped in order beside a dark region, and two of its shards have different witnesses. After the reboot only the first shard recovers, and the node helps to make a revocation final there.
Its disk is then put back to the stop, and it reaches only the second shard's witnesses, who bear it out. Together with two nodes of the first shard that missed the revocation, it confirms the old list, and the revoked token works again.

**The cause.** Witnesses prove that one replica has not been in good standing since its farewell. The keeper of tokens took that as proof for all of the node's shards.

**The fix.** After such a reboot, the list counts in a shard only when that shard's own witnesses have answered (`Ledger::excuse`). The other shards wait for theirs, for a confirmation of the list, or for an operator who vouches.

**The test** is `the_witnesses_of_one_shard_let_no_old_list_count_in_another`.

**The cost.** The stored list has one more field. In a shard without a farewell, the node counts only once its list has been confirmed, for which the witnesses of any other shard are enough.
