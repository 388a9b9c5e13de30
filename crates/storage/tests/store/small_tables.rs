//! A bad block costs only groups that it held, however far apart their ids are.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Barrier, Once};
use std::thread;
use std::time::Duration;

use quorate_protocol::{GroupId, Partition};
use quorate_storage::{Options, Reach};

use crate::bad_blocks::{LARGE, OFTEN, Pair, SMALL, USERS, flip, length};
use crate::failing_disk::Fault;
use crate::fixture::{Fixture, OPTIONS, delivery, eventually, group, tables_of};

/// With this much memory the store takes few checkpoints of its own accord.
const ROOMY: Options = Options { cache_bytes: 512 << 20, ..OPTIONS };

/// A store with that many groups in one table of each family, and a later table with the first and the last of them.
fn with_small_table(users: i64, size: usize) -> (Fixture, [i64; 2]) {
    let disk = Fixture::open_with(Fixture::new().close(), &ROOMY);
    (1..=users).for_each(|user| disk.apply(user, delivery(user, 1, size)));
    let disk = Fixture::open_with(disk.close(), &ROOMY);
    if size == LARGE {
        // A second table of rows is merged with the first at once, and a third is not.
        (1..=users).for_each(|user| disk.apply(user, delivery(user, 3, size)));
        disk.store.checkpoint().unwrap();
        eventually("the rows have been compacted", || tables_of(disk.path(), "rows").len() == 1);
    }
    let by_id = |user: &i64| group(*user);
    let victims = [(1..=users).min_by_key(by_id).unwrap(), (1..=users).max_by_key(by_id).unwrap()];
    victims.iter().for_each(|&user| disk.apply(user, delivery(user, 2, size)));
    disk.store.checkpoint().unwrap();
    (disk, victims)
}

/// RocksDB may rewrite an old table by itself, so the newest file need not have the newest changes.
fn smallest_table(dir: &Path, family: &str) -> PathBuf {
    tables_of(dir, family).into_iter().min_by_key(|table| length(table)).unwrap()
}

/// Flips a bit of the family's smallest table, reads every group, and returns those that are damaged in the end.
fn cost(disk: Fixture, users: i64, family: &str, place: impl Fn(&Path) -> u64) -> BTreeSet<GroupId> {
    let dir = disk.close();
    let table = smallest_table(dir.path(), family);
    flip(&table, place(&table));
    let disk = Fixture::open_with(dir, &ROOMY);
    let error = |id| disk.store.view(id, Reach::Sweep).and_then(|view| view.checksum()).err();
    // A view that is taken just before the block is given up is refused too, but the next one must not be.
    let is_refused = |&id: &GroupId| {
        error(id).is_some_and(|it| {
            !it.to_string().contains("since this snapshot was taken") || error(id).is_some()
        })
    };
    let mut cost = BTreeSet::from_iter((1..=users).map(group).filter(is_refused));
    disk.store.scrub_every(OFTEN);
    eventually("the table has been replaced", || {
        disk.store.check_writable().map(|()| !table.exists()).unwrap()
    });
    cost.extend(disk.store.damaged_groups(Partition(0)));
    cost
}

/// The index ends where the properties begin.
fn in_the_index(table: &Path) -> u64 {
    let first = b"rocksdb.";
    fs::read(table).unwrap().windows(first.len()).position(|part| part == first).unwrap() as u64 - 12
}

#[test]
fn a_bad_block_or_index_in_a_small_table_costs_only_the_groups_in_that_table() {
    for (family, size) in [("records", 10), ("rows", LARGE)] {
        for place in [|_: &Path| 10, in_the_index] {
            let (disk, victims) = with_small_table(1500, size);
            let cost = cost(disk, 1500, family, place);
            assert!(cost == victims.map(group).into(), "{} groups for a table of {family}", cost.len());
        }
    }
}

#[test]
fn a_bad_block_that_spans_tens_of_thousands_of_groups_does_not_cost_the_store() {
    let (disk, victims) = with_small_table(20_000, 0);
    assert_eq!(cost(disk, 20_000, "records", |_| 10), victims.map(group).into());
}

#[test]
fn the_groups_between_two_bad_blocks_of_one_table_are_spared() {
    let mut table = Default::default();
    let pair = Pair::with_messages(8, SMALL).restart_after(|dir| {
        table = tables_of(dir, "rows").pop().unwrap();
        [1, 8].into_iter().for_each(|tenths| flip(&table, length(&table) * tenths / 10));
    });
    pair.own.store.scrub_every(OFTEN);
    eventually("the table has been replaced", || !table.exists());
    assert!((2..=14).contains(&pair.refused().len()), "{:?}", pair.refused());
    pair.repair_until(|| true);
}

#[test]
fn a_record_that_a_newer_table_has_is_not_lost_with_its_older_version() {
    let pair = Pair::with_messages(1, 10);
    (1..=USERS).for_each(|user| pair.apply(user, delivery(user, 2, SMALL)));
    pair.own.store.checkpoint().unwrap();
    let mut table = PathBuf::new();
    let pair = pair.restart_after(|dir| {
        table = smallest_table(dir, "records");
        flip(&table, 10);
    });
    pair.own.store.scrub_every(OFTEN);
    eventually("the table has been replaced", || !table.exists());
    assert_eq!(pair.restart().refused(), [0; 0]);
}

/// Bug 2120.
#[test]
fn a_table_is_deleted_although_a_lookup_was_under_way_when_it_was_replaced() {
    let (disk, victims) = with_small_table(1500, 10);
    let dir = disk.close();
    let table = smallest_table(dir.path(), "records");
    flip(&table, 10);
    let disk = Fixture::open_with(dir, &ROOMY);
    let (reader, meeting, once) = (thread::current().id(), Arc::new(Barrier::new(2)), Once::new());
    let in_read = meeting.clone();
    let _slow = Fault::new(disk.path(), move |_: &_, _: &_| {
        if thread::current().id() == reader {
            once.call_once(|| _ = (in_read.wait(), in_read.wait()));
        }
        false
    });
    thread::scope(|scope| {
        scope.spawn(|| {
            meeting.wait();
            disk.store.scrub_every(OFTEN);
            eventually("the block is found", || disk.store.damaged_groups(Partition(0)).len() == 2);
            // The table is rewritten right afterwards.
            thread::sleep(Duration::from_secs(1));
            meeting.wait();
        });
        let sound = (1..).find(|user| !victims.contains(user)).unwrap();
        drop(disk.store.view(group(sound), Reach::Sweep));
    });
    eventually("the table has been deleted", || !table.exists());
}
