# Bugs 9000 and 9108: the feed calls an emptied copy complete

**Found by** two independent tests, of which one recorded the feed's pages.

**What happened.** A large group was reset, and sent again over several pages. Each of those still had the old `complete_until`, while the consumer's copy lacked most of the group.

**The cause.** `complete_until` was the least version that any shard had reached, whatever a page had taken away since.

**The fix.** It is zero while any shard's bookmark lies within a reset (`Position::complete_until`). The position knew that already, so its format is the same.

**The test** is `no_page_vouches_for_a_copy_that_a_reset_has_emptied`.

**The cost.** `complete_until` no longer only rises.
