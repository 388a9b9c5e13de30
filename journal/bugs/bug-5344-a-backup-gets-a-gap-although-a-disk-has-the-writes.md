# Bug 5344: a backup gets a gap although a disk has the writes

**This bug is open.**

**Found by** a review of the manual, which gave the limits of [bug 3502's fix](bug-3502-a-passing-failure-leaves-a-gap-in-a-backup.md) as exceptions.

**How it shows.** After moves or the loss of a minority's disks, no holder's history reaches back to what the backup has of a group. The search of all logs then fails, and the group is copied afresh.
The times in between cannot be restored. `status` and `verify` list them, and a restore into them is refused.

| The search fails if | The cause | What a fix needs |
|---|---|---|
| The group's pieces cross over 256 ends of blocks, which is about 32 MB or more | Entries from other logs are a guess until they have been executed on the backup's state, and a node that serves builds no larger group in memory | The scratch store of [bug 3120](bug-3120-a-restore-builds-each-group-in-memory.md). A higher limit lets a backup exhaust a node's memory |
| The nodes with the votes stay silent for 30 s | The keeper cannot tell them from lost ones | Waiting for them would stop the whole backup's end for as long. Filling a gap afterwards needs increments that are out of order |
| The backup lags by over 12.5 minutes | The logs are not kept for so long | Keeping them lets a failed store fill the nodes' disks |
| The cluster is at version 12 | Its nodes answer no search | The upgrade |

None of those has been built.

**The test.** `known_issue_5344_entries_from_other_logs_are_saved_for_a_large_group_too` is expected to fail. It first shows that a small group is saved. The other three ways have no test.
