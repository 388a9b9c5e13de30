//! The filter in memory that a new table has. The test searches and changes its process's memory, so it has a process to itself.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use quorate_bad_blocks::{CheckedCache, Gap, Watcher, drop_cached_blocks, guard_tables, make_sieve};
use rocksdb::{Cache, DB, Options};

const KEYS: u32 = 8000;
const PAGE: usize = 4096;

struct Strict;

impl Watcher for Strict {
    fn may_skip(&self, _: u64, _: Gap) -> bool {
        false
    }

    fn survives(&self, _: &str) -> bool {
        false
    }
}

/// Zeroes one word of each pair, in every page of this process that consists of different pairs of equal words. Returns their number.
fn spoil_pairs() -> usize {
    let memory = File::options().read(true).write(true).open("/proc/self/mem").unwrap();
    let (mut found, mut words) = (0, [[0; 8]; PAGE / 8]);
    for line in fs::read_to_string("/proc/self/maps").unwrap().lines() {
        let [span, "rw-p", _, _, "0", ..] = Vec::from_iter(line.split_whitespace())[..] else { continue };
        let [first, end] = [0, 1].map(|n| u64::from_str_radix(span.split('-').nth(n).unwrap(), 16).unwrap());
        for page in (first..end).step_by(PAGE) {
            if memory.read_exact_at(words.as_flattened_mut(), page).is_ok()
                && words.chunks(2).all(|pair| pair[0] == pair[1])
                && words.windows(2).filter(|pair| pair[0] != pair[1]).count() > 200
            {
                (0..words.len() / 2).for_each(|pair| words[2 * pair + pair % 2] = [0; 8]);
                memory.write_all_at(words.as_flattened(), page).unwrap();
                found += 1;
            }
        }
    }
    found
}

#[test]
fn a_sieve_spares_lookups_of_absent_keys_and_hides_no_key_when_it_loses_bits() {
    let dir = tempfile::TempDir::new().unwrap();
    let mut options = Options::default().get_options_from_string("paranoid_file_checks=true").unwrap();
    options.create_if_missing(true);
    CheckedCache::new(&Cache::new_hyper_clock_cache(4 << 20, 0)).serve(&mut options);
    guard_tables(&mut options, Arc::new(Strict));
    let db = DB::open(&options, dir.path()).unwrap();
    let keys = |parity: u32| (0..KEYS).map(move |number| (2 * number + parity).to_be_bytes());
    keys(0).for_each(|key| db.put(key, "row").unwrap());
    db.flush().unwrap();

    // The table has no filter of its own, and none of it can be read.
    let table = db.live_files().unwrap().remove(0);
    let path = dir.path().join(&table.name[1..]);
    let reached = |db: &DB| {
        let whole = fs::read(&path).unwrap();
        fs::write(&path, vec![1; whole.len()]).unwrap();
        make_sieve(db, &table);
        let reached = keys(1).filter(|key| db.get(key).is_err()).count();
        fs::write(&path, whole).unwrap();
        reached
    };
    let check = |db: &DB| {
        assert!(reached(db) < KEYS as usize / 50);
        assert!(spoil_pairs() >= 6);
        assert!(keys(0).all(|key| db.get(key).unwrap().is_some()));
        assert!(db.multi_get(keys(0)).into_iter().all(|found| found.unwrap().is_some()));
    };
    check(&db);

    // After a restart it has to be made again, which it is not from a table that cannot be read.
    drop(db);
    let db = DB::open(&options, dir.path()).unwrap();
    drop_cached_blocks(&db);
    assert!(reached(&db) > KEYS as usize / 2);
    make_sieve(&db, &table);
    check(&db);
}
