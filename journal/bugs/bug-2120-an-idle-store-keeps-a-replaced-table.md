# Bug 2120: an idle store keeps a table that it has replaced

**How it showed.** On a busy machine, `a_bad_block_or_index_in_a_small_table_costs_only_the_groups_in_that_table` once waited two minutes in vain for a bad table's file to go.
It did not in 132 further runs on crowded cores, so the cause below was found by reading, and that one run left nothing to confirm it with.

**The cause.** RocksDB looks for files to delete after a flush, a compaction or a scan. A lookup that is under way then keeps the old tables alive, and looks for none when it ends.
In an idle store they stayed until its next checkpoint. That cost space, and no data.

**The fix.** A store that has such tables, and is not compacting, takes a checkpoint, whose flush deletes them. At first only an idle store did, but the scrubber's own notes keep a store from being idle.
Switching RocksDB's deletions off and on would be cheaper, but only a flush proves that the manifest is sound.

**The test** is `a_table_is_deleted_although_a_lookup_was_under_way_when_it_was_replaced`. It holds a lookup in a read of the disk, and without the fix it fails as the other test did.
