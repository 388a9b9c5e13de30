//! The settings that RocksDB is opened with. `journal/storage/storage-engine.md` has the measurements behind them.

use std::sync::Arc;

use quorate_bad_blocks::CheckedCache;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, CompactionPri, DBCompressionType, DBRecoveryMode,
    LogLevel, SliceTransform,
};

use crate::Result;
use crate::damage::Findings;
use crate::engine::layout::{Family, GROUP_LEN};
use crate::engine::pace::Pacer;
use crate::engine::settings::{LEVEL_RATIO, Settings};
use crate::limits::{MIB, Options, cores};
use crate::memory::budget::Shares;

pub const MIN_BLOCK_BYTES: usize = 4 * MIB;
/// With this many tables in level 0 of any family, checkpoints wait for compaction.
const LEVEL_0_SLOWDOWN: i32 = 48;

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
        quorate_bad_blocks::pace(&mut options, move |job, is_stalled| {
            if !is_stalled {
                pacer.rest(job);
            }
            pacer.course(job)
        });
        quorate_bad_blocks::guard_files(&mut options);
        Ok(options)
    }

    /// The options of a family, with those of `settings` that are for it.
    pub fn family(&self, family: Family, settings: &Settings) -> rocksdb::Options {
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
                // Ids are random and values tiny, so there is little to gain, and scans would pay.
                options.set_compression_type(DBCompressionType::None);
                filter(&mut options, &mut table);
            }
            Family::Records => {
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
                options.set_max_bytes_for_level_multiplier(LEVEL_RATIO as f64);
                // RocksDB would pass on the tables that overlap least. Deletions of old rows overlap most, and would be left behind.
                options.set_compaction_pri(CompactionPri::OldestSmallestSeqFirst);
                options.add_compact_on_deletion_collector_factory(4096, 3072, 0.5);
                filter(&mut options, &mut table);
                self.keep_large_values_apart(&mut options);
            }
        }
        let own =
            settings.iter().filter(|it| it.0 == family).map(|(_, name, value)| format!("{name}={value};"));
        options =
            options.get_options_from_string(String::from_iter(own)).expect("RocksDB has these settings");
        options.set_block_based_table_factory(&table);
        self.checked.serve(&mut options);
        quorate_bad_blocks::guard_tables(&mut options, self.findings.clone());
        options
    }

    /// This is the layout of the stores that are not [packed](super::settings::packing) yet.
    fn keep_large_values_apart(&self, options: &mut rocksdb::Options) {
        options.set_enable_blob_files(true);
        options.set_min_blob_size(1024);
        options.set_blob_file_size(self.buffer as u64);
        options.set_blob_compression_type(DBCompressionType::Lz4);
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

/// The size of a table in a store with such a cache.
pub fn buffer(cache_bytes: usize) -> usize {
    (cache_bytes / 8).clamp(2 * MIB, 64 * MIB)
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
        let mut options = Tuning::new(&Options { shards: 1, partitions: 1, cache_bytes: 16 << 20 })
            .family(Family::Rows, &Vec::new());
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
