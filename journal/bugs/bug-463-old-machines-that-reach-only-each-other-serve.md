# Bug 463: old machines that reach only each other serve

**How it shows.** Three nodes are moved, and their old folders are kept. The old machines, which have not been rebooted, are started where they reach none of the other nodes. They serve stale reads, and take writes that the cluster never sees.

**The cause.** This is what remains of bug 257. The freshness counters still match the old folders, so those vote at once.

**What is fixed.** A folder can now be marked as left behind. At its next start its replicas leave good standing, durably, and nobody can vouch for them. They then need three peers in good standing or all four, so three such folders
serve nothing. Two things set the mark:

- `quorate prepare-move`, which is now the step between stopping a node and copying its folder. It comes first so that it cannot be forgotten afterwards, and unlike a deletion it is harmless if the copy fails. Since [bug 516](bug-516-the-old-machines-of-a-prepared-move-of-all-nodes-serve.md) such a folder does not start in its old place at all until the move is called off.
- A refusal from a peer that sees another process of that name in good standing. An old machine used to forget such a refusal when it was restarted.

**What remains, and why no node can fix it.** The folder is copied without that command, it is not deleted, and no peer tells the old machine that the new one serves. Call the old machines A, B and C, and compare two histories.

1. A, B and C are stopped, and their folders are read by a backup. The other two regions go dark, and the three are started again. They are a majority with intact disks, and the brief promises that the store survives the loss of any two regions, so they must serve.
2. A, B and C are stopped in the same way, and their folders are read in the same way. The copies are started elsewhere, and acknowledge a write with the other two regions. Then A, B and C are started, cut off from everything but each other.
   The brief promises that a current read reflects that write, so they must not serve.

Between the stop and the start, no process of Quorate runs on A, B or C, and no message reaches them. So in both histories they start with the same disks, counters, files and clocks, and from then on get only each other's messages.
Whatever they do in the first, they do in the second.

**What else was considered.**

| Idea | Why it fails |
|---|---|
| The new machine tells the old one | It does probe the old address until it has recovered, but nothing listens there |
| An orderly stop gives up the counter | Three regions could then not restart beside two dark ones, and a node that was killed can be moved too |
| A node notices that its files have been read, or that it has been down for long | The first history has both as well |
| A copy does not start unless its source was marked | The disk of a dead machine could not be moved, and a reboot onto a new address looks the same |

**The tests.** `old_machines_of_a_prepared_move_serve_nothing_although_they_reach_only_each_other` and `old_machines_that_were_refused_once_serve_nothing_after_a_restart`. What remains is
`known_issue_463_old_machines_that_reach_only_each_other_serve_nothing_stale`.

**The cost.** A node whose move is called off, or whose copy has served, recovers as after a reboot.

**Later.** Since [one rule for copies](../membership/a-copy-counts-as-a-lost-disk.md), unmarked copies of three folders serve nothing. What remains is images of whole volumes, and copies that were made under `c64d4c4`. That entry lists the present tests.

[A volume's name](../membership/a-volumes-name.md) has since narrowed that to volumes which have none.
