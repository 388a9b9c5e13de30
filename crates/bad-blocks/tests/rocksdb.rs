//! What RocksDB does with a bad block, by itself and with this crate. A new version must pass these too.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use quorate_bad_blocks::{
    GAP_REFUSED, Gap, Watcher, blob_files, compact_range, guard_compactions, guard_tables, rewrite_table,
    verify_blob_file, verify_table,
};
use rocksdb::{BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, DB, Options, WriteBatch};
use tempfile::TempDir;

const KEYS: u32 = 600;
const NOTHING: Option<&[u8]> = None;

#[derive(Default)]
struct Recorder {
    allows: AtomicBool,
    gaps: Mutex<Vec<Gap>>,
}

impl Watcher for Recorder {
    fn may_skip(&self, _: u64, gap: Gap) -> bool {
        self.gaps.lock().unwrap().push(gap);
        self.allows.load(Relaxed)
    }

    fn survives(&self, failure: &str) -> bool {
        failure.starts_with(GAP_REFUSED)
    }
}

fn options(is_split: bool, watcher: Option<&Arc<Recorder>>) -> Options {
    let (mut options, mut table) = (Options::default(), BlockBasedOptions::default());
    options.create_if_missing(true);
    options.set_disable_auto_compactions(true);
    table.set_block_size(512);
    table.set_metadata_block_size(256);
    table.set_bloom_filter(10.0, false);
    table.set_cache_index_and_filter_blocks(true);
    table.set_unpartitioned_pinning_tier(BlockBasedTablePinningTier::All);
    if is_split {
        table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        table.set_partition_filters(true);
    }
    options.set_block_based_table_factory(&table);
    if let Some(watcher) = watcher {
        guard_tables(&mut options, watcher.clone());
        guard_compactions(&mut options, watcher.clone());
    }
    options
}

/// Names the column family, so that it has a handle.
fn open(options: &Options, dir: &Path) -> Result<DB, rocksdb::Error> {
    DB::open_cf_with_opts(options, dir, [("default", options.clone())])
}

/// The keys are far apart, so that the index has separators that are no keys.
fn key(number: u32) -> Vec<u8> {
    (number * 1_000_003).to_be_bytes().to_vec()
}

/// Writes an old version of every key, and then a table that changes or deletes each. Returns that table.
fn fill(dir: &Path, options: &Options) -> (PathBuf, BTreeMap<Vec<u8>, Vec<u8>>) {
    let db = DB::open(options, dir).unwrap();
    (0..KEYS).for_each(|number| db.put(key(number), "old").unwrap());
    db.compact_range(NOTHING, NOTHING);
    let (mut random, mut rows) = (fastrand::Rng::with_seed(1), BTreeMap::new());
    for number in 0..KEYS {
        if number % 3 == 0 {
            db.delete(key(number)).unwrap();
        } else {
            let value = Vec::from_iter((0..50).map(|_| random.u8(..)));
            db.put(key(number), &value).unwrap();
            rows.insert(key(number), value);
        }
    }
    db.flush().unwrap();
    let table = db.live_files().unwrap().into_iter().find(|table| table.level == 0).unwrap();
    (dir.join(&table.name[1..]), rows)
}

fn flip(file: &Path, at: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[at] ^= 4;
    fs::write(file, bytes).unwrap();
}

fn contains(gap: &Gap, key: &Vec<u8>) -> bool {
    gap.after.as_ref().is_none_or(|after| after <= key)
        && gap.before.as_ref().is_none_or(|before| key <= before)
}

#[test]
fn by_itself_rocksdb_stops_all_writes_even_if_the_bad_keys_have_been_deleted() {
    let (dir, options) = (TempDir::new().unwrap(), options(false, None));
    let (table, _) = fill(dir.path(), &options);
    flip(&table, 5000);
    let db = DB::open(&options, dir.path()).unwrap();
    let mut batch = WriteBatch::default();
    batch.delete_range(key(0), key(KEYS));
    db.write(batch).unwrap();
    db.delete_file_in_range(key(0), key(KEYS)).unwrap();
    assert!(table.exists(), "a table in level 0 cannot be deleted");
    db.compact_range(NOTHING, NOTHING);
    assert!(db.put("any", "write").is_err());
}

