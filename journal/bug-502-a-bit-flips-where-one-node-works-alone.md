# Bug 502: a bit flips where one node works alone

**This bug is open.** It is a remainder of [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md).

**How it shows.** Replicas confirm the outcomes and the entities that each slot gave. Other work is done by one node, in memory that is in use for a moment and has no checksum:

- It decodes a request, and makes a transaction of it. A bit that flips there is written to all regions.
- It evaluates a read, and encodes the reply. A bit that flips there gives one wrong answer.
- It makes index rows, and gives each row its checksum just after the digest has been taken. A row that is wrong by then is served, until a write depends on it or `quorate verify` finds it.

**What was done.** A transaction now has a checksum from its making ([503](bug-503-a-transaction-changes-before-it-is-executed.md)), and so have the keys in RocksDB's memtables ([504](bug-504-a-key-changes-in-a-memtable.md)).

**Why it stays.** Datastore's clients send no checksum and check none, so nothing can cover a request before the node has it, or a reply after that. To evaluate each read at two
replicas would end local reads. Memory with error correction is the remedy.

**The test** is `known_issue_502_a_row_that_changed_before_its_checksum_is_served`.
