# Bug 130: two reboots beside a dark region stop four regions

**How it shows.** One region is dark, and two machines elsewhere are shut down and rebooted. Each needs three peers in good standing or all four, and has neither.

**The cause.** Call the rebooted nodes A and B, and the dark one E. After a power cut, the four see what they would see had A, B and E chosen a write alone, and had
both disks then been rolled back. Two old disks are allowed, so they must wait.

**What was considered.** An independent review proposed that a node which stops in an orderly way leaves its last stamp with its peers, and that two peers who still
hold it prove the disk current. As it stands that is unsafe. A and B stop, snapshots are taken, and both restart *without* a reboot while the other two regions are cut off. Their
counters let them vote at once, and they choose a write with E. After a rollback and a reboot, the two holders still have both stamps, and the write is lost.

So a restart would have to take its stamp back from all holders but one before it votes, also when its counter has survived. A node that restarts beside two dark
regions, which serves today, could then wait. Leaving stamps only while a region is dark would make that rarer, but would not help if the region went dark during the reboots.
That trades one stop for another, and adds a way for a disk to vote without having caught up. We worked this through by hand, and neither modelled nor built it.

**The fix, as a setting.** With `durable_counter_dir` (see bug 261) neither node has to recover, after an orderly stop or a power cut.

**The tests.** `with_durable_counters_a_reboot_beside_dark_regions_needs_no_operator`. Without the setting the bug is open:
`known_issue_130_two_reboots_beside_a_dark_region_need_no_operator`.
