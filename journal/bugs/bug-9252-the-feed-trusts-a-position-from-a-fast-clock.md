# Bugs 9252, 10101, 10105 and 10804: the feed trusts a position from a fast clock

**Found by** independent tests of the operator's tools and of the feed.

**What happened.** A feed was read while the clocks were fast, and they were put right. The next page said that the copy was complete until a time in the future, and `quorate feed --once` ended with 84 of 1,200 acknowledged entities.

**The causes.** Without a rise of the offset, the position's versions were above the present, so they passed for progress. After a rise they were below it, but their time was still the wrong date.

**The fix** is in the node, so that it serves programs too. A position is lowered to just below the present when it arrives, which only repeats changes. A shard that was more than two seconds ahead also vouches for nothing until it has been read again. And a version from before a rise vouches for nothing if its time was the wrong date (`Offsets::true_time_of`). At first it vouched for the time of the correction, but an independent test showed that commits under the fast clock were then missing (10804).

Such a position was also later than any salvage, and so missed it (10105). Once it is lowered, later salvages are noticed. At that moment it is refused if one of its shards has ever been salvaged, since no time tells which came first. An operator's choice of a copy in that interval is still missed, which is a case of bug 3055.

Counting laps in the command was the first idea. Under steady writes no page need ever end a lap of all shards at once, and programs would have kept the bug.

**The tests** are `a_feed_that_was_read_under_a_fast_clock_ends_only_with_all_later_writes` and `a_position_from_a_fast_clock_vouches_for_nothing_until_each_shard_has_been_read_again`.

**The cost.** Changes that were made under the fast clock are repeated until their time has come.
