# Bug 4593: a commit that is sent twice at once cancels itself

**Found by** the independent check, without a fault.

**How it showed.** A transaction's commit was sent twice within 0.1 ms through one gateway. Both got `ABORTED`, although it had no rival.

**The cause.** Only the first commit sends its mutations. The second asks the log with a cancellation, which overtook the first. A node did the same.

**The fix.** At a gateway and at a transaction's home, a commit waits for another of its transaction to end, for up to 2 s or half of its time.

**The test.** `a_commit_that_is_sent_twice_at_once_succeeds`, at nodes and through a gateway.

**The cost.** If the first commit is stuck, the second is answered up to 2 s later.
