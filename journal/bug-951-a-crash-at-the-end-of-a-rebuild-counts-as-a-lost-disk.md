# Bug 951: a crash at the end of a rebuild counts as a lost disk

**It is open.** It gives no wrong answer, and loses no write.

**How it showed.** Seed 100128853 ended with "no recovery". Two disks were empty, and a third replica said that it had lost writes, although it had only crashed. So the shard waited for `quorate cluster salvage`.
The message is that of [bug 815](bug-815-a-late-incarnation-makes-two-lost-disks-need-a-salvage.md), but no replica had changed nodes.

**The cause.** The batch that first puts a replica in good standing sets a bit in the disk's life (`Stamp::HAS_SERVED`). The node crashed after that batch was durable, and before its freshness counter was raised.
So the counter's trail did not list the disk's life. `Trail::proves_old` then goes by the trail's floor, and calls a disk old if it has had fewer batches than that.
The floor came from the node's former disk, which had been wiped since. The new disk counted its batches from one again, and was still below it.

**Real nodes** use the same code, with any settings. A node must have started on a disk that was not fresh, as after a reboot, and then have got an empty disk while its counter survived.
It must then crash while that one batch is being synced. The only harm is that its disk counts as lost until it has recovered again, which stops a shard only if two other disks are lost before then.
The case has not been run with real processes.

**The proposed fix.** If the trail does not list a life that has the bit, but lists it without, `proves_old` should judge the disk by that entry, and not by the floor.
That leaves other lives that the counter has not seen, such as one whose very first batch is followed by a crash. To cover those too, an empty disk could count its batches from the floor.
The seed passed in a trial of the first change, which has not been tested otherwise. Either change weakens a proof that protects writes, so it needs a review.

**The test** is `known_issue_951_a_crash_at_the_end_of_a_rebuild_does_not_count_as_a_lost_disk` in the simulator, which replays the seed and is expected to fail.
A script cannot place a crash so exactly.
