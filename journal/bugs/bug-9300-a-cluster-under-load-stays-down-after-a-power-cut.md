# Bug 9300: a cluster under load stays down after a power cut

**Who found it.** An independent test of the system's limits. It is the loop of [bug 3066](bug-3066-rolling-reboots-under-load-fail-operations.md), with a shorter trigger.

**How it showed.** At 68% of saturation, all nodes lost power for a second. From 16 to 28 s later, 6% of the writes were done. An idle cluster is whole after 6 s.

**The cause.** Until a shard has its summaries and its old ballots are void, each read asks the other regions, and each group's first read writes an empty entry. Those filled the cores at 3,000 a second. The late pings then closed the window of commits, and made the summaries pause that would have ended it.

**The fix.** [The calls of such shards wait in the gateway](../speed/calls-wait-for-a-repair.md), except for as many as a node has room for. [Bug 9302](bug-9302-a-refused-read-has-already-asked-the-other-regions.md) had tripled the dear reads.

**The tests** are in `crates/gateway/src/rig/repair.rs`, in virtual time, and the last part of the script `recovery/a_rebooted_node_is_behind_until_it_can_inherit_its_groups`.

**The cost.** While all regions repair a shard, its calls beyond what the node has room for wait, and are refused after 3.75 s. Otherwise a call pays one look at its node's list of shards.

**What is left.** Calls still fail while the repair lasts, and for some seconds afterwards, when their retries overload the cluster. Clients that call nodes directly are not held back.
