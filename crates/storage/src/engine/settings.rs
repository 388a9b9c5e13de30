//! Those of RocksDB's settings that change while the store is open. Most follow the size of the data and of its garbage.

use super::layout::Family;
use super::tuning::buffer;
use crate::limits::changed_bytes;
use crate::maintenance::space::Space;

/// Each checkpoint has groups from all over, so compacting even a few tables rewrites the whole next level. Up to so many are awaited.
pub const LEVEL_0_TABLES: u64 = 16;

/// Some of RocksDB's settings, each with its family and its name.
pub type Settings = Vec<(Family, &'static str, String)>;

/// Turns RocksDB's own compactions on or off. While they are off, it never delays a write or a flush for them.
pub fn compacting(is_on: bool) -> Settings {
    Family::ALL.map(|family| (family, "disable_auto_compactions", (!is_on).to_string())).into()
}

/// Says whether compactions move the live values out of old blob files, so that those can be deleted.
pub fn collecting_blobs(is_on: bool) -> Settings {
    vec![(Family::Rows, "enable_blob_garbage_collection", is_on.to_string())]
}

/// Whether a store has few values left, and more garbage than values, as after its shards have moved away. A share
/// of its few blob files would round down to none, and copying all that is live costs little.
pub fn is_mostly_garbage(space: &Space, cache_bytes: usize) -> bool {
    space.sizes.garbage > space.sizes.live && space.sizes.live < 2 * buffer(cache_bytes) as u64
}

/// How many tables level 0 of a family gathers before they are compacted.
pub fn awaited_tables(family: Family, space: &Space, cache_bytes: usize) -> u64 {
    // A deleted body is seen to be garbage only when compaction brings the deletion to its
    // reference. References are small, so upper levels of the usual size would hide gigabytes.
    // They may hide a quarter of the data, though, and are then rewritten less often.
    let hidden = if space.is_churning() { 0 } else { space.sizes.live / 4 };
    let of_rows = hidden / space.replaced_by_a_checkpoint.max(buffer(cache_bytes) as u64 / 8);
    // Changing a setting costs several syncs, so these move in large steps.
    let of_rows = 1 << of_rows.clamp(2, LEVEL_0_TABLES).ilog2();
    match family {
        Family::Rows => of_rows,
        _ if of_rows > 2 => LEVEL_0_TABLES,
        _ => LEVEL_0_TABLES / 2,
    }
}

/// The settings that follow the data.
pub fn changing(space: &Space, cache_bytes: usize) -> Settings {
    let (buffer, live) = (buffer(cache_bytes) as u64, space.sizes.live);
    // Each compaction copies what it meets of this share of the blob files, and needs the room for both copies.
    // It does so whether or not they hold garbage, so all but a tiny store do it only when there is some.
    let collected = match space.is_churning() {
        _ if is_mostly_garbage(space, cache_bytes) => 1.0,
        true => 0.15,
        false if space.sizes.garbage > live / 10 || live < 2 * buffer => 0.25,
        false => 0.0,
    };
    let mut settings = vec![(Family::Rows, "blob_garbage_collection_age_cutoff", collected.to_string())];
    // RocksDB writes each table of the last level once more when the snapshots from before it have gone. In a busy store, an
    // ordinary compaction soon replaces that table anyway.
    let is_space_dear = awaited_tables(Family::Rows, space, cache_bytes) == 2;
    let delay_s = if is_space_dear { 0 } else { 3600 };
    // The levels are sized for whole checkpoints, unless those would dwarf the data.
    let checkpoint = changed_bytes(cache_bytes).min((live / 16).next_power_of_two()).max(buffer);
    for family in Family::KEYED_BY_GROUP.into_iter().rev() {
        let tables = awaited_tables(family, space, cache_bytes);
        // Until the next level is about three times as large as level 0, it is cheaper to have no level between them.
        let upper = match family {
            Family::Rows if space.is_churning() => buffer / 6,
            Family::Records => tables * checkpoint * 3 / 4,
            _ => tables * checkpoint / 4,
        };
        settings.push((family, "bottommost_file_compaction_delay", delay_s.to_string()));
        settings.push((family, "max_bytes_for_level_base", upper.to_string()));
        settings.push((family, "level0_file_num_compaction_trigger", tables.to_string()));
    }
    settings
}
