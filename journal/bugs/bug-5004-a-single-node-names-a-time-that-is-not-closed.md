# Bug 5004: a single node names a time that is not closed

**Found by** an independent test of the clients.

**How it showed.** Under `quorate serve`, a transaction's lookup of two groups named the higher version as its `read_time`. A large commit to the other group then applied below that.

**The cause.** Only a cluster of several regions left out the time of states that share none.

**The fix.** A single node does too, unless the versions are older than its margin of 20 s.

**The test** is `a_single_nodes_reply_in_a_transaction_names_no_time_that_is_not_closed`.

**The cost.** Such a reply has no `read_time`, as on a cluster.
