# Bug 441: a late incarnation hides the holder that served

**How it showed.** In seed 7377824 of the simulator, two recoveries waited for ever for a node that had deleted its shard. Scripts then showed
that the same race could lose an acknowledged write when only two disks were lost.

**What caused it.** A node draws an incarnation and is cut off before anybody hears of it. Another node of its region takes the replica under a lower
incarnation, and serves. When the first returns, its incarnation wins, and nothing names the node that served. A recovery from all four then relied on the first
node's old disk, or on the predecessor that it had named. That disk lacked the later votes, or had been deleted.

**How it was fixed.** Replicas already tell each other which holder of each region was last in good standing. A disk now counts as a copy, and can be vouched
for, only if it is that node's. A node that is moving in names such a holder as its predecessor once it hears of it, so the recovery finds the votes.
Since [533](bug-533-two-lost-disks-take-the-proof-of-who-served.md), three peers know of a holder before it votes.

The simulated map used to have the displaced node write its own disk off. It now has it take the replica back by a rebuild, as the real map does, unless the rival is dead.

**Which test shows it.** The scripts `recovery/a_late_target_names_the_holder_that_it_never_saw`, `a_late_target_waits_for_no_deleted_copy` and
`a_disk_that_returns_with_a_later_incarnation_is_still_old`.

**What the fix cost.** If the node that returns is the old holder itself, and two other disks are lost before it has recovered, the shard waits for a salvage.
That uses the displaced node's copy, and so loses nothing.
