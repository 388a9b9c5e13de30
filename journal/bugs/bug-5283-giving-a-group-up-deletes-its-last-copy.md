# Bug 5283: giving a group up deletes its last copy

**Who found it.** An independent test of the operator's tools.

**How it showed.** A group was whole only in a store that its node had set aside. `diverged give-up` did not mention that, and the node then deleted the store, since it had every group.

**The cause.** The command looked only at the stores in use.

**The fix.** It is refused while a node of the shard keeps a store, and names that. Preserving the store instead would invite a later `restore-store`, which meets bug 5286.

**The test** is `a_kept_store_that_has_the_last_copy_of_a_group_stays_and_can_be_put_back_later`.

**The cost.** Kept stores must be moved out of the data folders first, also those that a salvage has preserved.
