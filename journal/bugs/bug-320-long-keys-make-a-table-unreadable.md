# Bug 320: long keys made a table unreadable

**How it showed.** An independent review sent 40 MB of valid commits with very long index keys. A compaction wrote a table of over 4 GiB that RocksDB could not read, and deleted its inputs.
Other projects had groups in that table.

**The cause.** RocksDB cut tables by their compressed data alone. Repetitive keys compress to almost nothing, while the table's index holds one whole key for each block.
That index is a single block, whose offsets have 32 bits.

**The fix.** There are three guards. An index of a group is given up if a key would exceed 4 KB, which changes no answer. A table's index counts towards the size at which the table is cut,
and is stored uncompressed, so that the limit on a compaction within level 0 sees it too. And every new table is read back before it is used. If it is wrong, the compaction is tried again,
or the checkpoint fails as on a failing disk.

**The test.** `a_key_that_is_too_long_costs_the_index_and_not_the_write`, and `long_keys_fill_no_index_beyond_the_size_of_a_table_and_are_not_pinned_in_memory`, which is the case to scale.
No test makes RocksDB write a wrong table.

**The cost.** Each new table is read once more, usually from the kernel's cache. A group with an overlong index key answers those queries by scanning. Neither was measured.
