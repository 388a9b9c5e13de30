//! The due lists.

use std::time::Duration;

use quorate_entity::due::{Finding, List, Look, Policies, Policy};
use quorate_entity::{Catalog, pb, timestamp};
use quorate_protocol::{Disk, GroupId, Shard};
use quorate_storage::Due;

use crate::fixture::{Fixture, OPTIONS, deletion, delivery, entry_of, eventually, group, key};

const SECOND: u64 = 1_000_000;
const DAY: u64 = 86_400;

fn policies() -> Policies {
    let policy =
        Policy { property: "expires".into(), within: Duration::from_secs(10), from: Some(0), earliest: 0 };
    Policies([("p".into(), [("Message".into(), policy)].into())].into())
}

fn declare(disk: &Fixture) {
    let mut catalog = Catalog::default();
    policies().add_indexes(&mut catalog);
    disk.store.set_catalog(catalog).unwrap();
    eventually("the indexes are built", || disk.store.index_progress().is_none());
}

fn expire_at(disk: &Fixture, user: i64, message: i64, second: u64) {
    let value_type = Some(pb::value::ValueType::TimestampValue(timestamp(second * SECOND)));
    let properties = [("expires".into(), pb::Value { value_type, ..Default::default() })].into();
    disk.apply(
        user,
        entry_of(pb::mutation::Operation::Upsert(pb::Entity {
            key: Some(key(user, Some(message))),
            properties,
        })),
    );
}

fn entries(disk: &Fixture, list: List, second: u64) -> Vec<Due> {
    let shards = (0..OPTIONS.shards).map(Shard).filter(|&it| disk.store.may_have_due(it, list, second));
    shards.flat_map(|shard| disk.store.due(shard, list, second, 10_000).unwrap()).collect()
}

/// Reviews what is due, and returns the groups that have work.
fn work(disk: &Fixture, list: List, second: u64) -> Vec<GroupId> {
    let has_work = |&due: &Due| {
        let look = Look { group: due.group, now: second * SECOND, rank: 0 };
        let find = |view: &_| {
            if list == List::Expiry { look.for_expiry(view, &policies()) } else { look.for_deletions(view) }
        };
        disk.store.review(due, second + 1, find).unwrap()
    };
    let mut groups =
        Vec::from_iter(entries(disk, list, second).into_iter().filter(has_work).map(|it| it.group));
    groups.dedup();
    groups
}

fn copy(disk: &Fixture, user: i64) -> Fixture {
    let (other, mut from) = (Fixture::new(), Some(None));
    while let Some(page) =
        from.map(|from: Option<bytes::Bytes>| disk.store.export(group(user), from.as_ref()).unwrap().unwrap())
    {
        other.store.install(group(user), &page).unwrap();
        from = page.next.map(Some);
    }
    other
}

#[test]
fn a_group_is_due_at_its_time_after_a_restart_and_an_install_and_no_other_is_listed() {
    // The larger group takes several pages.
    for size in [10, 900_000] {
        let mut disk = Fixture::new();
        expire_at(&disk, 1, 1, 1000);
        declare(&disk);
        (2..5).for_each(|message| disk.apply(1, delivery(1, message, size)));
        (2..40).for_each(|user| disk.apply(user, delivery(user, 1, 10)));
        expire_at(&disk, 1, 9, 5000);
        disk.apply(1, deletion(1, 2));
        for round in 0..2 {
            disk.store.sync().unwrap();
            disk = disk.reopen();
            for (list, early, late) in [(List::Expiry, 999, 1010), (List::Deletions, 30 * DAY - 1, 37 * DAY)]
            {
                assert!(entries(&disk, list, u64::MAX / SECOND).iter().all(|it| it.group == group(1)));
                for disk in [&disk, &copy(&disk, 1)] {
                    assert_eq!(
                        [early, late + round].map(|second| work(disk, list, second)),
                        [vec![], vec![group(1)]]
                    );
                }
            }
            disk.store.checkpoint().unwrap();
        }
        disk.apply(1, deletion(1, 1));
        assert_eq!([4999, 5010].map(|second| work(&disk, List::Expiry, second)), [vec![], vec![group(1)]]);
        disk.apply(1, deletion(1, 9));
        assert!(
            work(&disk, List::Expiry, 6000).is_empty() && entries(&disk, List::Expiry, u64::MAX).is_empty()
        );
    }
}

#[test]
fn a_list_is_whole_whichever_of_its_changes_a_checkpoint_has_taken() {
    let (disk, mut random) = (Fixture::new(), fastrand::Rng::with_seed(3));
    declare(&disk);
    let mut expected = Vec::new();
    for round in 0..3 {
        for message in 1..700 {
            expire_at(&disk, 1, 1000 * round + message, 8 * random.u64(1..2000));
        }
        let all = entries(&disk, List::Expiry, u64::MAX);
        assert!(
            all.is_sorted_by_key(|it| it.second)
                && all.len() > 500
                && expected.iter().all(|it| all.contains(it))
        );
        let dropped;
        (expected, dropped) = all.into_iter().partition(|_| random.bool());
        if round == 1 {
            disk.store.checkpoint().unwrap();
        }
        dropped.into_iter().for_each(|due| _ = disk.store.review(due, 0, |_| Ok(Finding::Nothing)).unwrap());
        assert_eq!(entries(&disk, List::Expiry, u64::MAX), expected);
    }
}

#[test]
fn the_groups_of_an_earlier_release_are_listed_once() {
    let disk = Fixture::new();
    disk.apply(1, delivery(1, 1, 10));
    for expected in [1, 0] {
        disk.store.list_old_groups(group(1).shard(OPTIONS.shards)).unwrap();
        assert_eq!(entries(&disk, List::Deletions, 0).len(), expected);
        assert!(work(&disk, List::Deletions, 0).is_empty());
    }
}

#[test]
fn an_erased_group_is_due_when_its_outcomes_may_be_forgotten() {
    let disk = Fixture::new();
    let mut order = key(1, Some(1));
    order.path[1].kind = quorate_entity::GROUP_KIND.into();
    disk.apply(1, delivery(1, 1, 10));
    disk.apply(1, deletion(1, 1));
    assert!(entries(&disk, List::Deletions, DAY).is_empty());
    let order =
        pb::Mutation { operation: Some(pb::mutation::Operation::Delete(order)), ..Default::default() };
    let order = quorate_entity::Mutation::new(crate::fixture::scope(), order, || 1).unwrap();
    let erasure =
        quorate_entity::Commit::new(quorate_protocol::TxnId([7; 16]), 1, 1, Default::default(), vec![order]);
    let txns = [erasure.in_format(quorate_entity::Format::Six).into_txn()].into();
    disk.apply(1, quorate_protocol::Entry { txns, ..Default::default() });
    assert_eq!([30 * 60, 34 * 60].map(|second| entries(&disk, List::Deletions, second).len()), [0, 1]);
}
