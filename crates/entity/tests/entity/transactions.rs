//! Only a real overlap aborts, and every real overlap does.

use quorate_entity::{Outcome, ReadSet, pb};

use crate::build::*;
use crate::cost::{mailbox, message, newest};
use crate::replica::{Replica, START, id, listing, lookup, txn};

fn aborts(mut replica: Replica, observed: ReadSet, meanwhile: pb::Mutation) -> bool {
    replica.write([meanwhile]);
    matches!(replica.commit(observed, vec![upsert("User/ada/Note/1", &[])]), Outcome::Aborted { .. })
}

#[test]
fn a_key_that_was_read_conflicts_with_its_change_deletion_or_creation() {
    let replica = mailbox("", 3);
    let observed = replica.observe(lookup(&["User/ada/Message/1", "User/ada/Message/9"]));
    for (write, expected) in
        [(message(1), true), (delete("User/ada/Message/1"), true), (message(9), true), (message(2), false)]
    {
        assert_eq!(aborts(replica.clone(), observed.clone(), write), expected);
    }
}

#[test]
fn a_limited_query_conflicts_only_as_far_as_it_read() {
    let replica = mailbox("", 100);
    let observed = replica.observe(listing(&newest()));
    for (number, expected) in [(101, true), (71, true), (70, false), (102, false)] {
        assert_eq!(aborts(replica.clone(), observed.clone(), message(number)), expected, "{number}");
    }
}

#[test]
fn of_two_bookings_of_one_hour_in_one_slot_the_second_aborts() {
    let mut replica = mailbox("", 0);
    let book = |number: u64, minute: i64| {
        let hour = minute / 60 * 60;
        let range = vec![
            filter("start", Op::GreaterThanOrEqual, int(hour)),
            filter("start", Op::LessThan, int(hour + 60)),
        ];
        let clashes = replica.observe(listing(&query("User/ada", "Event", range, &[])));
        txn(number, clashes, vec![insert(&format!("User/ada/Event/{number}"), &[("start", int(minute))])])
    };
    let outcomes = replica.apply(&[book(10, 600), book(11, 660), book(12, 659)]);
    let [Outcome::Committed(first), Outcome::Committed(second), Outcome::Aborted { .. }] = &outcomes[..]
    else {
        panic!("{outcomes:?}")
    };
    assert!(first.version < second.version);
    assert_eq!(replica.entity("User/ada/Event/12"), None);
}

#[test]
fn write_skew_does_not_get_through() {
    let mut replica = mailbox("", 2);
    let both = replica.observe(lookup(&["User/ada/Message/1", "User/ada/Message/2"]));
    let outcomes = replica.apply(&[txn(10, both.clone(), vec![message(1)]), txn(11, both, vec![message(2)])]);
    let why = "another transaction changed User/ada/Message/1 after this one read it".into();
    assert_eq!(outcomes[1], Outcome::Aborted { why });
}

#[test]
fn a_distinct_result_that_is_replaced_by_an_older_one_is_a_conflict() {
    let replica = mailbox("", 10);
    let folders =
        pb::Query { distinct_on: vec![property("folder")], ..query("User/ada", "Message", vec![], &[]) };
    assert!(aborts(replica.clone(), replica.observe(listing(&folders)), delete("User/ada/Message/1")));
}

#[test]
fn an_aggregation_conflicts_with_a_phantom() {
    let replica = mailbox("", 10);
    let read = quorate_entity::Read::aggregation(scope(), None, aggregation(newest(), "time")).unwrap().1;
    assert!(aborts(replica.clone(), replica.observe(read), message(11)));
}

#[test]
fn reads_that_saw_two_states_of_one_key_cannot_commit() {
    let mut replica = mailbox("", 1);
    let mut observed = replica.observe(lookup(&["User/ada/Message/2"]));
    replica.write([message(2)]);
    observed.merge(replica.observe(lookup(&["User/ada/Message/2"]))).unwrap();
    assert!(aborts(replica.clone(), observed.clone(), message(1)));
    assert!(aborts(replica, observed, delete("User/ada/Message/2")));
}

#[test]
fn footprints_overlap_wherever_a_write_can_change_a_read() {
    let writes = txn(1, ReadSet::default(), vec![message(1)]).writes;
    let of_kind = |kind| listing(&query("User/ada", kind, vec![], &[]));
    assert!(
        [lookup(&["User/ada/Message/1"]), of_kind("Message"), of_kind("")]
            .iter()
            .all(|read| read.footprint().overlaps(&writes))
    );
    assert!(
        [lookup(&["User/ada/Message/2"]), of_kind("Event")]
            .iter()
            .all(|read| !read.footprint().overlaps(&writes))
    );
}

#[test]
fn a_query_that_is_a_thousand_changes_old_conflicts_only_with_a_real_overlap() {
    let mut replica = mailbox("", 100);
    let observed = replica.observe(listing(&newest()));
    for number in 0..1024 {
        replica.write([message(102 + 3 * number), upsert(&format!("User/ada/Event/{}", number + 1), &[])]);
    }
    assert!(!aborts(replica.clone(), observed.clone(), message(70)));
    assert!(aborts(replica.clone(), observed.clone(), message(101)), "a phantom");
    assert!(aborts(replica, observed, delete("User/ada/Message/71")), "a result that has left");
}

#[test]
fn a_query_that_is_older_than_the_record_of_changes_aborts_but_a_key_is_still_checked() {
    let mut replica = mailbox("", 3);
    let [query, key] =
        [listing(&newest()), lookup(&["User/ada/Message/1"])].map(|read| replica.observe(read));
    replica.write((1..5000).map(|number| upsert(&format!("User/ada/Event/{number}"), &[])));
    assert!(aborts(replica.clone(), query, message(3)));
    assert!(!aborts(replica, key, message(3)));
}

