//! Packed tables, and the sweep that converts a store and erases what has been deleted.

use std::fs;
use std::path::Path;
use std::time::Duration;

use quorate_entity::pb::{self, key::path_element::IdType, mutation::Operation, value::ValueType};
use quorate_entity::{Commit, Format, GROUP_KIND, Mutation, ReadSet, erased_at};
use quorate_protocol::{Entry, Record, TxnId};

use crate::bad_blocks::{LARGE, OFTEN, Pair, USERS, flip, length};
use crate::fixture::{
    Fixture, OPTIONS, deletion, delivery, entry_of, eventually, files, group, has_message, key, scope,
    tables_of,
};

/// The first version whose stores are packed.
const PACKED: u32 = 14;
/// Every block that zstd has compressed begins with this.
const ZSTD_FRAME: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

fn letter(user: i64, message: i64, body: Vec<u8>) -> Entry {
    let body = pb::Value {
        value_type: Some(ValueType::BlobValue(body.into())),
        exclude_from_indexes: true,
        meaning: 0,
    };
    entry_of(Operation::Upsert(pb::Entity {
        key: Some(key(user, Some(message))),
        properties: [("body".into(), body)].into(),
    }))
}

fn noise(seed: i64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed as u64).fill(&mut bytes);
    bytes
}

/// Each of a user's messages has the same 3,000 random bytes, so they compress only together.
fn with_alike_messages() -> Pair {
    let pair = Pair::new();
    for message in 1..=20 {
        (1..=USERS).for_each(|user| pair.apply(user, letter(user, message, noise(user, LARGE))));
    }
    pair.own.store.checkpoint().unwrap();
    pair
}

/// Whether a table or a blob file has these bytes. It looks again if compaction has replaced a file meanwhile.
fn is_stored(dir: &Path, bytes: &[u8]) -> bool {
    let list = || [files(dir, "sst"), files(dir, "blob")].concat();
    let has_them = |contents: Vec<u8>| contents.windows(bytes.len()).any(|part| part == bytes);
    loop {
        let listed = list();
        let is_found = listed.iter().flat_map(fs::read).any(has_them);
        if is_found || list() == listed {
            return is_found;
        }
    }
}

fn await_conversion(disk: &Fixture) {
    eventually("no blob file is left", || files(disk.path(), "blob").is_empty());
}

#[test]
fn a_store_is_packed_from_its_upgrade_on_and_keeps_every_row() {
    let pair = with_alike_messages();
    pair.own.store.erase_within(Duration::from_millis(1));
    // The release before could not read zstd, so even the last level must go without it.
    for user in 1..=4 {
        pair.apply(user, letter(user, 30, vec![7; 900]));
        pair.own.store.checkpoint().unwrap();
    }
    eventually("level 0 has been compacted", || tables_of(pair.own.path(), "rows").len() <= 2);
    let has_zstd = |dir: &Path| {
        files(dir, "sst").iter().flat_map(fs::read).any(|it| it.windows(4).any(|it| it == ZSTD_FRAME))
    };
    let pair = pair.restart();
    let before = pair.own.store.sizes().tables;
    assert!(!has_zstd(pair.own.path()) && before > (20 * USERS as usize * LARGE) as u64);

    // Bug 5841. A crash can leave the beginning of a blob file.
    let unfinished = fs::read(files(pair.own.path(), "blob").pop().unwrap()).unwrap();
    fs::write(pair.own.path().join("state/000001.blob"), &unfinished[..1000]).unwrap();
    pair.own.store.raise_version(PACKED).unwrap();
    // A conversion goes on after a restart.
    let pair = pair.restart();
    await_conversion(&pair.own);
    // Blocks of 16 KiB would have each user's text four times.
    eventually("it is packed", || has_zstd(pair.own.path()) && pair.own.store.sizes().tables < before / 7);
    assert!(pair.refused().is_empty());

    let pair = pair.restart();
    pair.apply(1, delivery(1, 50, 100_000));
    pair.own.store.checkpoint().unwrap();
    assert!(files(pair.own.path(), "blob").is_empty() && pair.refused().is_empty());
}

