# Bug 460: a restart waits for the witnesses of its stop

**How it showed.** Two regions were cut off, and a third node was stopped in an orderly way. The two regions that saw it stop were destroyed, and the cut healed.
Three sound disks then served nothing, and vouching did not help.

**The cause.** The first fix for bugs 130 and 261 left a farewell at every stop beside a dark region. The witnesses would bear out a snapshot from the moment of the stop.
If the node voted without telling them, that snapshot could later vote without having caught up. For the same reason an operator's word cannot stand in for them.

**The fix.** That was worse than bug 261, which vouching ends, so a stop beside two dark regions leaves no farewell any more. Nor does the first stop beside one dark region:
it is enough that the second node comes back from its witnesses, because the first then has three peers.

A node with `durable_counter_dir` leaves none at all, since its counter proves its disk after a reboot.

**What remains.** Without that setting: one region is dark, two nodes are stopped, and then the last two regions go dark too. When the first three return, the second node waits until a witness is back in
good standing, or both are back in any state, even with empty disks. Were it to vote, the two nodes could be rolled back to their stops, and the witnesses would see exactly bug 130.
So only one of the two histories can be served. We kept the fix for 130, because that bug needs only two planned reboots during an outage, and this one needs all five regions to be out.

**The tests.** `a_restart_needs_no_witness_of_a_single_stop`, as a script and with processes, and `with_durable_counters_the_second_of_two_stopped_nodes_needs_no_witness`. What remains is `known_issue_460_the_second_of_two_stopped_nodes_needs_no_witness`.

**The cost.** Bug 261 is open for orderly stops too, unless `durable_counter_dir` is set.

**Later.** A node that is [told of a reboot](../membership/a-reboot-beside-dark-regions.md#an-announced-reboot) leaves a token beside any dark region.
