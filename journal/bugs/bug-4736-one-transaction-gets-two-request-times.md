# Bug 4736: one transaction gets two request times

**Found by** an independent test of transactions under faults.

**How it showed.** After a gateway's failover, one transaction had set `REQUEST_TIME` to different values in its groups.

**The cause.** Each node that runs the commit has its own stamp, and each participant keeps the first Lock that it gets.

**The fix.** The commit is aborted if the Locks' results have different times. Every node that runs it is told the same results.

**The test.** The simulator's `a_commit_that_two_nodes_run_has_one_request_time`.

**The cost.** Such a transaction must be run again.
