# Bug 504: a key changes in a memtable

**How it showed.** A bit that flipped in a key between a checkpoint and its flush put the row in a table under another key. Lookups then missed it. A test that flips such a bit saw the flush succeed.

**The cause.** A row's checksum is checked only if the row is found, and RocksDB did not check its memtables.

**The fix** sets `memtable_protection_bytes_per_key`, so the flush fails. That counts as a passing failure of the disk and not as damage: the node restarts itself, and makes the rows again from the log.
A lookup in the moment before that flush can still miss the row, and the batch on its way into the memtable is not covered. Both belong to [bug 502](bug-502-a-bit-flips-where-one-node-works-alone.md).

**The test** is `a_key_that_changes_in_a_memtable_fails_the_flush_and_damages_no_file`.

**The cost** is eight bytes of memory and two hashes for each key of a checkpoint. It has not been measured.
