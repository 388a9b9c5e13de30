# Bug 451: a flipped bit in a cached key hides a row

**How it showed.** A bit flipped in a key in one of RocksDB's cached blocks, and made that key smaller. A lookup of the row then found
nothing, or an older value. A changed index or filter did the same. It lasted until the block left the cache.

**The cause.** A row's checksum is checked only if the row is found, and RocksDB checks a block only when it reads it from a file.

**What failed.** RocksDB's `block_protection_bytes_per_key` checks each key at which a search stops, which catches a key that has grown.
It does not check the keys that a search passes over, nor filters. It also failed the reads of neighbouring groups until the whole cache had been emptied.

**The fix** takes its place. The cache hashes each block, index, filter and blob as it is put in, and again at every lookup (`bad-blocks/cpp/cache.cc`).
One that has changed counts as a miss, and is read from its file again. So no group loses its copy, and no read fails. This also covers the promises and heads in the
family `groups`, which have no checksum of their own, and the cached blocks that a compaction reads.

A pinned block is never looked up again, so nothing is pinned any more. A whole filter would be too large to hash at each use, so indexes and filters are now always split.

What RocksDB holds outside its cache is still trusted: a block while it is being read, and each table's bounds and
deleted ranges. That is part of [bug 502](bug-502-a-bit-flips-where-one-node-works-alone.md).

**The tests** are `a_changed_key_in_a_cached_block_does_not_hide_its_row_from_a_lookup` for the store, and `no_changed_block_index_or_filter_hides_a_row`.

**The cost.** A read that reaches the tables hashes about 4 KB for each table that it asks, and about 20 KB more for one that has the row. Small stores lose their whole,
pinned indexes, which saved two searches of each table. A sweep may have to read a piece of a filter for each group. None of this has been measured.
