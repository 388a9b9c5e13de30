//! Stores of older and of newer releases.

use std::fs;
use std::path::Path;
use std::process::Command;

use quorate_protocol::Entry;
use quorate_protocol::version::{OLDEST, supported};
use quorate_storage::{Error, Options, Store, restore, set_aside};

use crate::fixture::{Fixture, OPTIONS, delivery, group, head};
use crate::history::read_files;

fn stored_version(dir: &Path) -> u32 {
    let db = rocksdb::DB::open_for_read_only(&rocksdb::Options::default(), dir.join("state"), false).unwrap();
    postcard::from_bytes(&db.get("format").unwrap().unwrap()).unwrap()
}

#[test]
fn a_store_of_the_first_release_is_raised_when_it_is_opened_or_restored() {
    let (dir, options) = (tempfile::tempdir().unwrap(), Options { shards: 16, partitions: 2, ..OPTIONS });
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/11/cluster.tar.gz");
    assert!(Command::new("tar").args(["-xzmf", archive]).current_dir(&dir).status().unwrap().success());
    let [opened, restored] = ["us-west-1/data", "eu-west-1/data"].map(|data| dir.path().join(data));
    assert_eq!(stored_version(&opened), 11);

    drop(Store::open(&opened, &options).unwrap());
    let outcome = restore(&restored, &set_aside(&restored).unwrap(), &options).unwrap();
    assert!(outcome.groups > 10 && outcome.losses.is_empty(), "{outcome:?}");
    assert_eq!([stored_version(&opened), stored_version(&restored)], [OLDEST; 2]);
}

#[test]
fn a_store_of_a_newer_release_is_left_as_it_is_even_if_it_looks_damaged() {
    let dir = Fixture::new().close();
    let (state, newer) = (dir.path().join("state"), supported().end() + 1);
    for name in [&format!("VERSION-{newer}"), "CURRENT", "DAMAGED"] {
        fs::write(state.join(name), "").unwrap();
    }
    let before = read_files(dir.path());
    let opened = Store::open(dir.path(), &OPTIONS);
    assert!(matches!(opened, Err(Error::UnknownFormat(why)) if why.contains(&format!("format {newer}"))));
    assert!(read_files(dir.path()) == before);

    // A restore of another store must not leave it out as if it were lost.
    set_aside(dir.path()).unwrap();
    let dir = Fixture::open(dir).close();
    let (other, before) = (set_aside(dir.path()).unwrap(), read_files(dir.path()));
    assert!(matches!(restore(dir.path(), &other, &OPTIONS), Err(Error::UnknownFormat(_))));
    assert!(read_files(dir.path()) == before);
}

#[test]
fn a_store_is_never_raised_beyond_its_release() {
    let disk = Fixture::new();
    assert!(matches!(disk.store.raise_version(supported().end() + 1), Err(Error::UnknownFormat(_))));
    assert_eq!(disk.reopen().store.version(), OLDEST);
}

#[test]
fn a_value_that_does_not_decode_is_not_absent() {
    let disk = Fixture::new();
    assert_eq!(disk.store.local_value::<bool>("flag"), Ok(None));
    disk.store.set_local("flag", &[2]).unwrap();
    assert!(matches!(disk.store.local_value::<bool>("flag"), Err(Error::UnknownFormat(_))));
}

#[test]
fn a_transaction_of_a_later_format_gets_no_outcome_and_damages_nothing() {
    let (disk, mut txn) = (Fixture::new(), delivery(1, 1, 10).txns[0].clone());
    txn.body = quorate_entity::seal(txn.id, vec![0x7f; 50]);
    let applied = disk.store.apply(group(1), &[Entry { txns: [txn].into(), ..Entry::default() }], head(1));
    assert!(matches!(applied, Err(Error::UnknownFormat(_))), "{applied:?}");
    let disk = disk.reopen();
    assert!(disk.saved.damaged.is_empty() && disk.view(1).head().applied.0 == 0);
}
