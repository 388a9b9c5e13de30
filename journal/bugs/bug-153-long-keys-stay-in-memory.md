# Bug 153: long keys stayed in memory for good

**How it showed.** A few megabytes of commits left every replica with hundreds of megabytes more in memory, even after a restart, whatever `cache_mib` said.

**The cause.** The index of every table was pinned in the cache, on the assumption that it takes 3% of the table. With long keys it can be nearly all of it.

**The fix.** A table whose index is over a sixteenth of its size, or whose split index has a large top level, is opened with nothing pinned (`bad-blocks/cpp/tables.cc`). That also covers the entities' own keys, which
cannot be refused. [Bug 320](bug-320-long-keys-make-a-table-unreadable.md) bounds the keys of indexes and the size of a table's index.

**The test.** `long_keys_fill_no_index_beyond_the_size_of_a_table_and_are_not_pinned_in_memory`.

**The cost.** A cold read of a group in such a table may have to load the table's index, which can be as large as a table.