/// Bug 5232. All values are random, so compression leaves their bytes as they are.
#[test]
fn deleted_and_overwritten_entities_leave_the_tables_of_an_idle_store() {
    // They are in the group's record, and in a small, a large and a huge row. The last two are overwritten.
    let secrets = [(1, 100), (2, 900), (3, 5000), (4, 200_000), (5, 100), (6, 5000)];
    for is_converted in [false, true] {
        let disk = Fixture::new();
        if !is_converted {
            disk.store.raise_version(PACKED).unwrap();
        }
        // A tiny store would compact all its rows with every second checkpoint.
        (1..=100).for_each(|message| disk.apply(9, delivery(9, message, 200_000)));
        (1..=8).for_each(|message| disk.apply(2, delivery(2, 10 + message, 900)));
        secrets.iter().for_each(|&(user, size)| disk.apply(user, letter(user, 1, noise(user, size))));
        disk.store.checkpoint().unwrap();
        disk.store.raise_version(PACKED).unwrap();
        await_conversion(&disk);
        let left = || secrets.map(|(user, _)| is_stored(disk.path(), &noise(user, 64)[16..48]));
        assert_eq!(left(), [true; 6]);

        (1..=4).for_each(|user| disk.apply(user, deletion(user, 1)));
        (5..=6).for_each(|user| disk.apply(user, delivery(user, 1, 10)));
        let kept = [2, 5, 9].map(|user| disk.checksum(user));
        disk.store.erase_within(Duration::from_secs(1));
        eventually("all are erased", || left() == [false; 6]);
        assert_eq!([2, 5, 9].map(|user| disk.checksum(user)), kept);
    }
}

/// Bug 5840. The entity's key is both the highest of its kind, and an end of the span of the overflow rows.
#[test]
fn an_erased_groups_keys_leave_the_tables() {
    let (disk, name) = (Fixture::new(), "qT7xKp2LmZ9vRb4NcW8yHd3JfS6gUa5E");
    disk.store.raise_version(PACKED).unwrap();
    let child = |kind: &str, id| {
        let mut key = key(1, None);
        key.path.push(pb::key::PathElement { kind: kind.into(), id_type: Some(id) });
        key
    };
    let commit = |operations: Vec<Operation>| {
        let mutations = operations.into_iter().map(|operation| {
            let mutation = pb::Mutation { operation: Some(operation), ..Default::default() };
            Mutation::new(scope(), mutation, || unreachable!()).unwrap()
        });
        let id = TxnId(fastrand::u128(..).to_be_bytes());
        let commit = Commit::new(id, 1, 1, ReadSet::default(), mutations.collect()).in_format(Format::Six);
        disk.apply(1, Entry { txns: [commit.into_txn()].into(), ..Entry::default() });
        disk.store.checkpoint().unwrap();
    };
    let contact = child("Contact", IdType::Name(name.into()));
    let photo = pb::Value {
        value_type: Some(ValueType::BlobValue(noise(1, 5000).into())),
        exclude_from_indexes: true,
        meaning: 0,
    };
    let properties = [("photo".into(), photo)].into();
    commit(vec![Operation::Upsert(pb::Entity { key: Some(contact.clone()), properties })]);
    assert!(is_stored(disk.path(), name.as_bytes()));

    commit(vec![Operation::Delete(contact), Operation::Delete(child(GROUP_KIND, IdType::Id(1)))]);
    assert_ne!(erased_at(&disk.view(1)).unwrap(), 0);
    disk.store.erase_within(Duration::from_secs(1));
    eventually("the key is erased", || !is_stored(disk.path(), name.as_bytes()));

    disk.apply(1, delivery(1, 1, 5000));
    assert!(has_message(&disk.reopen().view(1), 1, 1).unwrap());
}

#[test]
fn deleted_rows_stay_for_a_view_and_then_go_without_waiting_for_a_pass() {
    let disk = Fixture::new();
    disk.store.raise_version(PACKED).unwrap();
    (1..=200).for_each(|message| disk.apply(1, delivery(1, message, 100_000)));
    disk.store.checkpoint().unwrap();
    let (view, checksum) = (disk.view(1), disk.checksum(1));
    // RocksDB itself hastens only a table that is mostly deletions.
    (1..=200).for_each(|message| disk.apply(1, deletion(1, message)));
    (201..=300).for_each(|message| disk.apply(1, delivery(1, message, 900)));
    disk.store.checkpoint().unwrap();
    assert_eq!(view.checksum().unwrap(), checksum);
    assert!(disk.store.sizes().tables > 20_000_000);
    drop(view);
    disk.store.checkpoint().unwrap();
    eventually("the space is free", || disk.store.sizes().tables < 1_000_000);
}

