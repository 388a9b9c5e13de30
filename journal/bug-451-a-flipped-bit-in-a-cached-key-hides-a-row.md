# Bug 451: a flipped bit in a cached key hides a row

**This bug is open.**

**How it shows.** A bit flips in a key in one of RocksDB's cached blocks, and makes that key smaller. A lookup of the row then finds
nothing, or an older value, and a scan that begins at the row skips it. A flipped bit in a cached Bloom filter should do the same. This lasts
until the block leaves the cache, or a scan passes over the row, which finds the damage and has the group repaired. The files are not changed.

**The cause.** A row's checksum is checked only if the row is found.

**What was tried.** RocksDB's `block_protection_bytes_per_key` is on. It checks each key at which a search or a scan stops, which catches
a key that has grown. It does not check the keys that a search passes over, nor filters.

A second search from the other side would catch the smaller key, as it does for the changed rows of [bug 128](bug-128-a-flipped-bit-in-a-row-spreads-to-all-replicas.md).
It would make every lookup read a block in each level, and would still trust the filters, so it was not built. Caching blocks only with their checksums,
and checking those at each use, would end the bug. RocksDB has no setting for that.

**The test** is `known_issue_451_a_changed_key_in_a_cached_block_hides_its_row_from_a_lookup`.
