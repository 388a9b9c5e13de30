# Bug 3600: `backup wait` returns without an acknowledged transaction

**Who found it.** An independent test of backups.

**How it showed.** One node's clock was 0.45 s ahead. It acknowledged a transaction over two groups, and `backup wait` at another node succeeded. The restored cluster lacked that transaction, and a later write to one of its groups.

**The cause.** `wait` made every shard reach its own node's time. The transaction was saved, but its version lay above the tally's time, at which a restore cuts such transactions off.

**The fix.** Each increment records the highest version that its shard has saved, and each round reports it. After its first rounds, `wait` goes on until every shard has passed the highest of those. The number is appended to the index and to the round's answer, where version 12 passes over it.

Asking all nodes for their clocks would miss a node that has died since, and a version that is above every clock. Keeping the number in memory would lose it with the writer. A plain write's version that is over 150 s ahead is left out: nobody can wait for it, and a restore to the end has that write anyway.

**The test** is `wait_covers_the_versions_that_a_fast_clock_has_given`.

**The price.** `wait` makes a second round of every shard if anything was written meanwhile, and lasts longer by the clocks' skew. With bug 3610's requests, it took 30 to 40 ms on a single node instead of 22 to 31. A writer unpacks each transaction once more. What a node of version 12 saves does not count, so the fault remains until all nodes are upgraded.
