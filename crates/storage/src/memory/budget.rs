//! Dividing the cache among group records, listings, rows and RocksDB's blocks. The blocks get what the others leave.

use parking_lot::Mutex;
use rocksdb::Cache;

use crate::engine::tuning::MIN_BLOCK_BYTES;
use crate::parts::Parts;

/// Evicting holds up the workers, so the cache shrinks by at most this much at a time.
const MAX_STEP_BYTES: usize = 64 << 20;

/// The most that each kind may take of a cache.
pub struct Shares {
    pub records: usize,
    pub listings: usize,
    pub rows: usize,
}

impl Shares {
    pub fn of(cache_bytes: usize) -> Shares {
        Shares { records: cache_bytes / 2, listings: cache_bytes / 4, rows: cache_bytes / 8 }
    }
}

/// The size of a store's whole cache.
pub struct CacheBudget {
    bytes: Mutex<usize>,
    blocks: Cache,
}

impl CacheBudget {
    /// A cache of so many bytes, of which `blocks` is RocksDB's part.
    pub fn new(bytes: usize, blocks: Cache) -> CacheBudget {
        CacheBudget { bytes: bytes.into(), blocks }
    }

    /// Takes one step towards that size.
    pub fn resize(&self, parts: &Parts, wanted: usize) {
        let mut bytes = self.bytes.lock();
        if *bytes != wanted {
            *bytes = wanted.max(bytes.saturating_sub(MAX_STEP_BYTES));
            let each = Shares::of(*bytes / parts.partitions.len());
            for mut memory in parts.memories() {
                memory.cache.set_capacity(each.records as u64);
                memory.listings.resize(each.listings);
            }
            parts.engine.rows.resize(Shares::of(*bytes).rows);
        }
        drop(bytes);
        self.fit_blocks(parts);
    }

    /// Gives the blocks what the others leave now.
    pub fn fit_blocks(&self, parts: &Parts) {
        let left = self.bytes.lock().saturating_sub(beside_blocks(parts) as usize);
        self.blocks.clone().set_capacity(left.max(MIN_BLOCK_BYTES));
    }

    /// The memory that all kinds take.
    pub fn used(&self, parts: &Parts) -> u64 {
        self.blocks.get_usage() as u64 + beside_blocks(parts)
    }
}

fn beside_blocks(parts: &Parts) -> u64 {
    parts.memories().map(|it| it.cache.weight() + it.listings.bytes()).sum::<u64>()
        + parts.engine.rows.bytes()
}
