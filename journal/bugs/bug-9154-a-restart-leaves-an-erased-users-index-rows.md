# Bug 9154: a restart leaves an erased user's index rows

**Found by** an independent test of erasure.

**What happened.** After an orderly restart just after `quorate erase`, the indexed values stayed on that node for good.

**The cause.** A large commit drops an index, and leaves its rows to a queue in memory. Only the group's next write asked again.

**The fix.** The round over all records finds heads with a dropped index. A request that the queue has no room for makes its group a suspect too. [Deleted data is found from what is stored](../storage/finding-deleted-data.md) has the options.

**The test** is `the_rows_of_a_dropped_index_go_although_nobody_asks`.

**The cost.** The round decodes the start of each group's head.