#[test]
fn by_itself_rocksdb_brings_back_deleted_keys_if_the_bad_table_is_deleted() {
    let (dir, mut options) = (TempDir::new().unwrap(), options(false, None));
    options.set_level_compaction_dynamic_level_bytes(false);
    let db = open(&options, dir.path()).unwrap();
    let flush_to = |level| {
        db.flush().unwrap();
        let table = db.live_files().unwrap().into_iter().find(|table| table.level == 0).unwrap();
        rewrite_table(&db, &rocksdb::LiveFile { level, ..table }).unwrap();
    };
    (1..=3).for_each(|number| db.put(key(number), "old").unwrap());
    flush_to(2);
    db.delete(key(2)).unwrap();
    flush_to(1);
    db.delete_file_in_range(key(2), key(2)).unwrap();
    assert_eq!(db.get(key(2)).unwrap().unwrap(), b"old");
}

/// Flips a bit in every part of a table in turn: data, filter, index, properties and footer.
#[test]
fn only_keys_in_a_reported_gap_ever_change() {
    for is_split in [false, true] {
        let sound = TempDir::new().unwrap();
        let (table, rows) = fill(sound.path(), &options(is_split, None));
        let length = fs::metadata(&table).unwrap().len() as usize;
        assert_eq!(verify_table(&table), Ok(()));
        let mut seen = BTreeMap::<&str, usize>::new();
        let places = (0..length - 4000).step_by(1500).chain((length - 4000..length).step_by(97));
        for at in places.chain([length - 1]) {
            let dir = TempDir::new().unwrap();
            for file in fs::read_dir(sound.path()).unwrap().flatten() {
                fs::copy(file.path(), dir.path().join(file.file_name())).unwrap();
            }
            let table = dir.path().join(table.file_name().unwrap());
            flip(&table, at);
            assert!(verify_table(&table).is_err(), "the bit in byte {at} of {length} went unnoticed");
            *seen.entry(get_rid_of(&table, is_split, &rows)).or_default() += 1;
        }
        println!("split: {is_split}, {length} bytes: {seen:?}");
        assert!(
            seen["a block"] > 15 && seen["nothing"] > 0 && seen["a stretch of the index"] > 0,
            "{seen:?}"
        );
    }
}

/// Returns what the damage has cost.
fn get_rid_of(table: &Path, is_split: bool, rows: &BTreeMap<Vec<u8>, Vec<u8>>) -> &'static str {
    let watcher = Arc::new(Recorder::default());
    let Ok(db) = open(&options(is_split, Some(&watcher)), table.parent().unwrap()) else {
        return "the database";
    };
    for key in (0..KEYS).map(key) {
        assert!(db.get(&key).ok().is_none_or(|value| value.as_ref() == rows.get(&key)));
    }
    let live = db.live_files().unwrap().into_iter().find(|table| table.level == 0).unwrap();
    if let Err(failure) = rewrite_table(&db, &live) {
        assert!(failure.starts_with(GAP_REFUSED), "{failure}");
        db.put("writes", "go on").unwrap();
        watcher.allows.store(true, Relaxed);
        rewrite_table(&db, &live).unwrap();
    }
    assert!(db.live_files().unwrap().iter().all(|table| table.name != live.name));
    db.compact_range(NOTHING, NOTHING);

    let gaps = watcher.gaps.lock().unwrap();
    assert!(gaps.is_empty() || (gaps.len() == 2 && gaps[0] == gaps[1]), "{gaps:?}");
    let (lost, kept): (Vec<_>, Vec<_>) =
        (0..KEYS).map(key).partition(|key| gaps.iter().any(|gap| contains(gap, key)));
    for key in kept {
        assert_eq!(db.get(&key).unwrap().as_ref(), rows.get(&key));
    }
    match lost.len() {
        0 => "nothing",
        1..20 => "a block",
        _ => "a stretch of the index",
    }
}