/// Bug 5971. Too little is deleted for an ordinary compaction to copy any blob file.
#[test]
fn a_nearly_full_store_frees_deleted_values_before_it_is_packed() {
    let disk = Fixture::new();
    let user = |message| 1 + message % 7;
    (1..=300).for_each(|message| disk.apply(user(message), delivery(user(message), message, 100_000)));
    disk.store.checkpoint().unwrap();
    // It was opened empty, and a tiny store copies all its blob files in every compaction.
    let disk = disk.reopen();
    (12..=300).step_by(12).for_each(|message| disk.apply(user(message), deletion(user(message), message)));
    disk.store.checkpoint().unwrap();
    let checksums = || Vec::from_iter((1..=7).map(|user| disk.checksum(user)));
    let before = checksums();
    assert!(disk.store.sizes().tables > 30_000_000);
    disk.store.set_short_of_room(true);
    eventually("the space is free", || disk.store.sizes().tables < 28_000_000);
    assert!(checksums() == before && disk.store.sizes().tables > 27_500_000);
    assert!(!files(disk.path(), "blob").is_empty() && disk.store.version() < PACKED);
}

/// Bug 6200.
#[test]
fn a_shard_that_leaves_frees_its_share_once_no_view_shows_it() {
    let (disk, shard) = (Fixture::new(), group(1).shard(OPTIONS.shards));
    disk.store.raise_version(PACKED).unwrap();
    for message in 1..=10 {
        (1..=100).for_each(|user| disk.apply(user, delivery(user, message, 20_000)));
    }
    disk.store.checkpoint().unwrap();
    let staying = (1..=100).filter(|&user| group(user).shard(OPTIONS.shards) != shard).count() as u64;
    let (view, checksum) = (disk.view(1), disk.checksum(1));
    disk.write(1, vec![Record::Forget(shard)]);
    disk.store.checkpoint().unwrap();
    assert_eq!(view.checksum().unwrap(), checksum);
    drop(view);
    eventually("its bytes are free", || disk.store.sizes().tables < staying * 10 * 20_500);
}

#[test]
fn a_bad_blob_holds_up_a_conversion_only_until_its_group_is_repaired() {
    let pair = Pair::with_messages(2, LARGE).restart_after(|dir| {
        let blobs = files(dir, "blob").pop().unwrap();
        flip(&blobs, length(&blobs) / 2);
    });
    pair.own.store.raise_version(PACKED).unwrap();
    eventually("the sweep has met it", || !pair.damaged().is_empty());
    assert_eq!(pair.refused().len(), 1);
    pair.repair_until(|| files(pair.own.path(), "blob").is_empty());
}

#[test]
fn a_bad_block_of_a_packed_table_costs_a_few_neighbours_and_is_repaired() {
    let pair = with_alike_messages();
    pair.own.store.raise_version(PACKED).unwrap();
    await_conversion(&pair.own);
    let mut spoiled = Vec::new();
    let pair = pair.restart_after(|dir| {
        spoiled = tables_of(dir, "rows");
        spoiled.iter().for_each(|table| flip(table, length(table) / 2));
    });
    pair.own.store.scrub_every(OFTEN);
    eventually("the table is replaced", || {
        !pair.damaged().is_empty() && !spoiled.iter().any(|it| it.exists())
    });
    assert!((1..=4).contains(&pair.refused().len()), "{:?}", pair.refused());
    pair.repair_until(|| true);
}

/// The view stands for that of a backup's round, which keeps it for as long as its request hangs.
#[test]
#[should_panic(expected = "known issue 9162:")]
fn known_issue_9162_a_view_of_one_group_does_not_keep_anothers_deleted_data_beyond_the_history() {
    let disk = Fixture::new();
    disk.store.raise_version(PACKED).unwrap();
    disk.store.keep_history(Duration::from_secs(1));
    disk.apply(1, letter(1, 1, noise(1, 5000)));
    disk.apply(2, delivery(2, 1, 200_000));
    disk.store.checkpoint().unwrap();
    let is_left = || is_stored(disk.path(), &noise(1, 64)[16..48]);
    assert!(is_left());

    let view = disk.view(2);
    disk.apply(1, deletion(1, 1));
    disk.store.checkpoint().unwrap();
    disk.store.erase_within(Duration::from_secs(1));
    std::thread::sleep(Duration::from_secs(10));
    let was_left = is_left();
    drop(view);
    eventually("it is erased once the view has gone", || !is_left());
    assert!(!was_left, "known issue 9162: the view has kept the deleted letter in the tables");
}
