# Bug 9157: a catch-up over deletes fills the disk

**Found by** an independent test of small disks.

**What happened.** A node missed the deletion of 700 MB, in commits of 1 MB. On its return its tables grew from 700 to 1,133 MB, and it stayed down.

**The cause.** Peers testify only to their heads, so nothing was confirmed until the whole group had caught up, and every deleted value was copied.

**The fix.** An answer with entries testifies to its last slot. That alone would not do, since one answer held all 700 entries. So a replica also probes for testimony after each 256 KB of undo rows, and waits for the answer at 16 MB, for up to a second. [One account of room](../storage/one-account-of-room.md) has the options.

**The test** is the script `confirm/a_replica_that_catches_up_confirms_on_its_way`.

**The cost.** A catch-up over deletes or large overwrites applies about 32 MB of a group in each round trip, and fetches some entries twice. A peer of the release before does not answer a probe usefully, so beside such peers the old growth remains.
