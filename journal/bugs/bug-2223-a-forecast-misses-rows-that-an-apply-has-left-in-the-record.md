# Bug 2223: a forecast misses rows that an apply has left in the record

**How it showed.** Once in eight minutes of `quorate-check --only-banks`, in a calm spell: the leader of a busy group was outvoted, stopped its copy, and took the majority's a second later. No client got a wrong answer.

**Finding it.** The nodes' vote logs had the same entries, and the same digests up to slot 87. Slot 88 was a Lock. Executing it on each of the 87 earlier states gave the leader's digest for five,
and all of those were from before the two entities that it writes were created. No single missing row gave it. So the leader had seen both entities as missing.
The first suspects were the intents' own code and the records' ceilings, and both were innocent.

**The cause.** A forecast is packed at once, on top of the one before it. An intent filled the group's record, so in that chain the entities overflowed.
The apply then took four results together and packed them anew. The intent had come and gone within those, so the entities stayed in the record.
The next forecast still built on one of the old chain, whose record had no entities, and took a row that the stored record had for one that had been deleted.
Any rows that come and go within one apply can do that, but intents do it all the time. Three replicas could have made the mistake alike, and confirmed it.

**The fix.** A forecast builds on an earlier one only if that was packed for the record that now comes before it, which the apply already asked. Otherwise the slot gets no forecast, and is confirmed by testimony.

**The test** is `a_forecast_finds_rows_that_an_earlier_one_has_put_elsewhere_than_the_apply`, which fails without the fix. The random test beside it has one group, which overflows early and for good.
