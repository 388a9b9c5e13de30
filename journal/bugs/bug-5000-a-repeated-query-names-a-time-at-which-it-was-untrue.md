# Bug 5000: a repeated query names a time at which it was untrue

**Found by** an independent test of the clients, at `d8a6ed7f`.

**How it showed.** At a single node, a read-only transaction queried a kind twice, with a write in between. The second reply lacked that write, and had its version as `read_time`.

**The cause.** The query stayed at the transaction's snapshot, but took its version from the present index.

**The fix.** Such a reply has no `read_time`, as it already had none in a cluster.

**The test.** `a_query_that_stays_at_its_transactions_snapshot_names_no_later_time`.

**The cost.** None.
