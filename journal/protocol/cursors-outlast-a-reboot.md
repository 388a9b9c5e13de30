# Cursors outlast a reboot

*Listing only the changed groups after a reboot took nineteen twentieths off the lists. It failed no fewer operations, and was hard to test, so it was taken out.*

2027-01-10.

## The problem

Rolling reboots near saturation [either passed or tipped the cluster over](../speed/results-at-158d1128.md#faults-at-high-load). We read every counter in each second of such a run, with one core for each region, 120,000 users and 1,500 writes a second, and took profiles.

- A node was away for 2 s, but took 6 s more to recover, and its summaries were not through 12 s after the reboot. Each reboot listed every group seven times: in three inventories, and in a summary for each peer.
- The scans were only about a tenth of the CPU. It was the time that hurt. Summaries take what the links have to spare, and on saturated cores their window stays at 900 groups for each round trip.
- Until they are through, nothing becomes void, and the region's calls stay abroad. So each reboot began on top of the last. At the third, no shard could be fenced any more, and the empty entries rose from about 100 to 1,700 a second.

We had [chosen whole lists](summaries-without-an-index.md) because one side had to list everything anyway. So both sides had to change together.

## What was built

[The patch](cursors-outlast-a-reboot.patch) has the code, its scripts and its safety argument. Nothing new is stored.

| | Change |
|---|---|
| 1 | The inventories begin at the disk's cursors, and the peers' summaries at theirs |
| 2 | A peer that has just been rebooted itself goes on from an old cursor in its inventory too. Without that, the second reboot of a series listed 240,000 groups again |
| 3 | The summaries that a recovered replica pulls begin where its inventories have ended. This helps moves too |
| 4 | The rebooted replica scans once, before it votes, and answers all four peers from memory |

Change 4 followed a profile of the first three. The lists were short, but the node scanned four times just as it began to vote with a cold cache. Its worker had 18% of its core, and the threads for bulk work had 31%.

## Traps

- **A census is true only with its taker's heads.** A peer that has applied a slot without voting does not list it, and the recovery would inherit its census with only somebody's undecided vote. A campaign would then drop a chosen write.
  We found that by argument, and `a_census_is_inherited_only_with_its_heads` shows it. Our first idea was to leave such slots open in the inherited census, which would have broken the close that had counted it.
- **Copies must count as votes,** since a peer may have missed the votes that they stand for. A group is therefore touched before any write of the recovery, and not only when an inventory names it: a stray fetch can bring it up to date first.
- **A crash during the recovery can keep a copy and lose that touch,** since applies do not wait for the batch. So only the process that has found the replica in good standing goes on from cursors.
- **An old disk uses its batches' numbers again,** so a cursor beyond its end must go back.
- The simulator's merged store had kept its life, which no real one does. It now has none, and so lists everything.

## Measured

Three nodes were rebooted, 12 s apart, at 850 writes a second with 180,000 users and one core for each region. The builds were only lightly optimized, and alternated on a very busy machine that was short of memory, **so only the counts mean much.** No answer was wrong, and no operation failed.

| | Before | Changes 1 to 3 | All four |
|---|---|---|---|
| Groups listed | 3,780,000 | 124,792; 152,168 | 160,539; 168,259 |
| Replicas that made old ballots void, of 3,840 | 2,497; 1,729; 1,183 | 3,504; 2,885 | 2,480; 3,583 |
| Empty entries | 1,257; 2,972; 8,533 | 950; 2,446 | 1,388; 1,043 |
| Reads with a barrier | 78,903; 91,114; 93,268 | 72,330; 79,354 | 74,085; 72,581 |
| Failed calls | 0; 1; 0 | 0; 0 | **59;** 0 |
| Write p99, ms | 1,143; 1,438; 2,613 | 1,661; 1,417 | **3,113;** 1,337 |
| Write p99 before any reboot | 241; 274; 310 | 271; 311 | 381; 283 |

The last column also has that day's changes to admission and routing, and other programs took much of the cores in its first run. So it shows neither a gain nor a loss from change 4, of which only the count of scans is known: one in place of four. Nor were changes 2 and 3 measured alone under load.
**The collapse is not shown to be gone.** With change 1 alone, a run with 240,000 users at 950 writes a second still tipped over at its third reboot.

The old code has no counter of listed groups. Its figure is seven lists of 180,000 groups for each reboot, by arithmetic.

## Why it was taken out

- **It did not mend what it was built for.** [On real machines](../speed/the-mends-on-real-machines.md#rolling-reboots), with two million groups on each node, the first rebooted node was ready after 11 s in place of 18. But the second and third stayed unready for as long as the load lasted, with and without it, and as many operations failed.
- **A mistake in it loses acknowledged writes.** [The first independent reading](../testing/reading-the-short-lists.md) found [one](../bugs/bug-7060-a-short-list-leaves-out-an-adopted-promise.md) within minutes.
- **Random runs are blind to it.** They caught one of its five rules, and several planted mistakes escaped every test.

Whole lists need none of those rules. Before the patch is taken up again, the simulator should check each list at its sender. The next section describes the code with the patch.

## What is left

- **The worst seconds are those in which the node has just come into good standing.** It gets grants at once, while its worker must load every group that it votes in and lags by seconds. Writes to its groups wait for its vote, although its own calls are still abroad.
  The return of a node that was only killed shows the same: its region's write p99 was 1.7 s in the eighth second, as its calls came home beside the catching up. Withholding grants from a peer that is saturated and behind was not tried.
- **Each peer still scans its groups twice,** to find the few that have changed. A list of recent votes in memory would end that for an absence of a few seconds. With 240 users for each write a second, a reboot of a minute misses a quarter of the groups, and a scan is then the cheaper way. So we did not build it.
- **A group that was taken back without a write** needs an empty entry if it is read between any reboot and the moment when the old ballots are void.
- Several workers, real disks and millions of groups were not measured.
