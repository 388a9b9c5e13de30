//! The store's limits, and RocksDB's settings. `journal/storage/storage-engine.md` has the measurements behind them.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use quorate_bad_blocks::CheckedCache;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, DBRecoveryMode, LogLevel,
    SliceTransform,
};

use crate::Result;
use crate::damage::Findings;
use crate::engine::layout::{Family, GROUP_LEN};
use crate::engine::pace::Pacer;
use crate::maintenance::space::Space;
use crate::memory::budget::Shares;

const MIB: usize = 1 << 20;
pub const MIN_BLOCK_BYTES: usize = 4 * MIB;
/// With this many tables in level 0 of any family, checkpoints wait for compaction.
const LEVEL_0_SLOWDOWN: i32 = 48;
/// Each checkpoint has groups from all over, so compacting even a few tables rewrites the whole next level. Up to so many are awaited.
pub const LEVEL_0_TABLES: u64 = 16;

/// How a store is opened.
#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster's number of shards. A folder that was made with another is refused.
    pub shards: u16,
    /// The cluster's number of partitions, which is fixed in the same way.
    pub partitions: u16,
    /// Holds group records, and all blocks, indexes and filters. Changes that wait for a checkpoint usually take
    /// up to half as much again. A cache of under 8 MB is for tests, and makes the vote log as small too.
    pub cache_bytes: usize,
}

/// When checkpoints are taken, and how large the vote log's files are.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// A checkpoint is due when the changes in memory take this many bytes.
    pub changed_bytes: u64,
    /// It is also due when executing them again at a restart might take this long, on one thread.
    pub work: Duration,
    /// How many threads' worth of that work a restart is counted on to do at once.
    pub replay_speedup: u32,
    /// And it is due when this much has been logged, or less if the store is small.
    pub replayed_bytes: u64,
    /// How many bytes of changed rows views may keep alive after their checkpoint.
    pub pinned_bytes: u64,
    /// How much the results of one partition's forecasts may take.
    pub forecast_bytes: u64,
    /// The size of a store's first segments.
    pub min_segment_bytes: u64,
    /// The most that the log may keep while no peer is behind.
    pub history_bytes: u64,
}

impl Limits {
    pub fn new(options: &Options) -> Limits {
        let (cache, mib) = (options.cache_bytes as u64, MIB as u64);
        let changed_bytes = changed_bytes(options.cache_bytes);
        let replay_speedup = cores().min(4) as u32;
        Limits {
            changed_bytes,
            work: Duration::from_millis(1500) * replay_speedup,
            replay_speedup,
            replayed_bytes: (4 * changed_bytes).min(128 * mib),
            pinned_bytes: (4 * changed_bytes).clamp(128 * mib, 256 * mib),
            forecast_bytes: (changed_bytes.min(64 * mib) / u64::from(options.partitions)).max(4 * mib),
            min_segment_bytes: (cache / 16).next_power_of_two().clamp(mib / 32, mib / 2),
            history_bytes: if cache < 8 * mib { cache / 2 } else { u64::MAX },
        }
    }
}

/// Makes the settings of the database and its families, which share one cache.
pub(crate) struct Tuning {
    pub cache: Cache,
    /// The only way into that cache.
    checked: CheckedCache,
    /// Where the database reports its bad blocks.
    pub findings: Arc<Findings>,
    /// Where its threads rest.
    pub pacer: Arc<Pacer>,
    /// How much of the cache may be whole rows.
    pub row_bytes: usize,
    /// The size of a table. Write buffers have it too, but only checkpoints flush them.
    buffer: usize,
}

impl Tuning {
    pub fn new(options: &Options) -> Tuning {
        let cache = Cache::new_hyper_clock_cache(options.cache_bytes.max(MIN_BLOCK_BYTES), 0);
        Tuning {
            checked: CheckedCache::new(&cache),
            cache,
            findings: Arc::default(),
            pacer: Arc::default(),
            row_bytes: Shares::of(options.cache_bytes).rows,
            buffer: buffer(options.cache_bytes),
        }
    }

