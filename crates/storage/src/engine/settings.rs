//! Those of RocksDB's settings that change while the store is open. Most follow the size of the data.

use quorate_protocol::version::Feature;

use super::Sizes;
use super::layout::Family;
use super::tuning::buffer;
use crate::limits::{MIB, changed_bytes};

/// Each checkpoint has groups from all over, so compacting even a few tables rewrites the whole next level. Up to so many are awaited.
pub const LEVEL_0_TABLES: u64 = 16;
/// Each level of rows is this many times as large as the one above it. The upper levels together then take a seventh as much
/// as the last one, and that is about as much garbage as they can hide.
pub const LEVEL_RATIO: u64 = 8;
/// A compaction holds its inputs and its outputs at once, and several run side by side in the room that a nearly full disk has left.
pub const COMPACTIONS_IN_A_DISK: u64 = 32;
/// Every compaction writes the list of all tables anew, so tables grow once a store has about this many.
const MANY_TABLES: u64 = 4096;
const MAX_TABLE_BYTES: u64 = 256 * MIB as u64;
/// A table that is written again only to drop what snapshots had kept waits an hour for each so many bytes of the store.
const TIDIED_IN_AN_HOUR: u64 = 16 << 30;

/// Some of RocksDB's settings, each with its family and its name.
pub type Settings = Vec<(Family, &'static str, String)>;

/// Turns RocksDB's own compactions on or off. While they are off, it never delays a write or a flush for them.
pub fn compacting(is_on: bool) -> Settings {
    Family::ALL.map(|family| (family, "disable_auto_compactions", (!is_on).to_string())).into()
}

/// Says whether compactions may move the live values out of blob files, so that those can be deleted.
pub fn collecting_blobs(is_on: bool) -> Settings {
    vec![(Family::Rows, "enable_blob_garbage_collection", is_on.to_string())]
}

/// Whether a store of this version packs its tables. The release before cannot read zstd.
pub fn is_packed_at(version: u32) -> bool {
    Feature::PackedTables.is_allowed_at(version)
}

/// From now on large values stay in the tables, and the last level is compressed with zstd, in large blocks (`cpp/blocks.h`).
pub fn packing() -> Settings {
    // Level 3 packs mail 7% tighter, for a quarter more of compaction's CPU (`journal/storage/the-level-of-zstd.md`).
    let level = ("bottommost_compression_opts", "{level=1;enabled=true}");
    let settings = [("enable_blob_files", "false"), ("bottommost_compression", "kZSTD"), level];
    settings.map(|(name, value)| (Family::Rows, name, value.into())).into()
}

/// What a store is opened with, whose tables take so many bytes.
pub fn initial(version: u32, bytes: u64, cache_bytes: usize) -> Settings {
    let format = is_packed_at(version).then(packing).unwrap_or_default();
    [format, changing(&Sizes { live: bytes, ..Sizes::default() }, cache_bytes, u64::MAX)].concat()
}

/// How many tables level 0 of a family gathers before they are compacted.
pub fn awaited_tables(family: Family, live: u64, cache_bytes: usize) -> u64 {
    // Changing a setting costs several syncs, so these move in large steps.
    let of_rows = 1 << (2 * live / buffer(cache_bytes) as u64).clamp(2, LEVEL_0_TABLES).ilog2();
    match family {
        Family::Rows => of_rows,
        _ if of_rows > 2 => LEVEL_0_TABLES,
        _ => LEVEL_0_TABLES / 2,
    }
}

/// How many bytes level 0 of a family gathers at most. The next level is no larger either.
pub fn upper_bytes(family: Family, live: u64, cache_bytes: usize, disk_bytes: u64) -> u64 {
    // The levels are sized for whole checkpoints, unless those would dwarf the data.
    let checkpoint = changed_bytes(cache_bytes).min((live / 16).next_power_of_two());
    let gathered = awaited_tables(family, live, cache_bytes) * checkpoint.max(buffer(cache_bytes) as u64);
    // Until the next level is about three times as large as level 0, it is cheaper to have no level between them.
    let upper = if family == Family::Records { gathered * 3 / 4 } else { gathered / 4 };
    // A compaction takes all of level 0 and the next level, whatever `max_compaction_bytes` says.
    upper.min(disk_bytes / COMPACTIONS_IN_A_DISK)
}

/// The settings that follow the data, on a disk of that size.
pub fn changing(&Sizes { live, garbage, .. }: &Sizes, cache_bytes: usize, disk_bytes: u64) -> Settings {
    let buffer = buffer(cache_bytes) as u64;
    let table = (live / MANY_TABLES).next_power_of_two().clamp(buffer, MAX_TABLE_BYTES);
    // Only a store that has not been converted has blob files. Each compaction copies what it meets of this share of them,
    // whether or not they hold garbage. In a tiny store that costs little, and a smaller share would round down to no file.
    let collected = match () {
        _ if live < 2 * buffer => 1.0,
        _ if garbage > live / 10 => 0.25,
        _ => 0.0,
    };
    let largest = (25 * buffer).max(12 * table).min(disk_bytes / COMPACTIONS_IN_A_DISK).max(3 * table);
    let mut settings = vec![
        (Family::Rows, "blob_garbage_collection_age_cutoff", collected.to_string()),
        (Family::Rows, "target_file_size_base", table.to_string()),
        // A compaction needs this much room, however large the store is.
        (Family::Rows, "max_compaction_bytes", largest.to_string()),
    ];
    // RocksDB writes each table of the last level once more when the snapshots from before it have gone. In a busy store, an
    // ordinary compaction soon replaces that table anyway, and in a large one the sweep does.
    let is_tiny = awaited_tables(Family::Rows, live, cache_bytes) == 2;
    let delay_s = if is_tiny { 0 } else { 3600 * (live / TIDIED_IN_AN_HOUR).next_power_of_two() };
    for family in Family::KEYED_BY_GROUP.into_iter().rev() {
        let (upper, tables) =
            (upper_bytes(family, live, cache_bytes, disk_bytes), awaited_tables(family, live, cache_bytes));
        settings.push((family, "bottommost_file_compaction_delay", delay_s.to_string()));
        settings.push((family, "max_bytes_for_level_base", upper.to_string()));
        settings.push((family, "level0_file_num_compaction_trigger", tables.to_string()));
    }
    settings
}
