# Bug 9152: a restart leaves erased entities in the tables

**Found by** an independent test of erasure.

**What happened.** Fifteen kills left 75 of 3,000 erased users on a node, whose status was healthy.

**The cause.** Undo rows go once their slot is confirmed. A restart loses the confirmation, or the request to delete them, and nobody asks again in a group that is neither read nor written.

**The fix.** Checkpoints and a round over all records find such groups, and the node asks for their confirmations. [Deleted data is found from what is stored](../storage/finding-deleted-data.md) has the options.

**The test** is `a_quiet_group_that_keeps_a_deleted_value_is_named_until_it_is_confirmed`.

**The cost.** One scan of the records after each start and twice a week, with a tenth of a core.
