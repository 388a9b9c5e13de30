# The backup's garbage is found from what is stored

**The problem.** Four bugs (9250, 9253, 9257 and 9356) left an erased user in a backup for good, while its status was good. Each clean-up had one chance, and nothing measured what was left.

**The rule.** A writer can tell from the files alone what must go, and looks again and again.

| Garbage | How it is found |
|---|---|
| Old entries and images within a base | Each index lists the bases in whose lifetime a change has been saved, with the running time of the first such change |
| Files before the first base | A listing, once that base is older than the retention and the backup's end has passed it. Until then a reader may need them after a break |
| Unfinished files in a folder | A listing. Those whose number the chain has reached can never get their name |

The list is appended to the index, so `8ca22a63` passes over it, and leaves it out of its own files. An index without it counts as changed.

**The options that lost.**

- *Counting a sweep's entries in `later_bytes`* needs no new field. But it cleans no existing backup, and gives no age.
- *Telling old bases apart by their indexes* does not work. A group's entries and its image in one block have one listing. Only reading every block would show them, which costs as much as the one further copy.
- *Deleting only when a chain is loaded* misses a late write of a rival, in a quiet shard whose writer never changes. Listing in every round would take 60 requests for a busy shard's week, so it happens 64 times in a period.

**The age.** The oldest listed change is an upper bound for how long anything deleted has stayed, since an insert counts too. It stays in the list until the files of its base are gone. It is in running time, like the retention, so that neither a wrong date nor an outage raises an alarm. A change that an earlier release has saved counts from when this one first sees it. Taking the base's age instead would have failed the status of every idle backup for a week after the upgrade.

A first version also took a failed listing for files that would not go. In a shard that had been quiet for months, one passing error then failed the status for hours. Now only a delete that fails counts, and a listing that fails is an error of the round.

A busy shard's garbage rightly reaches two periods and the time of two sweeps. The statuses allow a tenth of a period for those, which is 17 hours by default, and a minute for the rounds.

**Across releases.** `8ca22a63` left the message of bug 9250 in a backup with a retention of 15 s, and we put an unfinished file beside it. Both were gone 24 s after this release had taken the folder over. `8ca22a63` then verified that backup, restored it exactly, and continued it.

**What is left.** A base whose time is from a date in the future does not expire until that date. The statuses now report it.
