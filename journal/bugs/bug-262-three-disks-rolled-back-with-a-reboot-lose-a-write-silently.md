# Bug 262: three disks that are rolled back with a reboot lose a write without a warning

**How it shows.** Three machines acknowledge a write while the other two regions are cut off, and are rebooted onto snapshots. They recover, and the write is gone.

**The cause.** Every disk and every memory is then as it would be had the write never been made, and had three regions lost power. That history must recover by itself,
so no protocol can notice the loss. The argument holds only if nothing that the other two regions saw has happened since the snapshots. The fix for bug 258 uses that: if they
have seen the nodes recover since, the disks are proved old.

**The fix, as a setting.** With `durable_counter_dir` (see bug 261) the counter outlives the reboot and proves the disks old, and the shard waits for a salvage.

**The tests.** `with_durable_counters_a_rollback_with_a_reboot_is_noticed`. Without the setting the bug is open: `known_issue_262_three_rollbacks_with_a_reboot_are_noticed`.

**The cost.** With the setting, each batch of votes takes two syncs.

**Later.** Since [one rule for copies](../membership/a-copy-counts-as-a-lost-disk.md), a copied folder counts as lost, and so does a disk that a peer's cursor has passed. What remains is a rollback of whole volumes that no survivor has seen past. That entry lists the present tests.
