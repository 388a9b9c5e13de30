# Bug 1600: an old greeting lets an image in

**How it showed.** `snapshots_that_formed_a_cluster_during_a_partition_stay_apart_afterwards` failed four times in a row while the rules for [copies](../membership/a-copy-counts-as-a-lost-disk.md) were being changed. Live nodes took an image for a member that was restarting, and were superseded.
Whether `c64d4c4` can show it was not tried.

**The likely cause,** by reading the logs. The live nodes were paused. Images greeted them before they had found each other, and so told of no moves. Those greetings were judged seconds later, when the images had become a cluster.

**Wrong guesses.** We blamed callers that changed what a node knows of their places, and then images that told only of the peers which they had dialed. Both were holes, and both are closed, but the test still failed.

**The fix.** A caller gives up a connection if the moves or epochs that it told of have changed by the time of the answer. And a process of a fork does not count as running at a member's address, so it cannot keep the true member out.
