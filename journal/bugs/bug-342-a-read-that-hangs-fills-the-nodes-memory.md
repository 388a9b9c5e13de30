# Bug 342: a read that hangs fills the node's memory

**How it showed.** A node whose reads hung grew by everything that the other regions wrote to the groups that it was loading.

**What caused it.** The messages for such a group waited in a list that no limit counted.

**How it was fixed.** Once those lists hold a quarter of `held_bytes_in_all` between them, a group keeps only 2 KiB of messages. Of the rest it keeps the highest slot as a mark, so no read can skip them, and it fetches them later.
A node whose disk is late also takes on no groups beyond `busy_groups`.

**Which test shows it.** The script `health/a_load_that_hangs_keeps_only_so_many_messages`.

**What the fix cost.** While the lists are full, a large entry for any cold group of that partition gets this node's vote only when its leader asks again, a second later.
