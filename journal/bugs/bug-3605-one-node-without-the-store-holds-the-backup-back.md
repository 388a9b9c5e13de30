# Bug 3605: one node that the store does not answer holds the backup back

**Who found it.** An independent test of backups.

**How it showed.** An S3 server ignored one of five nodes. The backup lagged by 200 s, beside four healthy regions.

**The cause.** That node was asked first for a fifth of the shards, and its eight threads waited 30 s for each.

**The fix.** A node that makes rounds reads the label every 2.5 s. While that takes over 10 s, it answers every request for a round with an error, also those that are waiting. So the next region is asked at once. A shorter time-out at the keeper would have started rivals of rounds that are rightly long.

**The test** is `the_others_carry_on_if_the_store_does_not_answer_one_node`.

**The price.** One small read every 2.5 s at each such node.