/// The outside audit's first fault needed a plan to be wrong. Now not even a wrong index can change a verdict.
#[test]
fn a_verdict_does_not_depend_on_index_rows() {
    let sound = mailbox(crate::cost::BY_FOLDER, 100);
    let observed = sound.observe(listing(&newest()));
    let mut broken = sound.clone();
    broken.rows.0.retain(|key, value| quorate_entity::replicated_part(key, value).is_some());
    for (number, expected) in [(101, true), (71, true), (70, false)] {
        for replica in [&sound, &broken] {
            assert_eq!(aborts(replica.clone(), observed.clone(), message(number)), expected, "{number}");
        }
    }
}

/// Queries of every age meet random writes. One replica keeps its window, and the other never has one.
#[test]
fn a_verdict_is_right_and_does_not_depend_on_what_a_replica_has_cached() {
    let mut rng = fastrand::Rng::with_seed(0);
    let (mut warm, mut cold, mut open) = (Replica::default(), Replica::default(), Vec::new());
    let mut outcomes = [0; 2];
    for number in 0..3000 {
        let hour = rng.i64(0..2000);
        let range = vec![
            filter("start", Op::GreaterThanOrEqual, int(hour)),
            filter("start", Op::LessThan, int(hour + 4)),
        ];
        let asked = query("User/ada", "Event", range, &[]);
        open.push((warm.observe(listing(&asked)), warm.results(&asked), asked));
        if open.len() < 100 {
            continue;
        }
        let (observed, before, asked) = open.swap_remove(rng.usize(..open.len()));
        let is_same = warm.results(&asked) == before;
        let path = format!("User/ada/Event/{}", rng.u32(1..400));
        let starts = array((0..rng.usize(..3)).map(|_| int(rng.i64(0..2000))));
        let write = if rng.u8(..5) == 0 { delete(&path) } else { upsert(&path, &[("start", starts)]) };
        let txns = [txn(number, observed, vec![write])];
        cold.window = Default::default();
        let outcome = warm.apply(&txns);
        assert_eq!(outcome, cold.apply(&txns));
        assert_eq!(matches!(outcome[0], Outcome::Committed(_)), is_same, "{outcome:?}");
        outcomes[usize::from(is_same)] += 1;
    }
    assert!(warm.effects == cold.effects && outcomes.iter().all(|&count| count > 300), "{outcomes:?}");
    assert!(warm.cost.get().gets < cold.cost.get().gets / 3, "the window saves loads");
}

#[test]
fn from_format_6_a_provisional_read_without_a_version_is_checked_by_its_value() {
    let commits = |format, shown, written| {
        let (mut ahead, mut replica) = (Replica::default(), Replica::default());
        ahead.write([upsert("U/1", &[("n", int(shown))])]);
        let rows = ahead.rows.0.iter().map(|(row, value)| (row.clone(), Some(value.clone()))).collect();
        ahead.rows.write(quorate_entity::without_versions(rows).unwrap());
        let read = lookup(&["U/1"]).provisional();
        assert_eq!(ahead.lookup(&read).found[0].version, 0);
        replica.write([upsert("U/1", &[("n", int(written))])]);
        let commit = quorate_entity::Commit::new(id(9), START, START, ahead.read(&read).observed, Vec::new());
        replica.apply(&[commit.in_format(format).into_txn()])[0].version().is_some()
    };
    use quorate_entity::Format::{Five, Six};
    assert_eq!([commits(Six, 1, 1), commits(Six, 1, 2), commits(Five, 1, 1)], [true, false, false]);
}

/// Bug 6890.
#[test]
fn a_version_that_was_shown_as_zero_skips_no_mutation() {
    use pb::mutation::ConflictDetectionStrategy::{BaseVersion, UpdateTime};
    let outcome = |path, condition| {
        let (mut ahead, mut replica) = (Replica::default(), Replica::default());
        let version = [&mut ahead, &mut replica].map(|it| it.write([upsert("U/1", &[])]).version)[1];
        let rows = ahead.rows.0.iter().map(|(row, value)| (row.clone(), Some(value.clone()))).collect();
        ahead.rows.write(quorate_entity::without_versions(rows).unwrap());
        let conflict_detection_strategy = Some(Option::unwrap_or(condition, BaseVersion(version as i64)));
        let guarded = pb::Mutation { conflict_detection_strategy, ..upsert(path, &[("n", int(1))]) };
        let observed = ahead.read(&lookup(&["U/1"]).provisional()).observed;
        let mutations = [guarded, upsert("U/1/Note/1", &[])];
        let mutations = mutations.map(|it| quorate_entity::Mutation::new(scope(), it, || 77).unwrap());
        let commit = quorate_entity::Commit::new(id(9), START, START, observed, mutations.into());
        replica.apply(&[commit.in_format(quorate_entity::Format::Six).into_txn()]).remove(0)
    };
    for shown in [BaseVersion(0), UpdateTime(Default::default())] {
        let refused = outcome("U/1", Some(shown));
        assert!(matches!(refused, Outcome::Aborted { .. }), "{refused:?}");
    }
    // Neither of these conditions comes from that read.
    for outcome in [outcome("U/1", None), outcome("U/1/Note/2", Some(BaseVersion(0)))] {
        assert!(matches!(outcome, Outcome::Committed(it) if !it.results()[0].conflict_detected));
    }
}
