//! An offset raises versions, and leaves every time true.

use quorate_entity::pb::mutation::ConflictDetectionStrategy::{BaseVersion, UpdateTime};
use quorate_entity::pb::property_transform::{ServerValue, TransformType};
use quorate_entity::{
    Commit, Committed, Format, Holder, Mutation, Offsets, OutboxPage, Outcome, Read, ReadSet, group_of, pb,
    timestamp,
};
use quorate_protocol::GroupId;

use crate::build::{int, key, mask, scope, send, transform, upsert};
use crate::replica::{Replica, SECOND, START, id, lookup};

const LATER: u64 = START + 100 * SECOND;

fn restored() -> Offsets {
    Offsets::default().after_restore(START + SECOND, LATER, 12_345)
}

fn checked(given: pb::Mutation) -> Vec<Mutation> {
    vec![Mutation::new(scope(), given, || 0).unwrap()]
}

fn apply(replica: &mut Replica, commit: Commit) -> Outcome {
    let commit = commit.in_format(Format::Six).dated_by(&restored());
    replica.apply(&[commit.into_txn()]).remove(0)
}

fn commit_at(replica: &mut Replica, time: u64, given: pb::Mutation) -> pb::MutationResult {
    let commit = Commit::new(id(time), START, restored().stamp(time), ReadSet::default(), checked(given));
    let Outcome::Committed(committed) = apply(replica, commit) else { panic!("it is refused") };
    committed.each_result(&restored()).next().unwrap()
}

/// Checks the version and the times of an entity, in whole and under a mask.
fn assert_dated(replica: &Replica, path: &str, created: u64, updated: u64) {
    let masked = Read::lookups(scope(), vec![key(path)], mask(&["a"])).unwrap().remove(0).1;
    for read in [lookup(&[path]), masked] {
        let found = replica.lookup(&read).found.remove(0);
        assert_eq!(found.version as u64, restored().stamp(updated));
        assert_eq!([found.create_time, found.update_time], [created, updated].map(|it| Some(timestamp(it))));
    }
}

#[test]
fn entities_results_and_request_times_have_true_times() {
    let mut replica = Replica::default();
    replica.write([upsert("U/1", &[])]);
    for (path, created, time) in [("U/1", START, LATER), ("U/1/M/1", LATER + SECOND, LATER + SECOND)] {
        let to_now = TransformType::SetToServerValue(ServerValue::RequestTime.into());
        let result = commit_at(&mut replica, time, transform(path, "a", to_now));
        assert_dated(&replica, path, created, time);
        assert_eq!([result.create_time, result.update_time], [created, time].map(|it| Some(timestamp(it))));
        assert_eq!(
            result.transform_results[0].value_type,
            Some(pb::value::ValueType::TimestampValue(timestamp(time)))
        );
    }
}

#[test]
fn a_precondition_tells_an_update_time_from_a_version() {
    let version = restored().stamp(LATER);
    for (base, holds) in [
        (UpdateTime(timestamp(LATER)), true),
        (UpdateTime(timestamp(version)), false),
        (BaseVersion(version as i64), true),
        (BaseVersion(LATER as i64), false),
    ] {
        let mut replica = Replica::default();
        commit_at(&mut replica, LATER, upsert("U/1", &[]));
        let given = pb::Mutation { conflict_detection_strategy: Some(base), ..upsert("U/1", &[]) };
        let result = commit_at(&mut replica, LATER + 5, given);
        assert_eq!(result.conflict_detected, !holds);
        assert_eq!(result.update_time, Some(timestamp(if holds { LATER + 5 } else { LATER })));
        assert_eq!(result.create_time, Some(timestamp(LATER)));
    }
}

#[test]
fn an_intent_gets_the_true_time_of_its_decision() {
    let mut replica = Replica::default();
    let (primary, created) = (group_of(&key("U/1")).unwrap(), LATER + 50);
    for time in [created, created + SECOND] {
        let holder = Holder { txn: id(time), begun: START, primary, tenant: Default::default() };
        let (version, given) = (restored().stamp(time), checked(upsert("U/1", &[("a", int(1))])));
        let lock = Commit::lock(holder, Some(Vec::new()), version - 50, ReadSet::default(), given);
        let Outcome::Locked(locked) = apply(&mut replica, lock) else { panic!("it is refused") };
        let results = Committed::join(version, locked.fingerprint, [(&[0][..], &locked)]).unwrap();
        let result = results.each_result(&restored()).next().unwrap();
        apply(&mut replica, Commit::decide(holder, results));
        assert_dated(&replica, "U/1", created, time);
        assert_eq!([result.create_time, result.update_time], [created, time].map(|it| Some(timestamp(it))));
    }
}

#[test]
fn a_queued_message_gets_the_true_time_of_its_delivery() {
    let (mut sender, mut receiver) = (Replica::default(), Replica::default());
    sender.write([send(key("U/1"), upsert("U/2", &[]))]);
    let group = group_of(&key("U/1")).unwrap();
    let outbox = sender.read(&Read::outbox(group, GroupId::default()));
    let page = OutboxPage::pack(group, &outbox, restored().stamp(LATER), Format::Six, &restored()).unwrap();
    receiver.apply(std::slice::from_ref(&page.parcels[0].txn));
    assert_dated(&receiver, "U/2", LATER, LATER);
}
