# Bug 268: after a salvage, ids were allocated twice

**How it showed.** After a salvage two nodes allocated the same ids, and one new message replaced another.

**The cause.** The salvage gave up the last increments of the counter of ids, while nodes that had lost nothing went on using their blocks.

**The fix.** Where a block lies now depends on the last salvage of the counter's shard too: each salvage moves all later blocks on by 2^26. A node asks a replica in good
standing for that before and after it increments the counter, and drops the block if the answers differ. Keeping the counter from falling behind the time would have been
simpler, but a burst of restarts takes it ahead of the time.

**The test.** `no_id_is_allocated_again_after_a_salvage`.

**The cost.** Two more questions for each million ids, which the node's own region usually answers. After a salvage the ids are certain to be new only for 32 salvages, and
2^25 blocks between them.
