# Bug 261: a reboot beside two dark regions waits for an operator

**How it shows.** With two regions dark, a third machine is rebooted. Three intact disks are in reach, and nothing is served until an operator vouches.

**The cause.** The node cannot tell its disk from an older copy. An independent review argued that no protocol can, and we checked that argument. Call the rebooted
node C, the dark ones A and B, and the others D and E. In one history C's disk is intact. In the other, C was started once more, chose a write with A and B while
D and E were cut off, and came back on the earlier disk. C, D and E have the same disks and get the same messages in both, so if they serve in the first they serve
a stale read in the second, with one old disk. The only way out is that C tells D or E before it votes with A and B. After an orderly stop C could do that. We built it
and took it out again, because C, A and B then stop for good when D and E are destroyed (see bug 460). After a crash or a power cut it cannot, since it may have been voting with A and B until then. That takes a record outside the disk.

**The fix, as a setting.** With `durable_counter_dir` the freshness counter is also synced to another folder after each batch. A reboot is then like a restart. The file is bound to
the node's address and machine, so it proves nothing on a clone. It is not the default, because only the operator knows a folder that is never restored with the data,
and a counter that was restored would let an old disk vote.

**The tests.** `with_durable_counters_a_reboot_beside_dark_regions_needs_no_operator`. Without the setting the bug is open:
`known_issue_261_a_power_cut_beside_two_dark_regions_needs_no_operator`.

**The cost.** With the setting, each batch of votes takes two syncs, one after the other.

**Later.** A node that is [told of a reboot](../membership/a-reboot-beside-dark-regions.md#an-announced-reboot) leaves a token beside any dark region.
