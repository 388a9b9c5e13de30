# Bugs 9205 and 9109: a feed's position outgrows its reply

**Found by** independent tests of the clients and of the feed.

**What happened.** With 2,048 shards and long keys, a reply of the first copy exceeded 4 MiB at every try.

**The cause.** The position has a key for each shard that stands within a group, and nothing bounded those or counted them towards the page.

**The fix.** A page's room is what the position leaves. While the keys take over 512 KiB, only the shards that have one are asked. If all of those are down, the others go on as far as they need no key.

**The test** is `shards_with_long_keys_are_all_copied_with_a_short_position`.

**The cost.** While a feed copies thousands of large groups with long keys, its other shards wait for their turn.
