//! One group's part of a transaction over several. The simulator tests the whole.

use quorate_entity::{
    Basis, Bustle, Check, Commit, Committed, Dealing, Finish, Format, Heed, Holder, Intent, Mutation,
    Outcome, Read, ReadSet, dealing, pb, shared_of, version_of,
};

use crate::build::{delete, increment, insert, int, key, query, scope, upsert};
use crate::replica::{Replica, START, id, listing, lookup, txn_at};

const INDEX: &str = "indexes:\n- kind: M\n  ancestor: yes\n  properties:\n  - name: a\n";

#[test]
fn a_lock_and_its_decision_do_what_one_commit_at_that_version_does() {
    let (mut rng, mut plain, mut locked) =
        (fastrand::Rng::with_seed(0), Replica::with(INDEX), Replica::with(INDEX));
    let visible = |it: &Replica| {
        Vec::from_iter(it.rows.0.clone().into_iter().filter(|(key, _)| b"cdeil".contains(&key[0])))
    };
    for number in 1..500 {
        let mutation = |_| {
            let path = &format!("U/1/M/{}", rng.u8(1..6));
            let all = [
                upsert(path, &[("a", int(rng.i64(0..3)))]),
                insert(path, &[]),
                delete(path),
                increment(path, "a"),
            ];
            let base = (rng.u8(..4) == 0).then_some(pb::mutation::ConflictDetectionStrategy::BaseVersion(0));
            pb::Mutation { conflict_detection_strategy: base, ..rng.choice(all).unwrap() }
        };
        let (given, version) = (Vec::from_iter((0..=number % 3).map(mutation)), START + 100 * number);
        let expected = plain.apply(&[txn_at(number, version, ReadSet::default(), given.clone())]).remove(0);

        let mutations = Vec::from_iter(given.into_iter().map(|it| Mutation::new(scope(), it, || 0).unwrap()));
        let (primary, places) = (mutations[0].group, Vec::from_iter(0..mutations.len()));
        let holder = Holder { txn: id(number), begun: version, primary, tenant: Default::default() };
        let lock = Commit::lock(holder, Some(Vec::new()), version - 50, ReadSet::default(), mutations);
        let mut outcome = locked.apply(&[lock.into_checked_txn(primary).unwrap()]).remove(0);
        if let Outcome::Locked(results) = &outcome {
            assert_eq!(Intent::of(&locked).unwrap().unwrap().holder, holder);
            let results = Committed::join(version, results.fingerprint, [(&places[..], results)]).unwrap();
            outcome = locked.apply(&[Commit::decide(holder, results).into_txn()]).remove(0);
        }
        assert_eq!((outcome, visible(&locked)), (expected, visible(&plain)));
    }
}

#[test]
fn a_check_notices_an_entity_that_has_come_and_gone_and_no_other_change() {
    let mut replica = Replica::default();
    replica.write([upsert("U/1", &[])]);
    let checks = [lookup(&["U/1/M/1"]), listing(&query("U/1", "M", Vec::new(), &[]))].map(|read| {
        let check = Check { reads: read.footprint(), basis: Basis::Slot(replica.applied), heed: Heed::Wait };
        Read::check(read.tenant(), quorate_entity::group_of(&key("U/1")).unwrap(), check)
    });
    let changed = |replica: &Replica| checks.each_ref().map(|check| replica.read(check).is_other_state);
    replica.write([upsert("U/1", &[])]);
    assert_eq!(changed(&replica), [false, false]);
    replica.write([upsert("U/1/M/2", &[])]);
    assert_eq!(changed(&replica), [false, true]);
    replica.write([upsert("U/1/M/1", &[])]);
    replica.write([delete("U/1/M/1")]);
    assert_eq!(changed(&replica), [true, true]);
}

fn holder(number: u64) -> Holder {
    let primary = quorate_entity::group_of(&key("U/1")).unwrap();
    Holder { txn: id(number), begun: START, primary, tenant: Default::default() }
}

