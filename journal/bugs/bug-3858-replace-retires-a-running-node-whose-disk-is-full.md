# Bug 3858: `replace` retires a running node whose disk is full

**How it showed.** An independent test of the operator's tools filled a node's disk. `cluster replace` retired it for good, although it ran and held shards.

**The cause.** A census leaves out a node whose disk has failed, since it is no copy. The check took that for silence.

**The fix.** The command also asks the node itself whether it runs. To retire one whose disk will not come back, stop it first.

**The test** is `a_running_node_whose_disk_is_full_is_not_retired`.

**The cost.** One more question, beside the census.
