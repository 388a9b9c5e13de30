# Bug 450: one replica acknowledges a wrong execution

**This bug is open.**

**How it shows.** A replica executes an entry wrongly, for a reason that no checksum sees: a bad processor, a bug that depends on the replica, or a flipped bit in the entry,
in the memory that the execution works in, or in the few words of state that a record holds in memory beside its rows. It answers its client from that execution alone, and may serve wrong reads, until the digests are compared a second or two later. The repair then
takes the majority's copy, so a transaction that only this replica committed is acknowledged and lost. That breaks promises 1, 3, 4 and 11.

Memory that is in use for only a moment has no checksum either: a request or a reply on its way through a node, and the keys of a checkpoint until RocksDB has flushed them.
A key that changes there can hide its row from lookups until a scan finds it. RocksDB's `memtable_protection_bytes_per_key` would fail the flush, and so stop the node. It has not been tried.

The write is saved in `diverged/` and an alert is raised, with two exceptions. The node may be killed before its next sync ([bug 340](bug-340-a-restart-erases-a-wrong-copy-before-it-is-saved.md)).
Or it may fall behind the trimmed logs, and take a peer's state before any difference is known.

**What was tried.** Nothing yet, beyond [checksums for rows](bug-128-a-flipped-bit-in-a-row-spreads-to-all-replicas.md). The known fix is that an answer waits until a majority has reported
the same digest for its slot. That adds up to a round trip to every commit, and reads under a lease would have to wait for it too.

**The test** is `known_issue_450_one_replica_acknowledges_a_wrong_execution`.
