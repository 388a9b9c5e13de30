//! What a node keeps on disk, in RocksDB.
