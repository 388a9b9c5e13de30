# Bug 331: one shard's stuck groups block another's recovery

**How it showed.** A shard with four healthy replicas was not rebuilt while another shard of the same partition lacked a majority.

**What caused it.** All shards of a partition shared one window for catching up, and groups with undecided slots kept their places in it.

**How it was fixed.** A recovering shard has 16 places of its own, and any other shard has one. A group that no peer can send gives its place up.

**Which test shows it.** The script `recovery/the_stuck_groups_of_one_shard_hold_up_no_other`.

**What the fix cost.** A node that recovers many shards at once may have 16 groups of each under way, whatever its window.
