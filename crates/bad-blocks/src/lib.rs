//! Finds bad blocks in RocksDB's files, and lets compaction get past them.
//!
//! RocksDB has no way to give up part of a file. A compaction that meets a bad block stops all writes, and
//! meets it again after a restart, even if all its keys have been deleted since. Deleting the whole file
//! brings back the older versions and the deleted keys that it hid. `journal/storage/a-bad-block-costs-what-it-held.md`
//! has the experiments.
//!
//! So this crate extends RocksDB with a little C++. A compaction that cannot read a part of a table reports
//! the [`Gap`] to a [`Watcher`], and fails without stopping writes. Once the watcher has seen to it that
//! nothing relies on the keys in the gap, it lets the next attempt skip them, and the bad block is gone.
//!
//! A block can also go bad in memory, which a [`CheckedCache`] notices. And a cache can hide a block that has gone
//! bad on the disk, so a [`DiskCheck`] reads past all caches.
//!
//! The crate knows nothing of what the keys mean, and it is the only one that uses RocksDB's C++ interface.

mod blob_file;
mod bridge;
mod check;
mod direct;
mod manifest_copy;

use std::path::Path;

pub use blob_file::{BlobDamage, is_unfinished_blob_file, verify_blob_file};
pub use bridge::{
    CheckedCache, blob_files, compact_range, cut_table, drop_cached_blocks, guard_compactions, guard_files,
    guard_tables, list_tables, make_sieve, pace, rewrite_table, table_may_hold,
};
pub use check::DiskCheck;
pub use manifest_copy::{MANIFEST_COPY, read_manifest_copy};

/// How the failure of a compaction begins, if it has failed because a [`Watcher`] refused a gap.
pub const GAP_REFUSED: &str = "Corruption: a table has an unreadable gap";

/// How it begins if the compaction was told to [give up](Course::GiveUp).
pub const GAVE_UP: &str = "IO error: a compaction has given its room back";

/// A stretch of a sorted file that cannot be read. What is lost may include other versions of both bounds.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gap {
    /// The last readable key before the gap, or `None` if the gap is at the start of the file.
    pub after: Option<Vec<u8>>,
    /// The first readable key after the gap, or `None` if the gap is at the end of the file.
    pub before: Option<Vec<u8>>,
    /// The disk failed to give back the bytes of a table, which may pass. Otherwise it gave back wrong ones.
    pub is_read_error: bool,
}

/// One of a database's tables.
#[derive(Clone, Debug)]
pub struct Table {
    /// Its name, its place and its size.
    pub file: rocksdb::LiveFile,
    /// The lowest sequence number of its entries.
    pub oldest: u64,
    /// The highest one.
    pub newest: u64,
    /// Whether any of its values are in blob files.
    pub has_blobs: bool,
}

impl Table {
    /// Its lowest key.
    pub fn first(&self) -> &[u8] {
        self.file.start_key.as_deref().unwrap_or_default()
    }

    /// Its highest key.
    pub fn last(&self) -> &[u8] {
        self.file.end_key.as_deref().unwrap_or_default()
    }

    /// The size of its file.
    pub fn bytes(&self) -> u64 {
        self.file.size as u64
    }
}

/// What RocksDB's own threads do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    /// Making tables of what is in memory.
    Flush,
    /// Merging tables.
    Compaction,
}

/// How a job goes on after a rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Course {
    /// A compaction gives way to other threads.
    Usual,
    /// It has the usual priority, if the system lets it.
    Urgent,
    /// A compaction fails with [`GAVE_UP`], and what it has written is deleted. A flush goes on.
    GiveUp,
}

/// Decides what a bad block may cost. RocksDB's threads call it, possibly while they hold the database's
/// lock, so it must neither block nor use the database.
pub trait Watcher: Send + Sync + 'static {
    /// Whether a compaction may leave out a gap in the table with that file number.
    ///
    /// If it does, the keys in the gap go back to older versions, and deleted ones reappear, in snapshots too.
    fn may_skip(&self, table: u64, gap: Gap) -> bool;

    /// Whether the database is to go on taking writes after a compaction has failed in this way.
    fn survives(&self, failure: &str) -> bool;
}

/// Reads a whole table from the disk itself, past RocksDB's cache and the kernel's, and checks every block.
/// The error is RocksDB's description of the first fault.
pub fn verify_table(path: &Path) -> Result<(), String> {
    bridge::verify_table(path, direct::is_supported(path))
}
