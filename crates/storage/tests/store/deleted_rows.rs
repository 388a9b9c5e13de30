//! A read pays for the deleted rows that it steps over, wherever they lie, and can be stopped among them.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use prost::Message;
use quorate_entity::pb::mutation::Operation;
use quorate_entity::{Commit, Meter, Mutation, Read, ReadSet, Signal, Stopped, pb, read_metered};
use quorate_protocol::{Disk, Entry, GroupId, TxnId};
use quorate_storage::{Options, Reach, View};
use tempfile::TempDir;

use crate::fixture::{Fixture, OPTIONS, deletion, delivery, key, scope};

/// What a read may do on a worker, and in the pool for cold reads.
const SHORT: u64 = 256 << 10;

/// A store with enough memory that only the test takes checkpoints.
fn store() -> Fixture {
    let disk = Fixture::open_with(TempDir::new().unwrap(), &Options { cache_bytes: 512 << 20, ..OPTIONS });
    // These keep the span of the overflow rows wide.
    disk.apply(1, delivery(1, 1, 5000));
    disk.apply(1, delivery(1, 1_000_000, 5000));
    disk
}

fn change(disk: &Fixture, messages: impl IntoIterator<Item = i64>, operation: fn(pb::Key) -> Operation) {
    let mutation =
        |message| pb::Mutation { operation: Some(operation(key(1, Some(message)))), ..Default::default() };
    let mutations =
        messages.into_iter().map(|id| Mutation::new(scope(), mutation(id), || 0).unwrap()).collect();
    let commit = Commit::new(TxnId(fastrand::u128(..).to_be_bytes()), 1, 1, ReadSet::default(), mutations);
    disk.apply(1, Entry { txns: [commit.into_txn()].into(), ..Entry::default() });
}

fn upsert(key: pb::Key) -> Operation {
    Operation::Upsert(pb::Entity { key: Some(key), ..Default::default() })
}

fn by_key(descending: bool) -> Read {
    let mut query = crate::listings::query(1, Some("Message"), 1000);
    query.order[0].property = Some(pb::PropertyReference { name: "__key__".into() });
    query.order[0].direction = if descending { 2 } else { 1 };
    query.projection = vec![pb::Projection { property: query.order[0].property.clone() }];
    Read::query(scope(), None, query, None).unwrap().1
}

/// The read finds exactly these messages, in both directions. But it is not short, and it stops when it is told.
fn assert_counted(view: &View, left: &[i64]) {
    for descending in [false, true] {
        let run =
            |view: &View, meter: &Meter| read_metered(view, view.head().applied, &by_key(descending), meter);
        let body = run(view, &Meter::allowing(Meter::MAX_WORK)).unwrap().unwrap().body;
        let results = pb::RunQueryResponse::decode(body).unwrap().batch.unwrap().entity_results;
        let mut found =
            Vec::from_iter(results.into_iter().map(|result| result.entity.unwrap().key.unwrap().path));
        if descending {
            found.reverse();
        }
        assert_eq!(found, Vec::from_iter(left.iter().map(|&id| key(1, Some(id)).path)));

        for reach in [Reach::Memory, Reach::Disk] {
            let short = run(&view.reaching(reach), &Meter::allowing(SHORT));
            assert!(!matches!(short, Ok(Ok(_))), "it passed for a short read with {reach:?}");
        }
        let looks = Cell::new(0);
        let leaves = || if looks.replace(1) == 0 { Signal::Proceed } else { Signal::Abandon };
        let abandoned = run(view, &Meter::new(Meter::MAX_WORK, &leaves)).unwrap().unwrap_err();
        assert!(abandoned.why == Stopped::Abandoned && abandoned.work < 8 * SHORT, "{abandoned:?}");
    }
}

const MANY: Range<i64> = 2..40_000;

#[test]
fn rows_that_are_deleted_in_memory_are_counted() {
    let disk = store();
    change(&disk, MANY, upsert);
    change(&disk, MANY, Operation::Delete);
    assert_counted(&disk.view(1), &[1, 1_000_000]);
}

#[test]
fn stored_rows_that_memory_hides_are_counted_with_their_values() {
    let disk = store();
    (2..10).for_each(|message| disk.apply(1, delivery(1, message, 200_000)));
    disk.store.checkpoint().unwrap();
    change(&disk, 2..10, Operation::Delete);
    assert_counted(&disk.view(1), &[1, 1_000_000]);
}

#[test]
fn deletions_in_the_tables_are_counted_in_one_long_run_and_in_many_short_ones() {
    for kept_every in [i64::MAX, 400] {
        let disk = store();
        change(&disk, MANY, upsert);
        disk.store.checkpoint().unwrap();
        // An open transaction keeps compaction from dropping the rows.
        let _transaction = disk.view(1);
        change(&disk, MANY.filter(|id| id % kept_every != 0), Operation::Delete);
        disk.store.checkpoint().unwrap();
        let left = [1].into_iter().chain(MANY.filter(|id| id % kept_every == 0)).chain([1_000_000]);
        assert_counted(&disk.view(1), &Vec::from_iter(left));
    }
}

/// Every recovery copies the groups that a scan lists. See `journal/bugs/bug-46-deleted-groups-stay-for-good.md`.
#[test]
#[should_panic(expected = "known issue 46:")]
fn known_issue_46_a_group_whose_entities_are_all_deleted_leaves_nothing() {
    let disk = Fixture::new();
    disk.apply(1, delivery(1, 1, 10));
    disk.apply(1, deletion(1, 1));
    disk.store.checkpoint().unwrap();
    let (disk, mut groups) = (disk.reopen(), 0);
    let mut count = |_, _, _| {
        groups += 1;
        ControlFlow::Continue(())
    };
    disk.store.scan(GroupId::default(), GroupId([u8::MAX; 16]), &mut count).unwrap();
    assert!(groups == 0, "known issue 46: the store still has a record of the deleted group");
}
