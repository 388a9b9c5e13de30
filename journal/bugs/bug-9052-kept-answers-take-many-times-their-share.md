# Bug 9052: kept answers take many times their share

**Found by** an independent test of reads.

**What happened.** 66,000 queries without results grew a node by 910 MiB, where kept answers have 64.

**The cause.** A reply is begun with room for a page, and was weighed by its length.

**The fix.** A warm reply that may be kept is copied into a buffer of its own size.

**The test** is `a_reply_that_may_be_kept_holds_no_more_than_its_length`.

**The cost.** One copy of up to 16 KB for each warm read that is evaluated. It has not been timed.
