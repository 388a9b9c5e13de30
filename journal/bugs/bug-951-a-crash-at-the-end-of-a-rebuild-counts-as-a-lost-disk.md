# Bug 951: a crash at the end of a rebuild counts as a lost disk

**The case that showed is fixed, and a narrower one is open.** It gives no wrong answer, and loses no write.

**How it showed.** Seed 100128853 ended with "no recovery". Two disks were empty, and a third replica said that it had lost writes, although it had only crashed. So the shard waited for `quorate cluster salvage`.
The message is that of [bug 815](bug-815-a-late-incarnation-makes-two-lost-disks-need-a-salvage.md), but no replica had changed nodes.

**The cause.** The batch that first puts a replica in good standing sets a bit in the disk's life (`Stamp::HAS_SERVED`). The node crashed after that batch was durable, and before its freshness counter was raised.
So the counter's trail did not list the disk's life. `Trail::proves_old` then goes by the trail's floor, and calls a disk old if it has had fewer batches than that.
The floor came from the node's former disk, which had been wiped since. The new disk counted its batches from one again, and was still below it.

**Real nodes** use the same code, with any settings. A node must have started on a disk that was not fresh, as after a reboot, and then have got an empty disk while its counter survived.
It must then crash while that one batch is being synced. The only harm is that its disk counts as lost until it has recovered again, which stops a shard only if two other disks are lost before then.
The case has not been run with real processes.

**The fix.** A disk that is ahead of the counter in the same life has always been fresh, since that is what any crash between a sync and its raise leaves. The same now holds if the life has gained its bit on the way
(`Stamp::is_ahead_of`). The node raises the counter before it sends anything, and goes on in that life without a recovery.

**Why that spares no old disk.** The rule applies only while the counter's last stamp is of the life without the bit, and has fewer batches than the disk.
A node acts on a batch only after the raise, so it has not served in that life. Once any other life has been raised, or this one with its bit, no start leads back to the name without the bit:
a start keeps a name only for a fresh disk, and otherwise draws a new one. So the node has cast no vote since that life began, and the disk has the batch in which its recovery ended.
If the life began on an old disk, the records of the replicas that have yet to recover still say so. All other disks are judged as before.

| Option | Why not |
|---|---|
| Judge the disk by any entry of the trail for its life without the bit | That entry may come from an old copy that the node was once started on. A later copy, which is old too, would then escape the floor |
| Let every disk count its batches from the floor | The floor would then prove nothing about a disk whose life the counter has missed, even after the node has served from another |

**The tests** are `a_crash_at_the_end_of_a_rebuild_does_not_count_as_a_lost_disk` in the simulator, which replays the seed, and `a_crash_before_the_raise_that_ends_a_rebuild_leaves_the_disk_fresh` in `trail.rs`.
Beside the latter, `only_a_disk_that_has_gone_on_from_the_last_stamp_is_spared` checks the other side. The fix costs nothing.

**What is open.** The counter also misses a life whose very first batch is followed by a crash. That does harm only to a disk that is below the floor, and is neither fresh, empty nor old at that start.
So without a reboot, a node must have had its disk replaced, must then have started once without the new disk, and must crash in the first sync after that disk is back.
`known_issue_951_a_crash_in_the_first_batch_on_a_disk_that_has_returned_does_not_make_it_old` in `trail.rs` shows it, and is expected to fail.
What is left to try is to tell the counter of a new life before its first batch is written.
Two ways to do that have been worked through on paper, and neither has been built:

| Way | Why not yet |
|---|---|
| List the new life among the earlier ones | The order of that list is the proof. A served life behind it would make the new disk old for good |
| Raise the counter to the new life | It must wait until the disk is known to be the node's own, must leave out a disk that only the floor proves old, and makes a disk fresh that has had one batch. That changes what may vote, to spare a disk that recovers anyway |
