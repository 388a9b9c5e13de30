# Bugs 9000, 9108, 10805 and 11001: the feed calls an emptied copy complete

**Found by** two independent tests, of which one recorded the feed's pages.

**What happened.** A large group was reset, and sent again over several pages. Each of those still had the old `complete_until`, while the consumer's copy lacked most of the group.

**The cause.** `complete_until` was the least version that any shard had reached, whatever a page had taken away since.

**The fix.** It is zero while any shard's bookmark lies within a reset (`Position::complete_until`). The position knew that already, so its format is the same.

The first form of the fix counted every reset. But the feed also resets each new group, so a stream of large new groups kept the time at zero, and `--once` took 80 s in place of one. The reset of a group that began after the consumer's version now does not count, and other resets are finished before any further shard is asked (10805). Such a page at first moved the turn too, and asked the shards that had failed, so one dead shard made most others miss their turns (11001).

**The tests** are `no_page_vouches_for_a_copy_that_a_reset_has_emptied`, `the_copy_becomes_complete_although_every_pass_resets_a_large_group` and `a_shard_that_fails_within_a_reset_holds_up_no_other`.

**The cost.** `complete_until` no longer only rises, and the other shards wait while a large group is reset.
