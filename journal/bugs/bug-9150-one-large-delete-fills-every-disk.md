# Bug 9150: one large delete fills every nearly full disk

**Found by** an independent test of small disks.

**What happened.** With 410 MB free at each node, one commit deleted 500 MB, as the refusal of other commits advises. All nodes ran out of space, and stayed down.

**The cause.** An apply copies each value that it deletes, so that the slot can be undone until it is confirmed. Nothing asked whether the copies fit.

**The fix.** Copies of over 16 MB reserve their room. Without room, the store applies nothing, and says which digest the entry would give. The replicas exchange that as testimony, and apply the entry without copies once a majority agrees. [One account of room](../storage/one-account-of-room.md) has the options.

**The test** is `a_large_delete_that_has_no_room_waits_for_its_attestation_and_then_copies_nothing`, with the script `confirm/disks_without_room_confirm_a_slot_before_they_apply_it`.

**The cost.** With less than 1 GB to spare, such a commit reads its values once more, to count them. If they do not fit, it takes one more round trip, and writes less. Nothing is refused.
