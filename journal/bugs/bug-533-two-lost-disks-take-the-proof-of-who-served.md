# Bug 533: two lost disks take the proof of who served

**How it showed.** The fix of [441](bug-441-a-late-incarnation-hides-the-holder-that-served.md) relies on somebody having heard that a new holder was in good standing. In a script, only the two peers that voted with it
on a write had heard. They lost their disks while the holder was out of reach, and the old node came back with a later incarnation. The shard recovered from the old node's disk, and the acknowledged write was lost.

**What caused it.** A holder voted as soon as its own disk said that it was in good standing. Its peers saved that whenever they came to hear of it.

**How it was fixed.** A node that takes a replica from another first saves that its disk is now the replica's, which leaves it like a node that has been rebooted. It then has its counted peers save that too, and only afterwards
comes into good standing (`PeersKnowWhoServes`). Those are at least three, so one outlives any two lost disks. Its record says that it is between these two steps, and nobody can vouch for it meanwhile.

**Which test shows it.** The script `recovery/a_holder_serves_only_once_three_peers_know_it`. The shard now waits for a salvage, which finds the write on the displaced holder.
The script `recovery/nobody_can_vouch_for_a_holder_that_its_peers_may_not_know` covers the operator.

**What the fix cost.** A replica that changes nodes is out of use for one more round trip and two more syncs. It also needs three peers until the very end, where it used to need none while it only waited for old leases.
So if a second region is lost in that time, the shard waits for one of the two, as it does if that happens earlier in a recovery. Other recoveries take no longer, and no message has changed. A replica's record has one more byte.
