//! The list of groups that have an intent.

use quorate_entity::{Commit, Holder, Mutation, ReadSet, pb};
use quorate_protocol::{Disk, Entry, TxnId};

use crate::fixture::{Fixture, delivery, group, key, scope};

#[test]
fn a_locked_group_is_listed_after_a_restart_and_an_install_until_it_is_resolved() {
    let entry = |commit: Commit| Entry { txns: [commit.into_txn()].into(), ..Entry::default() };
    let holder = Holder { txn: TxnId([7; 16]), begun: 1, primary: group(2), tenant: Default::default() };
    let delete = pb::Mutation {
        operation: Some(pb::mutation::Operation::Delete(key(1, Some(1)))),
        ..Default::default()
    };
    let delete = vec![Mutation::new(scope(), delete, || 0).unwrap()];
    let is_listed = |disk: &Fixture| {
        let is_unfinished = disk.store.view_if_unfinished(group(1)).unwrap().is_some();
        assert_eq!(
            disk.store.unfinished_groups(Default::default()),
            Vec::from_iter(is_unfinished.then(|| group(1)))
        );
        is_unfinished
    };
    let copy = |disk: &Fixture| {
        let (other, mut from) = (Fixture::new(), Some(None));
        while let Some(page) = from
            .map(|from: Option<bytes::Bytes>| disk.store.export(group(1), from.as_ref()).unwrap().unwrap())
        {
            other.store.install(group(1), &page).unwrap();
            from = page.next.map(Some);
        }
        other
    };
    // The larger group takes several pages.
    for size in [10, 900_000] {
        let mut disk = Fixture::new();
        (1..4).for_each(|message| disk.apply(1, delivery(1, message, size)));
        disk.apply(1, entry(Commit::lock(holder, None, 1, ReadSet::default(), delete.clone())));
        for _ in 0..2 {
            disk.store.sync().unwrap();
            disk = disk.reopen();
            assert!(is_listed(&disk));
            disk.store.checkpoint().unwrap();
        }
        assert!(is_listed(&copy(&disk)));
        disk.apply(1, entry(Commit::resolve(holder, Some(9))));
        assert!(disk.store.unfinished_groups(Default::default()).is_empty() && !is_listed(&copy(&disk)));
    }
}
