# Bug 4216: after a fast clock, the latest restore splits transactions

**Who found it.** An independent test of the backup's fixes.

**How it showed.** A single node had run 100 s ahead. Until that time came, a restore without `--time` had parts of transactions.

**The cause.** The tally's time never falls, so it no longer cuts all shards at one version.

**The fix.** None yet. Cutting at the time that the backup has really reached would drop the wrong date's transactions, and all later writes to their groups. It needs a time that is closed whatever clocks show.

**The test** is `known_issue_4216_the_end_has_whole_transactions_after_a_fast_clock`, which is expected to fail.

**The price.** None.
