# Bug 127: one replica acknowledges what the others abort

**How it showed.** One bit was flipped in an entity's version in one node's memory. A transaction read the entity there, and only that
node found the read unchanged at the commit. It acknowledged the transaction, the other four aborted it, and the repair removed the write.

**The cause.** Entries were executed on rows that had no checksum, and a replica answers from its own execution.

**The fix** is that of [bug 128](bug-128-a-flipped-bit-in-a-row-spreads-to-all-replicas.md), with its tests and its cost. Reads and
executions get their rows in the same way, so both fail on a row that has changed. The group is then marked as damaged. That replica gives
no outcome, and the client is served by another region.

A wrong execution that no checksum can see is [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md).