    pub fn state(&self) -> Result<rocksdb::Options> {
        let mut options = database()?;
        // With this, the tables always hold a whole checkpoint. `checkpoint.rs` relies on that.
        options.set_atomic_flush(true);
        // RocksDB's own log stays empty, so nothing that is found in it can matter.
        options.set_wal_recovery_mode(DBRecoveryMode::SkipAnyCorruptedRecord);
        // RocksDB takes a torn append to its manifest for damage. With no room to grow, the manifest is
        // written anew for each change, and comes into use by a rename only once it has been synced.
        options.set_max_manifest_file_size(1);
        options.set_max_background_jobs(cores().clamp(3, 6) as i32);
        let mut options = options
            .get_options_from_string("max_manifest_space_amp_pct=0;avoid_flush_during_shutdown=true")?;
        quorate_bad_blocks::guard_compactions(&mut options, self.findings.clone());
        let pacer = self.pacer.clone();
        quorate_bad_blocks::pace(&mut options, move |job| pacer.rest(job));
        quorate_bad_blocks::guard_files(&mut options);
        Ok(options)
    }

    pub fn family(&self, family: Family) -> rocksdb::Options {
        // A table's index counts towards its size, since long keys can make it far larger than the rest. And each new
        // table is read back before anything relies on it, so a wrong one never takes the place of its inputs. A key that
        // changes in a memtable fails the flush, and the restart that follows makes the row again from the log.
        let checks = "target_file_size_is_upper_bound=true;paranoid_file_checks=true;memtable_protection_bytes_per_key=8";
        let mut options =
            rocksdb::Options::default().get_options_from_string(checks).expect("RocksDB has these settings");
        let mut table = self.table();
        options.set_compression_type(DBCompressionType::Lz4);
        // A stall would hold up checkpoints and then applies, so let flushes and compactions fall well behind first.
        options.set_max_write_buffer_number(4);
        options.set_level_zero_slowdown_writes_trigger(LEVEL_0_SLOWDOWN);
        options.set_level_zero_stop_writes_trigger(64);
        // RocksDB's own limits on what waits for compaction are 64 and 256 GiB, which one refill of a large disk exceeds.
        options.set_soft_pending_compaction_bytes_limit(1 << 40);
        options.set_hard_pending_compaction_bytes_limit(2 << 40);
        // Each level that a row passes rewrites it about half this many times. A higher figure saves only a little space.
        options.set_max_bytes_for_level_multiplier(5.0);
        options.set_target_file_size_base(self.buffer as u64);
        options.set_max_bytes_for_level_base(4 * self.buffer as u64);
        match family {
            Family::Meta => options.set_write_buffer_size(self.buffer / 2),
            Family::Groups => {
                options.set_write_buffer_size(self.buffer / 2);
                options.set_level_zero_file_num_compaction_trigger(LEVEL_0_TABLES as i32 / 2);
                // Ids are random and values tiny, so there is little to gain, and scans would pay.
                options.set_compression_type(DBCompressionType::None);
                filter(&mut options, &mut table);
            }
            Family::Records => {
                options.set_level_zero_file_num_compaction_trigger(LEVEL_0_TABLES as i32 / 2);
                options.set_write_buffer_size(self.buffer);
                // The filter can then tell which groups a table with a bad block has.
                options.set_prefix_extractor(SliceTransform::create_fixed_prefix(GROUP_LEN));
                filter(&mut options, &mut table);
            }
            Family::Rows => {
                options.set_write_buffer_size(self.buffer);
                // Rows repeat each other's names, so this takes a fifth less space than 4 KB.
                table.set_block_size(16 << 10);
                options.set_prefix_extractor(SliceTransform::create_fixed_prefix(GROUP_LEN));
                options.add_compact_on_deletion_collector_factory(4096, 3072, 0.5);
                filter(&mut options, &mut table);
                self.keep_large_values_apart(&mut options);
            }
        }
        options.set_block_based_table_factory(&table);
        self.checked.serve(&mut options);
        quorate_bad_blocks::guard_tables(&mut options, self.findings.clone());
        options
    }

