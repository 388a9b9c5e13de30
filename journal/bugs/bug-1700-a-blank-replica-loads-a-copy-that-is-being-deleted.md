# Bug 1700: a blank replica loads a copy that is being deleted

One simulated run in 100,000 ended with "the entries do not lead to the head". A node had deleted a shard and acquired it again while its disk stalled, so the deletion had not reached the disk.
A snapshot read then asked for its confirmation, which loaded the old copy's head. Once the disk had caught up, the next apply followed a head that was gone.

A real worker refuses snapshot reads at a blank replica, and hands a deletion to its store within the same turn. But the host relied on that without saying so. It now refuses to confirm anything at a blank replica.
