# Bug 815: a late incarnation makes two lost disks need a salvage

**It is open.** It gives no wrong answer, and loses no write. It is the cost that [bug 441](bug-441-a-late-incarnation-hides-the-holder-that-served.md) records, which was not among the known issues.

**How it showed.** Seed 90088456 ended with "no recovery". Only two disks had been lost, but both empty replicas said that three were, and waited for `quorate cluster salvage`.

**The cause.** A rebooted node drew an incarnation, and was cut off before anybody heard of it. Its replica was rebuilt on another node under a lower one. The first node returned, and displaced the second.
The first is now its region's holder, but was not the last to serve, so its disk counts as lost. It names no predecessor, so nobody counts the second node's disk. That node could take the replica back only with three peers in good standing, and two are left.

**What ends it.** A salvage uses the displaced node's copy, and gives up nothing (`recovery/a_disk_that_returns_with_a_later_incarnation_is_still_old`).

**What is left to try.** A recovery could count the last holder that has served as the predecessor of a holder that has not, as `follow_unseen_holder` does for a node that is moving in.
That changes which disks a recovery may rely on, where a mistake loses writes, so it needs the models and a review. It has not been tried.

**The test** is `known_issue_815_two_lost_disks_need_no_salvage_when_a_late_incarnation_displaces_a_rebuilt_replica` in the simulator, which is expected to fail. The case has not been run with real processes.
