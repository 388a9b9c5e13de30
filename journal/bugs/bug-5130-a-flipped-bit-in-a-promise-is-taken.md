# Bug 5130: a flipped bit in a promise is taken

**Found by** an independent test of [the census](../protocol/a-census-closes-a-shard.md), which caused it. No release had it.

**How it showed.** Once a shard had a census, a vote with a flipped bit was sent and taken in a promise. That undid the fix of bug 1015. The sound candidate then restarted again and again.

**The cause.** Such a promise is a new variant of message, which `is_spoiled` did not look into.

**The fix.** It does. No other code outside the protocol and the simulator matches on promises.

**The test** is `a_flipped_bit_is_found_in_each_message_that_carries_entries`.

**The cost.** None.