fn locks_at(replica: &mut Replica, number: u64, now: u64) -> bool {
    let mutations = vec![Mutation::new(scope(), upsert("U/1", &[]), || 0).unwrap()];
    let lock = Commit::lock(holder(number), Some(Vec::new()), now, ReadSet::default(), mutations);
    matches!(replica.apply(&[lock.into_checked_txn(holder(number).primary).unwrap()])[0], Outcome::Locked(_))
}

fn write(number: u64) -> quorate_protocol::Txn {
    txn_at(number, START + number, ReadSet::default(), vec![upsert("U/1/M/1", &[])])
}

/// A group whose intent has kept out the writes 10 to 12, and is gone.
fn freed() -> Replica {
    let mut freed = Replica::default();
    assert!(locks_at(&mut freed, 1, START));
    assert_eq!(freed.apply(&[11, 10, 12].map(write)), [1; 3].map(|it| Outcome::Blocked(holder(it))));
    freed.apply(&[Commit::cancel(id(1), START).into_txn()]);
    freed
}

/// Bug 2531.
#[test]
fn a_lock_gives_no_way_to_a_write_that_is_long_gone() {
    assert_eq!([9, 11].map(|seconds| locks_at(&mut freed(), 2, START + seconds * 1_000_000)), [false, true]);
}

/// Bug 2280.
#[test]
fn locks_give_way_to_the_oldest_write_that_was_kept_out_but_not_for_ever() {
    let (mut freed, locks) = (freed(), |replica: &mut Replica, number| locks_at(replica, number, START));
    let given_up = Commit::cancel(id(10), START).into_txn();
    for (next, refusals) in [(write(11), 4), (write(10), 0), (given_up, 0), (write(20_000_000), 0)] {
        let mut replica = freed.clone();
        assert!(!matches!(replica.apply(&[next])[0], Outcome::Blocked(_)));
        assert_eq!((0..9).position(|_| locks(&mut replica, 2)), Some(refusals));
    }
    assert_eq!((100..200).position(|number| locks(&mut freed, number)), Some(32));
}

/// Bug 4600. The steps that end a transaction may have any format.
#[test]
fn a_head_notes_its_last_shared_commit_once_it_has_had_a_transaction_of_format_6() {
    let mutations = || vec![Mutation::new(scope(), increment("U/1", "a"), || 0).unwrap()];
    let write = |replica: &mut Replica, number, format| {
        let commit = Commit::new(id(number), START, START + number, ReadSet::default(), mutations());
        replica.apply(&[commit.in_format(format).into_txn()]).remove(0)
    };
    let shared = |replica: &Replica| shared_of(replica).unwrap();
    let (mut new, mut old) = (Replica::default(), Replica::default());
    write(&mut new, 1, Format::Six);
    let first = write(&mut old, 1, Format::Five);
    assert_eq!([&new, &old].map(shared), [0, START + 1]);
    assert_eq!(write(&mut old, 1, Format::Six), first, "a copy in the other format gets the same outcome");
    write(&mut old, 2, Format::Five);
    assert_eq!((shared(&old), &old.entity("U/1").unwrap().properties["a"]), (START + 1, &int(2)));

    let other = quorate_protocol::GroupId([9; 16]);
    for (number, others, commits, expected) in [
        (10, Some(vec![]), true, 0),
        (20, Some(vec![other]), false, 0),
        (30, Some(vec![other]), true, START + 35),
        (40, None, false, START + 35),
        (50, None, true, START + 55),
    ] {
        let lock =
            Commit::lock(holder(number), others.clone(), START + number, ReadSet::default(), mutations());
        let Outcome::Locked(results) = new.apply(&[lock.into_txn()]).remove(0) else {
            panic!("it is not locked")
        };
        let version = START + number + 5;
        let end = match (others, commits) {
            (None, _) => Commit::resolve(holder(number), commits.then_some(version)),
            (_, true) => Commit::decide(holder(number), Committed::new(version, results.fingerprint)),
            (_, false) => Commit::cancel(id(number), START),
        };
        new.apply(&[end.into_txn()]);
        write(&mut new, number + 8, Format::Six);
        assert_eq!(shared(&new), expected, "{number}");
    }
}

