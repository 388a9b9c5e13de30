# Bug 5310: after a long stop a reply's read time is refused

**Found by** an independent test of reads at a time. Closed times had caused it, and no release had it.

**How it showed.** A cluster was stopped for two hours. A query without an ancestor then named a `read_time` at which it was refused, for good. For a transaction at a lookup's time, that lasted ten minutes.

**The cause.** Floors follow a jump of the date only after ten minutes, and only in shards that are being read (4823). Until then a reply can name no recent time. A query without an ancestor did not count as a reader.

**The fix.** It does now. And while a node's floors lag by over two minutes, the hour counts from its lowest floor. An old time is still answered from the history or refused.

**The test.** `after_a_long_stop_a_query_repeats_at_the_time_that_its_reply_names` fails without the fix. No test waits the ten minutes.

**The cost.** While a shard that nobody reads keeps its old floor, times of over an hour ago are not refused for their age.
