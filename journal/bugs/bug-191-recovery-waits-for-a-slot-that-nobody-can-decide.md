# Bug 191: recovery waits for a slot that nobody can decide

**How it showed.** After a power cut three replicas that were far behind in applying never recovered, although every disk was intact. Seed 6136955 failed in the same way with one replica.

**What caused it.** A group that had no room for more entries joined the backlog with the highest slot that it had heard of as its goal. A recovery waits for all its goals, and that slot could be
undecided, which only a majority in good standing can change.

**How it was fixed.** In a replica that is not in good standing, such a group joins the backlog with the last released slot as its goal.

**Which test shows it.** The script `recovery/a_recovery_waits_for_no_undecided_slot`.

**What the fix cost.** Nothing.
