//! Blocks that go bad in the cache. The test searches and changes its process's memory, so it has a process to itself.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use quorate_bad_blocks::CheckedCache;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, Cache, DB, DBCompressionType, Options,
};

const SAMPLE: usize = size_of::<u128>();

/// They are made anew for each use, so that memory has no other copy of them.
fn rows() -> impl Iterator<Item = ([u8; 8], [u8; 4])> {
    let mut random = fastrand::Rng::with_seed(1);
    (0..2000).map(move |_| (random.u64(..).to_be_bytes(), random.u32(..).to_be_bytes()))
}

/// Stands for some bytes, and is not a copy of them.
fn inverted(sample: &[u8]) -> u128 {
    !u128::from_le_bytes(sample.try_into().unwrap())
}

/// Zeroes those samples wherever this process's own memory has them, and returns how often.
fn zero_in_memory(samples: &HashSet<u128>) -> usize {
    let memory = File::options().read(true).write(true).open("/proc/self/mem").unwrap();
    let (mut found, mut bytes) = (0, [0; 4096 + SAMPLE - 1]);
    for line in fs::read_to_string("/proc/self/maps").unwrap().lines() {
        let [span, "rw-p", _, _, "0", ..] = Vec::from_iter(line.split_whitespace())[..] else { continue };
        let [first, end] = [0, 1].map(|n| u64::from_str_radix(span.split('-').nth(n).unwrap(), 16).unwrap());
        if (first..end).contains(&(bytes.as_ptr().addr() as u64)) {
            continue;
        }
        for page in (first..end).step_by(4096) {
            let length = memory.read_at(&mut bytes, page).unwrap_or(0);
            for (at, window) in (page..end).zip(bytes[..length].windows(SAMPLE)) {
                if window[0] != 0 && samples.contains(&inverted(window)) {
                    memory.write_all_at(&[0; SAMPLE], at).unwrap();
                    found += 1;
                }
            }
        }
    }
    found
}

/// The table's rows come first, then its filters and then its indexes. Each tenth of it is spoiled in turn.
#[test]
fn no_changed_block_index_or_filter_hides_a_row() {
    let (dir, cache) = (tempfile::TempDir::new().unwrap(), Cache::new_hyper_clock_cache(4 << 20, 0));
    let (mut options, mut table) = (Options::default(), BlockBasedOptions::default());
    options.create_if_missing(true);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.set_compression_type(DBCompressionType::None);
    table.set_block_cache(&cache);
    table.set_block_size(256);
    table.set_metadata_block_size(256);
    table.set_bloom_filter(30.0, false);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_partition_pinning_tier(BlockBasedTablePinningTier::All);
    options.set_block_based_table_factory(&table);
    CheckedCache::new(&cache).serve(&mut options);
    let db = DB::open(&options, dir.path()).unwrap();
    rows().for_each(|(key, value)| db.put(key, value).unwrap());
    db.flush().unwrap();

    let file = fs::read(dir.path().join(&db.live_files().unwrap()[0].name[1..])).unwrap();
    let properties = file.windows(8).position(|bytes| bytes == b"rocksdb.").unwrap();
    // Samples with little variety may be anywhere in memory.
    let is_varied = |sample: &&[u8]| HashSet::<&u8>::from_iter(*sample).len() > 12;
    let samples = Vec::from_iter(file[..properties].chunks_exact(SAMPLE).filter(is_varied).map(inverted));
    let check = || {
        assert!(rows().all(|(key, value)| db.get(key).unwrap().is_some_and(|found| found == value)));
    };
    let check_together = || {
        let found = db.multi_get(rows().map(|(key, _)| key));
        assert!(
            found.into_iter().zip(rows()).all(|(found, row)| found.unwrap().is_some_and(|it| it == row.1))
        );
    };
    check();
    for part in samples.chunks(samples.len().div_ceil(10)) {
        for check in [&check as &dyn Fn(), &check_together] {
            assert!(zero_in_memory(&part.iter().copied().collect()) > 0);
            check();
        }
    }
}