/// The Finish of a transaction that increments `U/1`, and has locked one other group without writing it.
fn finish(number: u64, version: u64) -> Commit {
    let mutations = vec![Mutation::new(scope(), increment("U/1", "a"), || 0).unwrap()];
    let fingerprint = quorate_entity::Fingerprint::of(&mutations);
    let others = vec![(quorate_protocol::GroupId([9; 16]), Vec::new(), Committed::new(version, fingerprint))];
    let finish = Finish { holder: holder(number), version, fingerprint, places: vec![0], others };
    Commit::finish(finish, START, ReadSet::default(), mutations)
}

/// Bugs 4600 and 6051.
#[test]
fn finishes_commute_in_one_slot_and_each_is_a_shared_commit() {
    let mut replica = Replica::default();
    let steps =
        [(1, 50), (2, 20), (1, 50)].map(|(number, version)| finish(number, START + version).into_txn());
    let versions = Vec::from_iter(replica.apply(&steps).iter().map(|it| it.version().unwrap() - START));
    assert_eq!(versions, [50, 51, 50]);
    assert_eq!((shared_of(&replica).unwrap(), Intent::of(&replica).unwrap().is_none()), (START + 51, true));
    assert_eq!(replica.entity("U/1").unwrap().properties["a"], int(2));
}

#[test]
fn format_5_has_no_finish() {
    let mut replica = Replica::default();
    let outcome = replica.apply(&[finish(1, START).in_format(Format::Five).into_txn()]).remove(0);
    assert!(matches!(outcome, Outcome::Invalid(_)) && replica.entity("U/1").is_none());
}

#[test]
fn a_group_is_busy_while_it_has_recent_commits_or_open_records() {
    let bustle = |replica: &Replica, now| {
        replica.read(&Read::bustle(Default::default(), holder(0).primary, START + now)).bustle()
    };
    let mut replica = Replica::default();
    assert_eq!(bustle(&replica, 0), Bustle(0));
    replica.apply(&[1, 2, 3, 4].map(|number| finish(number, START).into_txn()));
    assert_eq!([0, 2_000_000].map(|now| bustle(&replica, now)), [Bustle(7), Bustle(4)]);
}

/// Locks a group for a transaction that has only read it, and commits that at this version.
fn lock_without_mutations(replica: &mut Replica, version: u64) {
    let lock = Commit::lock(holder(5), None, START, ReadSet::default(), Vec::new());
    let lock = lock.in_format(Format::Six).into_txn();
    assert!(matches!(dealing(&lock), Some(Dealing::Reads(txn)) if txn == id(5)));
    assert!(matches!(replica.apply(&[lock])[0], Outcome::Locked(_)));
    replica.apply(&[Commit::resolve(holder(5), Some(version)).into_txn()]);
}

/// Bug 5955.
#[test]
fn a_group_that_was_only_read_keeps_its_version_and_is_no_partner() {
    for is_written in [false, true] {
        let mut replica = Replica::default();
        is_written.then(|| replica.write([upsert("U/1", &[])]));
        let shown = |replica: &Replica| (version_of(replica).unwrap(), shared_of(replica).unwrap());
        let before = shown(&replica);
        lock_without_mutations(&mut replica, START + 9_000_000);
        assert_eq!(shown(&replica), before);
        assert_eq!(replica.write([upsert("U/1", &[])]).version, START + 9_000_001);
    }
    let step = finish(1, START).into_txn();
    assert!(matches!(dealing(&step), Some(Dealing::Finishes(partners)) if partners.is_empty()));
}

#[test]
#[should_panic(expected = "known issue 5955:")]
fn known_issue_5955_a_group_that_was_only_read_is_not_stored() {
    let mut replica = Replica::default();
    lock_without_mutations(&mut replica, START);
    assert!(replica.rows.0.is_empty(), "known issue 5955: it has a head");
}
