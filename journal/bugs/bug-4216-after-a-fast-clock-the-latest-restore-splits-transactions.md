# Bug 4216: after a fast clock, the latest restore splits transactions

**Found by** an independent test of the fixes to backups.

**How it showed.** A single node had run 100 s ahead. Until that time came, a restore without `--time` had parts of transactions.

**The cause.** The tally's time never fell, so it no longer cut all shards at one version.

**The fix.** The end is set back to the time that all shards have closed, before any round saves a commit below it. If writes have used the wrong date, the end stays there, and rounds close each new version. That part needs version 13. See [the decision](../storage/a-backups-time.md).

**The test.** `the_end_has_whole_transactions_after_a_fast_clock` and `the_end_has_whole_transactions_after_a_write_under_a_wrong_date`. They replace a test without a node, which could show no fix in the keeper.
Each restores the backup as it was after every file that the node wrote, and requires at least 20 different cuts through a transaction.

**The cost.** One sync for each shard and round, while a single node is written. Its `backup wait` always takes two rounds.
