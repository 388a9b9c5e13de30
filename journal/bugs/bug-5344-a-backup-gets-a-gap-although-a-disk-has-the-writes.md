# Bug 5344: a backup gets a gap although a disk has the writes

**This bug is fixed in part.**

**Found by** a review of the manual, which gave the limits of [bug 3502's fix](bug-3502-a-passing-failure-leaves-a-gap-in-a-backup.md) as exceptions.

**How it shows.** After moves or the loss of a minority's disks, no holder's history reaches back to what the backup has of a group. The search of all logs then fails, and the group is copied afresh.
The times in between cannot be restored. `status` and `verify` list them, and a restore into them is refused.

| The search failed if | The cause | Now |
|---|---|---|
| The group took about 32 MB or more | Entries from other logs were executed on the backup's state, and a node that serves builds no larger group in memory | Fixed. [The hash of the log](../storage/the-log-waits-for-the-backup.md#large-groups) checks them |
| The backup lagged by over 12.5 minutes | The logs were not kept for so long | Fixed, as [bug 6004](bug-6004-seven-minutes-without-the-store-leave-a-gap.md) |
| The cluster was at version 12 | Its nodes answered no search | No cluster runs at version 12 |
| The nodes with the votes stayed silent for 30 s, as in a reboot | The keeper cannot tell them from lost ones | It waits 5 minutes while some log has not been searched. That loses nothing, now that the logs wait for the backup |
| They could not read through their logs in 15 s | One deadline covered all steps | A node has 15 s for each step of 32 MB, and 2 minutes for all. The keeper counts a lack from when its attempt began, or long searches would have kept it from ever giving up |
| One group's missing entries take over 128 MB | A search holds no more | Open |

**The tests.** `entries_from_other_logs_are_saved_for_a_large_group_too`. As a known issue it had failed for a second reason, since its helper moved only the first page of a group.
`entries_on_a_node_that_reboots_are_awaited` tests the wait. The longer search has no test of its own.

**What is left** (`known_issue_5344_entries_on_a_node_that_stays_silent_are_awaited`). Any wait has to end. The backup has one end for all groups, so while it waits for one group's past, a disaster would lose everybody's latest writes. The 5 minutes are also what a gap that cannot be avoided now takes, while any node is down.
Filling a gap afterwards needs increments that are out of order. Saving over 128 MB in several pieces needs a digest at the end of each, and no replica has those of a history that it has not executed. Both are new formats of backups.

**Why the wait has not been made endless.** The keeper cannot tell a node that will return from one that is gone. If it waits for one that is gone, nothing more is backed up until an operator retires that node, in a cluster that has just lost disks. A gap costs the times within it, and no write that the cluster has, since the group's next copy has them all. A backup that stands still puts every later write at risk.
