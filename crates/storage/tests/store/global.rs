//! The keys of the declared indexes for queries without an ancestor.

use std::collections::BTreeSet;

use quorate_entity::{ALL_PROJECTS, Catalog, GlobalKey, global_rows};
use quorate_protocol::{Disk, Shard};

use crate::fixture::{Fixture, OPTIONS, deletion, delivery, eventually, group};

const USERS: std::ops::Range<i64> = 1..6;
const BY_TIME: &str = "indexes: [{kind: Message, properties: [{name: time}]}]";

fn begin_to_declare(disk: &Fixture, yaml: &str) {
    let mut catalog = Catalog::default();
    catalog.add_global_indexes(&[(ALL_PROJECTS.into(), Catalog::without_ancestor(yaml).unwrap())].into());
    disk.store.set_catalog(catalog).unwrap();
}

fn declare(disk: &Fixture, yaml: &str) {
    begin_to_declare(disk, yaml);
    eventually("the sweep has ended", || disk.store.index_progress().is_none());
}

fn listed(disk: &Fixture) -> BTreeSet<Vec<u8>> {
    (0..OPTIONS.shards)
        .flat_map(|it| disk.store.global_keys(Shard(it), vec![3]..vec![4], usize::MAX).unwrap())
        .collect()
}

/// Waits until the listed keys are exactly those of the groups' rows, and returns how many they are.
fn settled(disk: &Fixture) -> usize {
    eventually("the keys are those of the rows", || {
        let rows = USERS.flat_map(|user| global_rows(&disk.view(user), &[], usize::MAX).unwrap());
        listed(disk) == rows.map(|row| GlobalKey::in_row(&row).unwrap().0.to_vec()).collect()
    });
    listed(disk).len()
}

#[test]
fn the_listed_keys_follow_writes_restarts_installs_and_the_catalog() {
    let (mut disk, behind) = (Fixture::new(), Fixture::new());
    for (user, message) in USERS.flat_map(|user| (1..=10).map(move |message| (user, message))) {
        let entry = delivery(user, message, if user == 1 { 300_000 } else { 10 });
        [&disk, &behind].into_iter().for_each(|disk| disk.apply(user, entry.clone()));
    }
    for disk in [&disk, &behind] {
        assert!(disk.store.global_indexes("p", "Message").1.is_empty());
        declare(disk, BY_TIME);
        assert_eq!((settled(disk), disk.store.global_indexes("p", "Message").1.len()), (50, 1));
    }
    for user in USERS {
        (1..=4).for_each(|message| disk.apply(user, deletion(user, message)));
        disk.apply(user, delivery(user, 11, 10));
    }
    for _ in 0..2 {
        disk.store.sync().unwrap();
        disk = disk.reopen();
        assert_eq!(settled(&disk), 35);
        disk.store.checkpoint().unwrap();
    }
    for user in USERS {
        let mut from = Some(None);
        while let Some(page) = from
            .map(|from: Option<bytes::Bytes>| disk.store.export(group(user), from.as_ref()).unwrap().unwrap())
        {
            behind.store.install(group(user), &page).unwrap();
            from = page.next.map(Some);
        }
    }
    assert_eq!((settled(&behind), listed(&behind)), (35, listed(&disk)));
    declare(&disk, "");
    assert_eq!(settled(&disk), 0);
}

/// Bug 6770. The restart comes before the indexer has looked, unless that is quick.
#[test]
fn the_keys_of_a_damaged_copy_go_when_it_is_replaced() {
    for is_restarted in [false, true] {
        let (peer, mut disk) = (Fixture::new(), Fixture::new());
        // Only from version 15 on does the note outlast a restart.
        disk.store.raise_version(if is_restarted { 15 } else { 14 }).unwrap();
        for disk in [&peer, &disk] {
            declare(disk, BY_TIME);
            USERS.for_each(|user| (1..=10).for_each(|it| disk.apply(user, delivery(user, it, 10))));
        }
        let state = || peer.store.export(group(1), None).unwrap().unwrap();
        let spoil = |row: &[u8], value: &mut Vec<u8>| value.retain(|_| !quorate_entity::is_entity(row));
        disk.store.install(group(1), &quorate_storage::rewrite_page(&state(), spoil).unwrap()).unwrap();
        assert_eq!(settled(&disk), 50);
        for disk in [&peer, &disk] {
            (1..=4).for_each(|message| disk.apply(1, deletion(1, message)));
        }
        assert_eq!(disk.store.damage().damaged_groups, 1);
        disk.store.install(group(1), &state()).unwrap();
        if is_restarted {
            disk.store.checkpoint().unwrap();
            disk = disk.reopen();
        }
        assert_eq!((settled(&disk), listed(&disk)), (46, listed(&peer)));
    }
}

#[test]
fn an_install_takes_the_keys_of_a_large_state_off_the_list_in_steps() {
    let is_stepwise = || {
        let (peer, disk) = (Fixture::new(), Fixture::new());
        disk.store.raise_version(15).unwrap();
        declare(&disk, BY_TIME);
        (1..=12_000).for_each(|message| disk.apply(1, delivery(1, message, 0)));
        (1..=12_000).for_each(|_| peer.apply(1, quorate_protocol::Entry::default()));
        disk.store.install(group(1), &peer.store.export(group(1), None).unwrap().unwrap()).unwrap();
        let has_keys_left = !listed(&disk).is_empty();
        assert_eq!(settled(&disk), 0);
        has_keys_left
    };
    // If this thread is held up, the indexer may have taken all its steps before it looks.
    assert!((0..5).any(|_| is_stepwise()), "one change has had all the keys");
}

#[test]
fn an_index_that_no_query_uses_yet_keeps_no_group_pending() {
    let disk = Fixture::new();
    declare(&disk, BY_TIME);
    disk.apply(1, delivery(1, 1, 10));
    disk.store.set_reserve(crate::room::ALL_ROOM);
    begin_to_declare(&disk, &BY_TIME.replace("}]}]", "}]}, {kind: Message, properties: [{name: folder}]}]"));
    disk.apply(1, delivery(1, 2, 10));
    assert_eq!(disk.store.pending_groups(), 1);
    crate::rechecks::confirm(&disk);
    eventually("no group is pending", || disk.store.pending_groups() == 0);
    assert_eq!(disk.store.global_indexes("p", "Message").1.len(), 1);

    disk.store.set_reserve(0);
    eventually("both are built", || disk.store.global_indexes("p", "Message").1.len() == 2);
    assert_eq!(settled(&disk), 4);
}
