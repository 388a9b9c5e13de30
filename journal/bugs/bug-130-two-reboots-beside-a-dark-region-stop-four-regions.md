# Bug 130: two reboots beside a dark region stop four regions

**How it shows.** One region is dark, and two machines elsewhere are shut down and rebooted. Each needs three peers in good standing or all four, and has neither.

**The cause.** Call the rebooted nodes A and B, and the dark one E. After a power cut, the four see what they would see had A, B and E chosen a write alone, and had
both disks then been rolled back. Two old disks are allowed, so they must wait.

**The first idea was unsafe.** An independent review proposed that a node which stops in an orderly way leaves its last stamp with its peers, and that two peers who still
hold it prove the disk current. But let A and B stop, have snapshots taken, and restart *without* a reboot while the other two regions are cut off. Their counters let
them vote at once, and they choose a write with E. After a rollback and a reboot the two holders still have both stamps, and the write is lost.

**The fix, for orderly stops.** The second replica that is stopped beside a dark region leaves a token with its two peers, and a disk with that token recovers from them, once. The first then has three peers.
Every other way back, a mere restart too, first passes one of those peers. [protocol.md](../../docs/protocol.md#an-orderly-stop-replicafarewellrs) has the rules. We
wrote a model of them, with snapshots and a second machine, and it finds a lost vote if either rule is left out. The simulator's stops now draw farewells and snapshots too.

**What remains.** A power cut of either machine leaves no token. Nor does a stop before the region went dark, or beside a region that was itself stopped in order: a token at every stop would make every restart need three peers. With
`durable_counter_dir` (see bug 261) neither case has to recover.

**The tests.** `orderly_reboots_beside_a_dark_region_need_no_operator_and_let_no_snapshot_in`, the script `two_orderly_reboots_beside_a_dark_region`, and
`with_durable_counters_a_reboot_beside_dark_regions_needs_no_operator`. What remains is `known_issue_130_two_power_cuts_beside_a_dark_region_need_no_operator`.

**The cost.** That second stop and its restart each take one more round trip. And there is [bug 460](bug-460-a-restart-waits-for-the-witnesses-of-its-stop.md).

**Later.** A node that is [told of a reboot](../membership/a-reboot-beside-dark-regions.md#an-announced-reboot) leaves a token beside any dark region.
