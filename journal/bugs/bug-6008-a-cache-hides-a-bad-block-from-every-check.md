# Bugs 6008, 6001 and 6005: a cache hides a bad block from every check

**Who found them.** An independent test, which followed up a `verify` that had passed shortly before a second one found a lost group.

**How they showed.** Clients had read a value, and its block then went bad. The scrubber logged the file and repaired nothing (6008). `verify` passed five such copies (6001). `cluster replace` counted four of them, and retired the last sound disk (6005). In each case the group was lost at the next restart.

**The cause.** The scrubber's second look and the surveys read through RocksDB's cache and the kernel's.

**The fix.** [A check reads no cache](../storage/a-check-reads-no-cache.md), and what only a cache has is written to the disk again. That also holds before a mark is taken back, and before a copy counts as sound for `diverged give-up`.

**The tests** are those of `storage/tests/store/cached_blocks.rs`, and `verify_finds_a_bad_sector_that_the_kernel_and_the_store_have_cached`.

**The cost.** `verify` and `cluster replace` read the disks even where everything would fit in memory.
