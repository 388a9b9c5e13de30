# Bug 3068: earlier states do not outlast a restart

**Found by** reading the documents, which admit it.

**How it showed.** A `read_time` of seconds ago was refused after a rolling restart.

**The cause.** The history rests on RocksDB's snapshots, which end with the process, and do not move with a shard.

**The fix.** **This bug is open,** and no fix has been tried for restarts and moves. The log, which was trimmed by size and so cut the history short too, is now [kept by age](../storage/the-log-by-age.md).

**The test.** `known_issue_3068_*`, which is expected to fail.

**The cost.** None.
