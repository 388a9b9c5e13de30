# Bug 431: a restore dropped rows that it could read

**How it showed.** An independent review flipped one bit in the `groups` family, which is the usual reason for setting a store aside. The restored store said that it had lost writes, and
lacked groups whose records and rows were all intact.

**The cause.** The restore found its groups only by scanning that family. One block of a small table spans all shards, so the scans failed however far they were narrowed. Groups that only the
vote log had were left out too, because they are listed by the same scan.

**The fix.** If the scan fails, the groups are also taken from the `records` family, from the replayed changes and from the marks of damage. Each of those has the head as well. Votes are kept even
if their group's promise cannot be read. The replica still says that it has lost writes.

**The test.** `a_bad_block_among_the_promises_and_heads_costs_a_restore_no_rows_and_no_votes`.

**The cost.** The records of such a shard are read once more.
