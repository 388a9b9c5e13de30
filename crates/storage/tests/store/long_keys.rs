//! Long keys make neither large tables nor large indexes in memory.

use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::pb::{self, mutation::Operation};
use quorate_storage::Options;

use crate::fixture::{Fixture, OPTIONS, entry_of, key};

/// Tables are then meant to have 2 MB.
const SMALL_CACHE: Options = Options { cache_bytes: 4 << 20, ..OPTIONS };

/// The keys take 5.6 KB, compress to almost nothing, and come in pairs that differ only at their ends. A table's
/// index then has a whole key for most of its blocks.
fn with_long_keys() -> Fixture {
    let disk = Fixture::open_with(Fixture::new().close(), &SMALL_CACHE);
    let element = |id| PathElement { kind: "K".into(), id_type: Some(id) };
    for number in 2..24_000 {
        let mut key = key(1, None);
        key.path.push(element(IdType::Id(number / 2)));
        key.path.extend((0..4).map(|_| element(IdType::Name("x".repeat(1400)))));
        key.path.push(element(IdType::Id(1 + number % 2)));
        disk.apply(1, entry_of(Operation::Upsert(pb::Entity { key: Some(key), ..Default::default() })));
    }
    disk
}

#[test]
fn long_keys_fill_no_index_beyond_the_size_of_a_table_and_are_not_pinned_in_memory() {
    let dir = with_long_keys().close();
    let (options, state) = (rocksdb::Options::default(), dir.path().join("state"));
    let db = rocksdb::DB::open_cf_for_read_only(&options, state, ["rows"], false).unwrap();
    // Without a cache for them, RocksDB counts the indexes among the memory of its readers.
    let indexes =
        db.property_int_value_cf(db.cf_handle("rows").unwrap(), "rocksdb.estimate-table-readers-mem");
    let tables = db.live_files().unwrap().into_iter().filter(|table| table.column_family_name == "rows");
    let tables = Vec::from_iter(tables);
    // How large a table of level 0 gets depends on how far compaction has fallen behind.
    let sizes = Vec::from_iter(tables.iter().filter(|table| table.level > 0).map(|table| table.size));
    drop(db);
    let usual_index = indexes.unwrap().unwrap() / tables.len() as u64;
    let cached = Fixture::open_with(dir, &SMALL_CACHE).store.sizes().cache;
    assert!(
        usual_index < 2 << 20 && sizes.iter().all(|&size| size < 8 << 20) && cached < 8 << 20,
        "the usual index has {usual_index} bytes, the cache {cached}, and the tables {sizes:?}"
    );
}
