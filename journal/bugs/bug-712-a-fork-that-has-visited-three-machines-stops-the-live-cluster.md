# Bug 712: a fork that has visited three live machines stops the live cluster

**How it showed.** An independent review attacked a fix of [bug 610](bug-610-a-node-on-a-disk-from-before-all-moved-is-taken-for-a-fork.md). Snapshots of five nodes served as a cluster of their own. Three of their disks were started
on their originals' machines, one after another, so that only one live disk was away at a time. The first live node was then started on its own disk, and linked with the fork's node on the third machine.
When the fork was gone and all five live disks were back, the fork's tables superseded their replicas. The cluster reported three lost disks, and waited for a salvage. No wrong read was seen, since the node had linked with too few of the fork's nodes.

**The cause.** That fix believed a history that had returned to the places of three regions. It argued that a fork would have had to replace three live disks, which assumption B rules out.
But B limits only the disks that are lost at once, and a fork remembers a place after it has left it.

**The fix.** The rule is undone, and 610 is a known issue as it was before. One node that stays out is the lesser harm.

**The tests** are `a_node_keeps_out_a_fork_whose_disks_have_visited_three_live_machines`, which fails with the rule, and `a_fork_is_refused_however_many_places_of_its_originals_it_has_come_to`.

**The cost.** A node on a disk from before all nodes moved stays out again, even if all have come back.
