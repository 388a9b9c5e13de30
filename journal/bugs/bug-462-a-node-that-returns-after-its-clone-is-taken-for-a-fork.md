# Bug 462: a node that returned after its clone was taken for a fork

**How it showed.** In a run of `quorate-check`, a clone stood in for a node while nodes of three other regions got new addresses. The original came back, and was refused for good
as a copy of the cluster's disks.

**The cause.** It knew its peers from their old places, and they knew it from the clone's. That is just what a live node and a cluster of snapshots know of each other.
It would have believed two regions that reported the moves, but only one was left that it could talk to.

**The fix.** A folder keeps a random number for as long as the freshness counter proves it, so a node that has only changed its address is known to be no copy.
And one region's report is enough if it tells of moves in three others.

**What remains.** If all four peers have moved without their counters, nobody is left to report it. The node sees what it would see had it been off while snapshots of all five formed a cluster, whose copy of it has since stopped.
If it joined that cluster, it would serve the snapshots' data to live clients. So it is refused until an operator empties its folder or replaces it, and the refusal says so. Peers that need all four others in order to recover from their reboots wait until then.

**What was tried.** For a time the node believed the moves once it found nodes of three regions at the addresses that its own `founders` gave. It then also believed `founders` that named a real fork, which was
[bug 517](bug-517-a-node-whose-founders-name-a-fork-joins-it.md). That is a wrong answer, and this bug is not, so the rule was removed.

It would not help if the cluster could prove that it descends from this very disk, so that the disk has nothing to lose. Compare two histories, in which the node is stopped and its last state is copied.

1. The copy stands in for the node, and the other four move to new machines with their disks. Their old folders are deleted. The copy is stopped, and the node is started.
2. The same happens, but the old folders are kept, and go on serving the live clients out of the node's reach.

The moved cluster descends from the node's disk in both, and the node and that cluster have the same disks and messages in both. In the second, the node's disk loses nothing by joining, but its clients get the fork's answers.
Only an operator knows whether the old folders are gone.

**The tests.** `a_node_returns_after_its_clone_although_all_the_others_have_new_addresses` and `a_node_returns_after_its_clone_although_three_others_have_new_machines`. What remains is
`known_issue_462_a_node_returns_after_its_clone_although_all_the_others_have_new_machines`, and `a_node_that_is_taken_for_a_fork_after_its_clone_returns_with_an_empty_folder` shows the remedy.

**The cost.** Some bytes in the handshake, and one small write at a start after a reboot.

**Later.** Since [one rule for copies](../membership/a-copy-counts-as-a-lost-disk.md), the node returns if an empty or a copied folder has stood in for it. What remains is a stand-in on an image of its volume. That entry lists the present tests.
