# Bug 3052: two reads at one time differ

**Found by** reading the documents, which admit it.

**How it showed.** A commit appeared below a `read_time` that had been read.

**The cause.** A commit is stamped before it is sent, and a read at a time does not wait for earlier stamps.

**The fix.** From version 13, the replicas that answer a read at a time close it first, and wait for the intents at or below it. A time that is ahead of the node's confirmed clock is waited for, so that no client moves later versions.

**The test.** `two_reads_at_one_time_agree`, and the simulator's `CutsWaitForIntents`.

**The cost.** A read at the present took 155 ms, against 67. One at a time that was closed already took 1 ms. [The entry on cuts](../protocol/cuts-at-closed-times.md) has the set-up.
