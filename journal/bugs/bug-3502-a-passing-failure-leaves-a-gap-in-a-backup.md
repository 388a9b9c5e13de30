# Bug 3502: a passing failure leaves a gap in a backup

**Who found it.** An independent record of clients' requests under faults.

**How it showed.** A restore was refused for a gap of 3.3 s, though the backup had never been stopped. The run had storms and one lost region.

**The cause.** That run was not traced. Reading shows three ways to a needless gap: bugs 2300 and 3604, and this one. A region that failed in passing counted as having tried, so a replica without the entries took an image at once.

`quorate-check` was then made to fail on every gap (3131), and did so with seeds 789194886 and 334000309. One region was wiped, one got an older folder and a third moved its shards, while the other two were cut off.
A replica that is refilled or moved gets states and no entries. So only the old node had them, and it deleted its copy at once. For a while the check excused such gaps, and many more beside them (4580).

**The fix.** The old node keeps its copy until the backup's end has passed the move. If that has not happened in 15 s, or the keeper has trouble, it adds its entries to the chain itself.
It has not heard whether its last slots are confirmed, so from version 13 it asks the holders. The keeper leaves a gap at once only if all regions lack the same group's entries, and a census has found no old copy with more. Otherwise they get 30 s.
A first version had no census, and relied on those 30 s. When the store came back after longer than that, the keeper's image won the race against the old node. So the keeper now has old nodes save first. That time is kept by the node, and not by the keeper's tasks, which every error of the store ends. The check's excuse is gone.

Handing the log to the successor would have needed a new format of the vote log.

**The test** is `the_entries_that_only_former_holders_have_leave_no_gap`.

**The price.** While a backup runs, a moved shard frees its disk about 12 s later, or ten minutes if the store fails. Beside a silent node, a real gap holds the backup's end back for 30 s.

## A gap although a disk had the entries

`quorate-check --length 45s --storm 10s --rate 400` then found a gap of 31 s with seed 524301697, at `d5fa1f96`. Within 12 s, one region began to move shards, every node was killed, and two other regions lost their stores.
Its logs were not kept, and four more runs of that seed passed. So its cause is inferred. The gap ended about 21 s after the storm began, too early for the wait of 30 s, so all five holders must have lacked the entries. Reading shows these ways to that.

| Way | Now |
|---|---|
| A replica that is one slot behind catches up from a moved or refilled peer. It gets a state, which also ends its own history of the group | Found by the search. A test shows it |
| A power cut leaves a vote, and undoes its applying. The replica then gets a state | Found by the search |
| A damaged copy is replaced | The same |
| Each of several replicas has a part, and two passes ask them in the wrong order | The same |
| A former holder saves nothing of a group, because no holder's history can confirm its last slot | The same |
| After 30 s of trouble with one group, the first holder takes an image of another, whose entries the second has | The same |
| A node that starts may trim its log before the backup asks it not to | It is asked before the workers start |

**The fix.** A majority has synced a vote for each entry, and the record stays in the log whatever becomes of the group. So before a round gives up, all nodes read through their recent logs. For each slot it takes an entry that is known to be chosen, or else the vote with the highest ballot.
That is only a guess, and a wrong entry would spoil the backup. So the round builds the group from the backup, executes the entries, and saves them only if they give the confirmed digest. The node that takes an image, and the keeper, now log why.

| Option | Why it lost, on paper |
|---|---|
| Keep a group's history across a copied state | It changes every group's record, and misses votes that were never applied |
| Prove the entries by the digests in the logs | Two executions confirm a slot, and those can be the two lost disks |
| Prove them by the log's own digest | A choice of a copy changes the rows and not the log |

**The tests** are `the_entries_before_a_state_that_a_replica_has_copied_leave_no_gap` and `entries_from_other_logs_are_saved_only_if_they_lead_to_the_confirmed_state`. The other ways have no test of their own.

**The price.** A healthy round does no more than before. A shard with a real gap has all logs read at least twice, for up to 15 s each time.

**Its limits** are [bug 5344](bug-5344-a-backup-gets-a-gap-although-a-disk-has-the-writes.md). A listed gap still follows if every disk with a vote is lost or silent for 30 s, at version 12, or if the backup lags by over 12.5 minutes. A node that serves builds no group that takes over about 32 MB since the last base (bug 3120), and holds 128 MB of entries at most.
