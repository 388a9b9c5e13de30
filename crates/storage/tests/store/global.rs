//! The keys of the declared indexes for queries without an ancestor.

use std::collections::BTreeSet;

use quorate_entity::{ALL_PROJECTS, Catalog, GlobalKey, global_rows};
use quorate_protocol::{Disk, Shard};

use crate::fixture::{Fixture, OPTIONS, deletion, delivery, eventually, group};

const USERS: std::ops::Range<i64> = 1..6;

fn declare(disk: &Fixture, yaml: &str) {
    let mut catalog = Catalog::default();
    catalog.add_global_indexes(&[(ALL_PROJECTS.into(), Catalog::without_ancestor(yaml).unwrap())].into());
    disk.store.set_catalog(catalog).unwrap();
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
    const BY_TIME: &str = "indexes: [{kind: Message, properties: [{name: time}]}]";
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
