# Bug 501: a group waits for a second execution

**This bug is open.** It is the price of the fix for [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md).

**How it shows.** Only one replica in reach has executed some slot that is not confirmed. The others were damaged, or behind the trimmed logs, and have taken its state. While any region is away,
that group answers `UNAVAILABLE`, although all the copies in reach are sound and equal. Two damaged copies and a write beside two dark regions are enough. The nodes log it.
No damage is needed either. Two regions can be behind the trimmed logs, and two of the other three be lost when the third has applied a slot but not yet confirmed it, or not yet saved that it has.
That concerns the groups that are written within about a second of the loss. [Bug 590](bug-590-a-write-stops-a-group-that-two-regions-have-yet-to-fetch.md) was the same for every later write.
It ends when a region returns that can execute the slot, when all five have the state, or with `quorate diverged keep`.

**Why it stays.** The replicas in reach see exactly what they would see if that one execution were wrong, which is the script `confirm/copies_confirm_nothing`. Any rule that serves
here gives a wrong answer there. A second execution needs the state before the slot, and no replica in reach still has that. A store that kept the last
confirmed state of each group on its disk could send that, and the entries after it. That has not been built.

**What was done.** A replica that has nothing of a group is sent entries in place of an unconfirmed state. A replica that is being repaired or copied abstains, so two sound copies are always enough.
The wait remains in about 2 of 1,000 random runs of the simulator, which damage copies and empty logs far more often than anything real does.

**The tests** are `known_issue_501_three_regions_do_not_serve_what_only_one_has_executed` and `known_issue_501_two_lost_regions_leave_one_execution_of_a_write_in_flight`.
