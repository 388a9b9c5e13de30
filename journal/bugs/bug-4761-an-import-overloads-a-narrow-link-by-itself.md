# Bug 4761: an import overloads a narrow link by itself

**Found by** an independent test of the operator's tools.

**How it showed.** An import of 8 MB failed after 50 s, in an idle cluster with links of 20 Mbit/s.

**The cause.** It always kept 16 batches under way. Together they outlasted a commit's time, and so all were sent again.

**The fix.** It begins with one batch, adds one with each that is at most a second slower than the quickest, and takes one away otherwise.

**The test.** `a_narrow_link_gets_few_batches_and_a_long_one_all` tests the rule, which did not exist before.

**The cost.** Four round trips until all 16 are in use. Fewer are used for as long as the cluster delays them.