#[test]
fn a_change_of_settings_keeps_the_tables_guarded() {
    let (dir, watcher) = (TempDir::new().unwrap(), Arc::new(Recorder::default()));
    let db = open(&options(false, Some(&watcher)), dir.path()).unwrap();
    db.set_options(&[(
        "block_based_table_factory",
        "{partition_filters=true;index_type=kTwoLevelIndexSearch;}",
    )])
    .unwrap();
    (0..KEYS).for_each(|number| db.put(key(number), key(number)).unwrap());
    db.flush().unwrap();
    let table = db.live_files().unwrap().remove(0);
    flip(&dir.path().join(&table.name[1..]), 2000);
    assert!(rewrite_table(&db, &table).unwrap_err().starts_with(GAP_REFUSED));
}

#[test]
fn every_blob_that_cannot_be_read_is_found() {
    let (dir, mut options) = (TempDir::new().unwrap(), options(false, None));
    options.set_enable_blob_files(true);
    let db = DB::open(&options, dir.path()).unwrap();
    (0..20).for_each(|number| db.put(key(number), [number as u8; 100]).unwrap());
    db.flush().unwrap();
    let file = dir.path().join(format!("{:06}.blob", blob_files(&db)[0]));
    drop(db);
    assert_eq!(verify_blob_file(&file, 0).unwrap(), None);

    let sound = fs::read(&file).unwrap();
    let flipped = (0..sound.len()).step_by(23).map(|at| {
        let mut bytes = sound.clone();
        bytes[at] ^= 2;
        bytes
    });
    for bytes in flipped.chain([0, 40, 1000, sound.len() - 32].map(|length| sound[..length].to_vec())) {
        fs::write(&file, bytes).unwrap();
        let damage = verify_blob_file(&file, 0).unwrap().unwrap();
        let db = DB::open_for_read_only(&options, dir.path(), false).unwrap();
        for key in (0..20).map(key).filter(|key| db.get(key).is_err()) {
            assert!(damage.stranded.contains(&key) || damage.gaps.iter().any(|gap| contains(gap, &key)));
        }
    }
}

#[test]
fn a_compaction_reuses_the_blocks_that_it_has_not_changed() {
    ["kLZ4Compression", "kZSTD"].into_iter().for_each(reuse_blocks);
}

/// The blocks that are packed again take several times the room of the others.
fn reuse_blocks(compression: &str) {
    const ROWS: u32 = 4000;
    let (dir, mut options) = (TempDir::new().unwrap(), options(false, Some(&Arc::default())));
    let packing =
        format!("paranoid_file_checks=true;compression=kNoCompression;bottommost_compression={compression}");
    options = options.get_options_from_string(packing).unwrap();
    let db = open(&options, dir.path()).unwrap();
    let (mut random, mut rows) = (fastrand::Rng::with_seed(1), BTreeMap::new());
    let mut merge = |numbers: &mut dyn Iterator<Item = u32>, level: i32| {
        db.set_options(&[("bottommost_compression_opts", &format!("{{level={level};enabled=true}}"))])
            .unwrap();
        for number in numbers {
            let value = random.u64(..).to_be_bytes().repeat(25);
            db.put(number.to_be_bytes(), &value).unwrap();
            rows.insert(number.to_be_bytes().to_vec(), value);
        }
        db.flush().unwrap();
        compact_range(&db, db.cf_handle("default").unwrap(), [&[0], &[1]], None).unwrap();
        // A compaction would take a cached block as it is unpacked.
        let mut uncached = rocksdb::ReadOptions::default();
        uncached.fill_cache(false);
        let stored = db.iterator_opt(rocksdb::IteratorMode::Start, uncached).map(Result::unwrap);
        assert!(stored.map(|(key, value)| (key.into_vec(), value.into_vec())).eq(rows.clone()));
        db.live_files().unwrap().iter().map(|table| table.size).sum::<usize>()
    };
    let tight = merge(&mut (0..ROWS).map(|number| 2 * number), -1);
    // A new row, a changed one, and a run of new ones.
    let few = merge(&mut [301, 2000].into_iter().chain((5001..5100).step_by(2)), -60_000);
    let all = merge(&mut (0..ROWS).step_by(5).map(|number| 2 * number), -60_000);
    assert!(few < all / 3 && all > 4 * tight, "{compression}: {tight}, {few}, {all}");
}
