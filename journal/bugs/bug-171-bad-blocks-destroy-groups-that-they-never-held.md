# Bug 171: bad blocks destroyed groups that they never held

**How it showed.** One bit was flipped in a small table in each region, in different groups. Most groups of the cluster then had no copy left, although their rows were intact everywhere.

**The cause.** Every group between the two keys around a bad block was given up. Ids are hashes, so the single block of a small table spans almost the whole store.

**The fix.** The table's filter is asked which of those groups the table has. An ordinary filter errs for one in a hundred, which on a full node is still thousands of groups, and it would make their reads
fail too. So the filters of records and rows now have four entries for each group (`bad-blocks/cpp/filter.cc`), and err for one in a hundred million. A record that memory, the cache or a newer table
has is written anew instead of being given up. Two bad blocks in one table are now two gaps, unless they are within a 128th of the table of each other.

We rejected a list of groups among each table's properties, because RocksDB keeps those in memory and cannot open a table without them. A count of each group's rows would need a read for every write.
If a table's filter is bad as well as one of its blocks, every group in the span is still given up.

**The test.** `a_bad_block_or_index_in_a_small_table_costs_only_the_groups_in_that_table`, `the_groups_between_two_bad_blocks_of_one_table_are_spared` and
`a_record_that_a_newer_table_has_is_not_lost_with_its_older_version`.

**The cost.** A filter takes 30 bits more for each group in its table, and a read that finds its key makes three or four more probes.
