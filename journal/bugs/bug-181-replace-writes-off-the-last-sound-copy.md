# Bug 181: `replace` writes off the last sound copy

**How it showed.** Three nodes reported a damaged group, and the two with sound copies were switched off. `quorate cluster replace` retired both, and the group was lost.

**What caused it.** The command counted every replica in good standing as a copy of all its groups.

**How it was fixed.** A replica's state says whether it has a group that it cannot read, or that no peer can send it. The command does not count such a replica.

**Which test shows it.** `a_replica_with_a_damaged_group_does_not_count_as_a_copy`, in the `cluster` crate.

**What the fix cost.** The command is refused while two of a shard's other replicas have damage, even in different groups. If a group is lost for good, a dead node of its shard has to be started
with an empty disk and then drained.
