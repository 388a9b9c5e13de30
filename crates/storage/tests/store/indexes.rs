//! Indexes that are built and dropped in the background.

use std::ops::ControlFlow;

use quorate_entity::{Catalog, Rows};

use crate::fixture::{Fixture, delivery, eventually};

pub const BY_FOLDER: &str =
    "indexes: [{kind: Message, ancestor: yes, properties: [{name: folder}, {name: time, direction: desc}]}]";

pub fn rows(disk: &Fixture, user: i64) -> usize {
    let mut rows = 0;
    let mut count = |_: &[u8], _: &[u8]| {
        rows += 1;
        ControlFlow::Continue(())
    };
    disk.view(user).scan(&[0][..]..&[0xff][..], false, &mut count).unwrap();
    rows
}

#[test]
fn a_catalog_reaches_every_group_across_a_restart_and_changes_no_checksum() {
    let disk = Fixture::new();
    let messages = |user| if user == 7 { 3000 } else { 1 };
    let users = 1..=200;
    for user in users.clone() {
        (1..=messages(user)).for_each(|message| disk.apply(user, delivery(user, message, 10)));
    }
    let before: Vec<_> = users.map(|user| (user, rows(&disk, user), disk.checksum(user))).collect();

    disk.store.set_catalog(Catalog::from_yaml(BY_FOLDER).unwrap()).unwrap();
    let disk = disk.reopen();
    eventually("the index is built", || disk.store.index_progress().is_none());
    for &(user, old_rows, checksum) in &before {
        assert!(rows(&disk, user) >= old_rows + messages(user) as usize);
        assert_eq!(disk.checksum(user), checksum);
    }

    let disk = disk.reopen();
    assert_eq!(disk.store.index_progress(), None, "a restart sweeps again");
    disk.store.set_catalog(Catalog::default()).unwrap();
    eventually("the index is dropped", || disk.store.index_progress().is_none());
    assert!(before.iter().all(|&(user, old_rows, _)| rows(&disk, user) == old_rows));
}