    /// Compaction then moves only references to message bodies.
    fn keep_large_values_apart(&self, options: &mut rocksdb::Options) {
        options.set_enable_blob_files(true);
        options.set_min_blob_size(1024);
        options.set_blob_file_size(self.buffer as u64);
        options.set_blob_compression_type(DBCompressionType::Lz4);
        // See `changing`.
        options.set_level_zero_file_num_compaction_trigger(2);
        options.set_max_bytes_for_level_base(self.buffer as u64 / 2);
        options.set_enable_blob_gc(true);
        options.set_blob_gc_force_threshold(0.3);
    }

    /// Indexes and filters are split up and live in the cache. So an idle group takes no memory, and the pieces that a
    /// lookup uses are small enough to be checked each time.
    fn table(&self) -> BlockBasedOptions {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&self.cache);
        table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        table.set_partition_filters(true);
        table
    }
}

/// The larger a checkpoint is, the more writes share each compaction of level 0, and the more often a record changes twice in it.
fn changed_bytes(cache_bytes: usize) -> u64 {
    // A write takes about twice its size in memory, because of its undo rows.
    (cache_bytes / 8).max((cache_bytes / 4).min(3 * MIB)).clamp(MIB / 16, 256 * MIB) as u64
}

fn buffer(cache_bytes: usize) -> usize {
    (cache_bytes / 8).clamp(2 * MIB, 64 * MIB)
}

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

fn filter(options: &mut rocksdb::Options, table: &mut BlockBasedOptions) {
    table.set_bloom_filter(10.0, false);
    options.set_memtable_prefix_bloom_ratio(0.02);
    options.set_memtable_whole_key_filtering(true);
}

fn database() -> Result<rocksdb::Options> {
    let mut options = rocksdb::Options::default();
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
    // All tables stay open: a cache-only read of a closed one would find an empty value, not fail.
    // Their descriptors are limited all the same, by `guard_files`.
    options.set_max_open_files(-1);
    // Tables trickle out, or else a vote's fsync would queue behind a whole one.
    options.set_bytes_per_sync(MIB as u64 / 2);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_enable_write_thread_adaptive_yield(false);
    // Waking each writer of a group to insert its own few rows costs more than inserting them.
    options.set_allow_concurrent_memtable_write(false);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(4 * MIB);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    Ok(options.get_options_from_string("allow_fallocate=false")?)
}

/// How many cores the process had when it first asked.
pub fn cores() -> usize {
    static CORES: OnceLock<usize> = OnceLock::new();
    *CORES.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::Error;

    /// Bug 504. The row would be in the table under another key, and no lookup would find it.
    #[test]
    fn a_key_that_changes_in_a_memtable_fails_the_flush_and_damages_no_file() {
        let dir = tempfile::tempdir().unwrap();
        let mut options =
            Tuning::new(&Options { shards: 1, partitions: 1, cache_bytes: 16 << 20 }).family(Family::Rows);
        options.create_if_missing(true);
        let db = rocksdb::DB::open(&options, dir.path()).unwrap();
        db.put([7; 24], b"row").unwrap();
        let mut rows = db.raw_iterator();
        rows.seek_to_first();
        let memory = File::options().write(true).open("/proc/self/mem").unwrap();
        // An iterator copies keys, but not values. The last byte of a key comes ten before its value.
        memory.write_all_at(&[6], rows.value().unwrap().as_ptr().addr() as u64 - 10).unwrap();
        let flushed = db.flush().map_err(Error::from);
        assert!(matches!(flushed, Err(Error::Io(_))), "{flushed:?}");
    }
}
