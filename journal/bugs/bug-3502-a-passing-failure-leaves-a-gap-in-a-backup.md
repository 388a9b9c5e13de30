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

**What is left.** `quorate-check --length 45s --storm 10s --rate 400` found a gap of 31 s with seed 524301697, at `d5fa1f96`. Within 12 s, one region began to move shards, every node was killed, and two other regions lost their stores. The gap began 9 s before that. Whether some disk still had the entries was not traced, and no steady test shows it. The check does not excuse it, so it can fail now and then.

**The price.** While a backup runs, a moved shard frees its disk about 12 s later, or ten minutes if the store fails. Beside a silent node, a real gap holds the backup's end back for 30 s.
Entries can still be lost for the backup if every disk that has them is lost within one round, or is out of reach for those 30 s. The backup lists that gap.
