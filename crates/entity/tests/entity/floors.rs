//! An entry's floor lifts the versions of its transactions, unless an intent has fixed them.

use quorate_entity::{Commit, Committed, Holder, Mutation, OutboxPage, Outcome, Read, ReadSet, group_of};
use quorate_protocol::GroupId;

use crate::build::{key, scope, send, upsert};
use crate::replica::{Replica, SECOND, START, id, txn_at};

const FLOOR: u64 = START + SECOND;

#[test]
fn commits_get_versions_above_the_floor_and_their_stamps() {
    let mut replica = Replica { floor: FLOOR, ..Replica::default() };
    let write = |number, stamp| txn_at(number, stamp, ReadSet::default(), vec![upsert("U/1", &[])]);
    let outcomes = replica.apply(&[write(1, START), write(2, FLOOR), write(3, FLOOR + 50)]);
    let versions = Vec::from_iter(outcomes.iter().filter_map(Outcome::version));
    assert_eq!(versions, [FLOOR + 1, FLOOR + 2, FLOOR + 50]);

    replica.floor += SECOND;
    assert_eq!(replica.apply(&[write(1, START)])[0], outcomes[0], "a copy keeps its first outcome");
}

#[test]
fn a_lock_is_lifted_and_its_decision_and_resolution_are_not() {
    for is_primary in [true, false] {
        let mut replica = Replica { floor: FLOOR, ..Replica::default() };
        let mutation = Mutation::new(scope(), upsert("U/1", &[]), || 0).unwrap();
        let holder = Holder { txn: id(1), begun: START, primary: mutation.group, tenant: Default::default() };
        let lock = Commit::lock(holder, is_primary.then(Vec::new), START, ReadSet::default(), vec![mutation]);
        let Outcome::Locked(locked) = replica.apply(&[lock.into_txn()]).remove(0) else { panic!() };
        assert_eq!(locked.version, FLOOR + 1);

        replica.floor += SECOND;
        let results = Committed::join(FLOOR + 5, locked.fingerprint, [(&[0][..], &locked)]).unwrap();
        let end = if is_primary {
            Commit::decide(holder, results)
        } else {
            Commit::resolve(holder, Some(FLOOR + 5))
        };
        replica.apply(&[end.into_txn()]);
        assert_eq!(quorate_entity::version_of(&replica).unwrap(), Some(FLOOR + 5));
    }
}

#[test]
fn a_delivery_and_its_removal_are_lifted() {
    let (mut sender, mut receiver) = (Replica::default(), Replica { floor: FLOOR, ..Replica::default() });
    sender.write([send(key("U/1"), upsert("U/2", &[]))]);
    let group = group_of(&key("U/1")).unwrap();
    let page = OutboxPage::pack(
        group,
        &sender.read(&Read::outbox(group, GroupId::default())),
        START,
        quorate_entity::Format::NEWEST,
        &Default::default(),
    )
    .unwrap();
    let parcel = &page.parcels[0];
    assert_eq!(receiver.apply(std::slice::from_ref(&parcel.txn))[0].version(), Some(FLOOR + 1));

    sender.floor = FLOOR + SECOND;
    let removal = Commit::remove(vec![(parcel.receiver, parcel.positions[0])], FLOOR + 2);
    assert_eq!(sender.apply(&[removal.into_txn()])[0].version(), Some(sender.floor + 1));
}
