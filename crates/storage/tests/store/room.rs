//! What a store does, and leaves undone, while its disk has no room.

use std::time::Duration;

use quorate_entity::due::{Finding, List, Policies, Policy};
use quorate_entity::{Catalog, pb, timestamp};
use quorate_protocol::{Advance, Confirmed, Disk, Effort, Entry, Undo};
use quorate_storage::{Due, set_aside, trim_kept_logs, trim_old_logs};

use crate::fixture::{Fixture, delivery, entry_of, eventually, files, group, key};
use crate::indexes::{BY_FOLDER, rows};
use crate::rechecks::{purge, undo_bytes};

/// No disk has room beside this.
pub const ALL_ROOM: u64 = 1 << 60;

fn advance_of(disk: &Fixture, entry: Entry) -> Advance {
    let before = disk.view(1).head();
    let (head, confirmed) = (before.after(&entry), before.applied);
    Advance { group: group(1), entries: vec![entry], head, confirmed, forecasts: Vec::new(), attested: None }
}

#[test]
fn a_large_delete_that_has_no_room_waits_for_its_attestation_and_then_copies_nothing() {
    [24, 2].into_iter().for_each(check_delete_without_room);
}

fn check_delete_without_room(messages: i64) {
    let (cramped, roomy) = (Fixture::new(), Fixture::new());
    for entry in (1..=messages).map(|message| delivery(1, message, 900_000)) {
        [&cramped, &roomy].into_iter().for_each(|disk| disk.apply(1, entry.clone()));
    }
    cramped.store.set_reserve(ALL_ROOM);
    let (mut advance, before) = (advance_of(&cramped, purge(1..=messages)), cramped.checksum(1));
    let applied = roomy.store.advance(&advance, Effort::Long).unwrap();
    assert!(
        matches!(applied.undo, Undo::Kept(bytes) if bytes >= messages as u64 * 900_000),
        "{:?}",
        applied.undo
    );

    let slot = applied.head.applied;
    for wrong in [None, Some(Confirmed { slot, ..Confirmed::default() })] {
        advance.attested = wrong;
        assert_eq!(cramped.store.advance(&advance, Effort::Long).unwrap().undo, Undo::NoRoom(applied.digest));
        assert_eq!((cramped.checksum(1), undo_bytes(&cramped)), (before, 0));
    }
    advance.attested = Some(Confirmed { slot, digest: applied.digest });
    assert_eq!(cramped.store.advance(&advance, Effort::Long).unwrap().outcomes, applied.outcomes);
    let cramped = cramped.reopen();
    assert_eq!((cramped.checksum(1), undo_bytes(&cramped)), (roomy.checksum(1), 0));
}

#[test]
fn a_build_waits_for_room_and_holds_up_no_drop() {
    let (disk, users) = (Fixture::new(), 1..=150);
    users.clone().for_each(|user| disk.apply(user, delivery(user, 1, 10)));
    let all_rows = || users.clone().map(|user| rows(&disk, user)).sum::<usize>();
    let bare = all_rows();
    disk.store.set_catalog(Catalog::from_yaml(BY_FOLDER).unwrap()).unwrap();
    eventually("the first index is built", || disk.store.index_progress().is_none());

    disk.store.set_reserve(ALL_ROOM);
    let other = Catalog::from_yaml(&BY_FOLDER.replace("desc", "asc")).unwrap();
    disk.store.set_catalog(other.clone()).unwrap();
    eventually("the first index has gone, and the second has no rows", || all_rows() == bare);
    assert!(!other.indexes.iter().any(|index| disk.store.is_built(index)));

    disk.store.set_reserve(0);
    eventually("the second index is built", || disk.store.index_progress().is_none());
    assert_eq!(all_rows(), bare + users.count());
}

#[test]
fn the_index_for_expiry_is_built_while_others_wait() {
    let disk = Fixture::new();
    let value_type = Some(pb::value::ValueType::TimestampValue(timestamp(1)));
    let time = pb::Value { value_type, ..Default::default() };
    let properties = ["folder", "time"].map(|name| (name.into(), time.clone())).into();
    disk.apply(
        1,
        entry_of(pb::mutation::Operation::Upsert(pb::Entity { key: Some(key(1, Some(1))), properties })),
    );
    let bare = rows(&disk, 1);
    // Others may use the same disk, so this is well between the two limits.
    disk.store.set_reserve(quorate_storage::DiskSpace::of(disk.path()).unwrap().free * 3);
    let mut catalog = Catalog::from_yaml(BY_FOLDER).unwrap();
    let policy =
        Policy { property: "time".into(), within: Duration::from_secs(10), from: Some(0), earliest: 0 };
    Policies([("p".into(), [("Message".into(), policy)].into())].into()).add_indexes(&mut catalog);
    disk.store.set_catalog(catalog).unwrap();
    eventually("one index has its row", || rows(&disk, 1) == bare + 1);
    assert!(disk.store.index_progress().is_some());
}

fn with_old_log() -> Fixture {
    let disk = Fixture::new();
    (1..=40).for_each(|message| disk.apply(1, delivery(1, message, 100_000)));
    disk.store.checkpoint().unwrap();
    disk.apply(1, delivery(1, 41, 10));
    assert!(files(disk.path(), "old").len() > 1);
    disk
}

#[test]
fn a_store_that_cannot_run_gives_up_its_old_log_from_the_oldest_on_and_loses_nothing() {
    let disk = with_old_log();
    let (checksum, dir) = (disk.checksum(1), disk.close());
    let old = files(dir.path(), "old");
    trim_old_logs(dir.path(), 1).unwrap();
    assert_eq!(files(dir.path(), "old"), old[1..]);
    trim_old_logs(dir.path(), u64::MAX).unwrap();
    assert!(files(dir.path(), "old").is_empty());
    assert_eq!(Fixture::open(dir).checksum(1), checksum);
}

#[test]
fn a_store_that_is_set_aside_gives_up_its_old_log_unless_it_is_preserved() {
    for is_preserved in [false, true] {
        let dir = with_old_log().close();
        let kept = set_aside(dir.path()).unwrap();
        if is_preserved {
            quorate_storage::preserve_kept_stores(dir.path(), "a test").unwrap();
        }
        trim_kept_logs(dir.path(), u64::MAX).unwrap();
        std::fs::rename(kept, dir.path().join("state")).unwrap();
        assert_eq!(files(dir.path(), "old").is_empty(), !is_preserved);
    }
}

#[test]
fn an_unfinished_index_gives_way_to_clients_and_is_begun_again() {
    let (disk, users) = (Fixture::new(), 1..=100);
    users.clone().for_each(|user| disk.apply(user, delivery(user, 1, 10)));
    let last = users.clone().max_by_key(|&user| group(user)).unwrap();
    let others = || users.clone().filter(|&it| it != last).map(|user| rows(&disk, user)).sum::<usize>();
    let bare = others();
    // A review holds its group's lock, so the sweep stops at the last group.
    let due = Due { list: List::Deletions, second: 0, group: group(last) };
    let meanwhile = |_: &_| {
        disk.store.set_catalog(Catalog::from_yaml(BY_FOLDER).unwrap()).unwrap();
        eventually("all other groups have the index", || others() == bare + 99);
        disk.store.set_short_of_room(true);
        eventually("it has given way", || others() == bare);
        Ok(Finding::Nothing)
    };
    disk.store.review(due, 0, meanwhile).unwrap();
    disk.store.set_short_of_room(false);
    eventually("the index is built", || disk.store.index_progress().is_none());
    assert_eq!(others(), bare + 99);
}
