# Bug 3607: a slow clock splits transactions in a restore

**Found by** an independent test of restores, at `729cc945`.

**How it showed.** One node's clock was 0.45 s behind, which the cluster does not correct. Six of 49 restores to the backup's end had parts of transactions, messages that never arrived, or messages that were never sent.

**The cause.** A step of a transaction or of a delivery got a stamp below the time of a round that had already passed. So one shard's backup had its step, and another's lacked it.

**The fix.** From version 13 a round closes its time before its barrier. It already reported no time at or above an intent. A restore to the end now cuts an entry with a shared step by the versions that it really gives, since a floor can lift a step of a queue above its stamp. See [the decision](../storage/a-backups-time.md). Until `quorate cluster upgrade` the bug remains.

**The test.** `a_slow_clock_commits_nothing_below_the_backups_end`. An earlier attempt raced rounds against transactions, and was too unsteady to keep. This one lets the slow node miss the round.

**The cost.** Each round, in idle shards too, takes one more round trip, and a sync at each replica.
