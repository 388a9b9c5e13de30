# Bug 332: restoring one store got two others deleted

**How it showed.** Three damaged stores each lacked another group. One was restored, the shard recovered without its missing group, and the other two nodes deleted the only readable copies.

**The cause.** The restored store had no trace of the group, and a node deleted its kept stores as soon as it was in good standing.

**The fix.** The group is now a damaged copy with its head ([bug 178](bug-178-a-restore-gives-up-readable-writes.md)), so it is refused and not served empty. A node keeps its stores for as long as any of its groups is damaged or cannot be fetched,
and says so in its log. A later restore takes the group from the kept store ([bug 323](bug-323-restore-store-takes-the-older-store.md)).

**The test.** `a_kept_store_that_has_the_last_copy_of_a_group_stays_and_can_be_put_back_later`.

**The cost.** While a group is lost for good, an operator has to delete kept stores by hand.
