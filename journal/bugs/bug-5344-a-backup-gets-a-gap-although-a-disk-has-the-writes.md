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
| The nodes with the votes stay silent for 30 s, or cannot read through their logs in 15 s | The keeper cannot tell them from lost ones | Open. Waiting for them would stop the whole backup's end for as long. Filling a gap afterwards needs increments that are out of order |
| One group's missing entries take over 128 MB | A search holds no more | Open |

**The tests.** `entries_from_other_logs_are_saved_for_a_large_group_too`. As a known issue it had failed for a second reason, since its helper moved only the first page of a group.
`known_issue_5344_entries_on_a_silent_node_are_awaited` shows what is open.
