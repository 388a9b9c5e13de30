//! What a transaction may cost, and that every replica counts it alike.

use quorate_entity::pb::property_transform::TransformType;
use quorate_entity::{Commit, Invalid, Outcome, ReadSet, pb};
use quorate_protocol::{Effort, Entry, Slot, Txn};

use crate::build::*;
use crate::cost::{BY_FOLDER, mailbox, message, newest};
use crate::replica::{Replica, SECOND, START, id, listing, txn, txn_at};

fn large(number: i64) -> pb::Mutation {
    upsert(&format!("User/ada/Message/{number}"), &[("time", int(number)), ("body", filler(1_040_000))])
}

fn refusal(outcome: Outcome) -> String {
    let Outcome::Invalid(Invalid::Argument(why)) = outcome else { panic!("{outcome:?}") };
    why
}

/// The query of the outside audit's second fault, which once took half a minute for each entity.
fn expensive_query() -> pb::Query {
    let not_in = |first: i64| filter("tags", Op::NotIn, array((first..first + 8).map(|n| int(-n))));
    let mut filters: Vec<_> = (1..97).step_by(8).map(not_in).collect();
    filters.push(filter("tags", Op::GreaterThanOrEqual, int(19_998)));
    filters.push(filter("zone", Op::In, array((0..30).map(int))));
    query("User/ada", "Doc", filters, &[])
}

/// An entity whose values lie on both sides of what that query asks for, so that it must be matched in full.
fn near_miss(number: i64) -> pb::Mutation {
    let properties = [("tags", array((1..19_999).map(int))), ("zone", array([-1, 100].map(int)))];
    upsert(&format!("User/ada/Doc/{number}"), &properties)
}

#[test]
fn queries_that_are_too_expensive_to_check_abort_their_transaction() {
    let mut replica = mailbox("", 0);
    let mut observed = ReadSet::default();
    (0..50).for_each(|_| observed.merge(replica.observe(listing(&expensive_query()))).unwrap());
    replica.write((1..=30).map(near_miss));
    let Outcome::Aborted { why } = replica.commit(observed, vec![message(1)]) else {
        panic!("it was checked")
    };
    assert!(why.contains("limit on the work"), "{why}");
}

/// The matcher's costs decide outcomes. If this fails, the log's format has changed.
#[test]
fn the_limit_on_checking_queries_is_met_at_the_same_entity_in_every_release() {
    let commits_after = |entities: i64| {
        let mut replica = mailbox("", 0);
        let mut observed = ReadSet::default();
        (0..10).for_each(|_| observed.merge(replica.observe(listing(&expensive_query()))).unwrap());
        replica.write((1..=entities).map(near_miss));
        matches!(replica.commit(observed, Vec::new()), Outcome::Committed(_))
    };
    assert!(commits_after(19) && !commits_after(20));
}

#[test]
fn a_small_commit_cannot_make_a_replica_read_gigabytes() {
    let mut replica = mailbox("", 0);
    replica.write([large(1)]);
    let miss = |_| pb::Mutation {
        conflict_detection_strategy: Some(pb::mutation::ConflictDetectionStrategy::BaseVersion(1)),
        ..delete("User/ada/Message/1")
    };
    assert!(matches!(
        replica.commit(ReadSet::default(), (0..500).map(miss).collect()),
        Outcome::Committed(_)
    ));
    assert!(refusal(replica.commit(ReadSet::default(), (0..600).map(miss).collect())).contains("512 MiB"));
}

#[test]
fn an_entry_that_has_done_enough_postpones_the_rest_and_they_apply_once_later() {
    let mut replica = mailbox("", 0);
    replica.write((1..=10).map(large));
    let edit = |n: u64| {
        txn(100 + n, ReadSet::default(), vec![increment(&format!("User/ada/Message/{}", n % 10 + 1), "n")])
    };
    let all: Vec<_> = (0..40).map(edit).collect();
    let decided = replica.try_apply(&all).iter().flatten().count();
    assert!((2..12).contains(&decided), "{decided}");
    while replica.try_apply(&all).contains(&None) {}
    assert_eq!(replica.entity("User/ada/Message/1").unwrap().properties["n"], int(4));
}

#[test]
fn a_quick_apply_stops_before_an_expensive_entry_and_a_long_one_after_it() {
    let mut replica = mailbox("", 0);
    replica.write([large(1)]);
    let writes = [message(2), increment("User/ada/Message/1", "n"), message(3)];
    let entry =
        |(write, n)| Entry { txns: [txn(n, ReadSet::default(), vec![write])].into(), ..Entry::default() };
    let entries: Vec<_> = writes.into_iter().zip(100..).map(entry).collect();
    let count = |entries, effort| {
        quorate_entity::apply(&replica, &replica.catalog, Slot(9), entries, effort, &mut Default::default())
            .unwrap()
            .outcomes
            .len()
    };
    assert_eq!(count(&entries, Effort::Quick), 1);
    assert_eq!(count(&entries[1..], Effort::Quick), 0);
    assert_eq!(count(&entries[1..], Effort::Long), 1);
}

/// The outside audit's third fault: padding let one entity have over a million index rows.
#[test]
fn padding_buys_an_entity_no_index_rows() {
    let mut replica = mailbox(BY_FOLDER, 0);
    let values = || array((0..1100).map(int));
    let properties = [("folder", values()), ("time", values()), ("body", filler(1_000_000))];
    replica.write([upsert("User/ada/Message/1", &properties)]);
    assert!(replica.cost.take().writes < 10);
}

#[test]
fn an_index_that_a_commit_would_overwhelm_is_built_again_and_changes_no_outcome() {
    let mut replicas = [mailbox(BY_FOLDER, 30), mailbox("", 30)];
    let many = |n: i64| {
        let properties =
            [("folder", array((0..30).map(int))), ("time", array((0..30).map(int))), ("body", filler(2000))];
        upsert(&format!("User/ada/Message/{}", 100 + n), &properties)
    };
    for replica in &mut replicas {
        (0..10).for_each(|commit| drop(replica.write((0..50).map(|n| many(50 * commit + n)))));
    }
    assert_eq!(replicas[0].index_rows(), 30 + 500 * 900, "small commits keep the index up");
    for replica in &mut replicas {
        replica.cost.take();
        replica.write((0..500).map(|n| delete(&format!("User/ada/Message/{}", 100 + n))));
        assert!(replica.cost.take().writes < 250_000);
        while replica.upkeep(None) {}
    }
    assert_eq!(replicas[0].index_rows(), 30);
    assert_eq!(replicas[0].keys(&newest()), replicas[1].keys(&newest()));
    assert!(
        replicas[0].effects == replicas[1].effects && replicas[0].replicated() == replicas[1].replicated()
    );
}

#[test]
fn the_hash_of_a_slot_shows_different_rows_with_the_same_outcome() {
    let [one, other] = [1, 2].map(|unread| {
        let mut replica = Replica::default();
        replica.write([upsert("User/ada", &[("unread", int(unread))])]);
        let masked =
            pb::Mutation { property_mask: mask(&["name"]), ..upsert("User/ada", &[("name", text("Ada"))]) };
        (replica.write([masked]), replica.effects[1])
    });
    assert!(one.0 == other.0 && one.1 != other.1);
}

/// Whether a quick apply would take this transaction as the group's next entry.
fn is_quick(replica: &Replica, txn: Txn) -> bool {
    let (entries, slot) = ([Entry { txns: [txn].into(), ..Entry::default() }], replica.applied.next());
    let window = &mut Default::default();
    let applied = quorate_entity::apply(replica, &replica.catalog, slot, &entries, Effort::Quick, window);
    !applied.unwrap().outcomes.is_empty()
}

#[test]
fn deleted_entities_are_not_free_to_try_queries_on() {
    let mut replica = mailbox("", 0);
    let path = |n| format!("User/ada/Doc/{n}");
    replica.write((1..=1000).map(|n| upsert(&path(n), &[])));
    let mut observed = ReadSet::default();
    for n in 0..3000 {
        let asked = query("User/ada", "Doc", vec![filter(&format!("p{n}"), Op::Equal, int(1))], &[]);
        observed.merge(replica.observe(listing(&asked))).unwrap();
    }
    replica.write((1..=1000).map(|n| delete(&path(n))));
    replica.cost.take();
    assert!(matches!(replica.commit(observed, Vec::new()), Outcome::Aborted { .. }));
    assert!(replica.cost.take().gets < 600_000);
}

#[test]
fn a_small_commit_that_edits_many_nested_values_is_not_quick() {
    let nested = (0..18).fold(null(), |inner, _| embedded(&[("a", inner)]));
    for (content, expected) in [(filler(10_000), true), (array(vec![nested; 50]), false)] {
        let (mut replica, write) = (Replica::default(), upsert("User/ada", &[("content", content)]));
        let masked = pb::Mutation { property_mask: mask(&["content"]), ..write.clone() };
        assert_eq!(is_quick(&replica, txn(8, ReadSet::default(), vec![masked])), expected);
        replica.write([write]);
        assert_eq!(
            is_quick(&replica, txn(9, ReadSet::default(), vec![increment("User/ada", "n")])),
            expected
        );
    }
}

/// Bug 890. Each query ran while the group was empty, so nobody has been charged for anything.
#[test]
fn a_small_commit_whose_query_is_tried_on_many_values_is_not_quick() {
    for (entities, values, expected) in [(20, 2, true), (1, 3000, false), (100, 50, false)] {
        let mut replica = mailbox("", 0);
        let asked = query("User/ada", "Doc", vec![filter("tags", Op::Equal, int(1))], &[]);
        let observed = replica.observe(listing(&asked));
        let tags = || [("tags", array((0..values).map(|n| int(2 * n))))];
        replica.write((1..=entities).map(|n| upsert(&format!("User/ada/Doc/{n}"), &tags())));
        assert_eq!(is_quick(&replica, txn(9, observed.clone(), vec![message(1)])), expected, "{values}");
        assert!(matches!(replica.commit(observed, vec![message(1)]), Outcome::Committed(_)));
    }
}

#[test]
fn a_full_entry_of_bookings_whose_queries_are_300_changes_old_is_quick() {
    let mut replica = mailbox("", 0);
    let booking = |n: i64| upsert(&format!("User/ada/Event/{n}"), &[("start", int(n))]);
    let book = |n: i64| {
        let asked = query("User/ada", "Event", vec![filter("start", Op::Equal, int(n))], &[]);
        txn(n as u64, replica.observe(listing(&asked)), vec![booking(n)])
    };
    let entries = [Entry { txns: (1000..1100).map(book).collect(), ..Entry::default() }];
    replica.write((1..=300).map(booking));
    let (slot, window) = (replica.applied.next(), &mut Default::default());
    let applied = quorate_entity::apply(&replica, &replica.catalog, slot, &entries, Effort::Quick, window);
    assert_eq!(applied.unwrap().outcomes.len(), 100);
}

#[test]
fn cancellations_that_recall_large_outcomes_are_not_quick_and_an_entry_holds_few() {
    let now = increment("User/ada", "n").property_transforms.remove(0);
    let now = pb::PropertyTransform { transform_type: Some(TransformType::SetToServerValue(1)), ..now };
    let stamps = pb::Mutation { property_transforms: vec![now; 500], ..upsert("User/ada", &[]) };
    let (mut replica, mut cancellations) = (Replica::default(), Vec::new());
    for n in 0..12 {
        replica.apply(&[txn_at(n, START, ReadSet::default(), vec![stamps.clone(); 200])]);
        cancellations.push(Commit::cancel(id(n), START).into_txn());
    }
    assert!(!is_quick(&replica, cancellations[0].clone()));
    let outcomes = replica.try_apply(&cancellations);
    assert!(matches!(outcomes[0], Some(Outcome::Committed(_))) && outcomes[11].is_none());
    assert!(matches!(replica.apply(&cancellations[11..])[0], Outcome::Committed(_)));

    replica.cost.take();
    replica.apply(&[txn_at(99, START + 3600 * SECOND, ReadSet::default(), Vec::new())]);
    assert!(replica.cost.take().scanned <= 2, "one transaction read them all to forget them");
}

#[test]
fn an_outcome_is_shortened_to_its_first_results_and_never_for_its_own_commit() {
    let mut replica = Replica::default();
    let largest = TransformType::Maximum(pb::Value { exclude_from_indexes: true, ..int(-1) });
    let one = transform("User/ada", "n", largest);
    let write = pb::Mutation { property_transforms: vec![one.property_transforms[0].clone(); 500], ..one };
    let size = quorate_entity::Mutation::new(scope(), write.clone(), || 1).unwrap().size();
    let txns = [txn(1, ReadSet::default(), vec![write; 10])];
    let entries = [Entry { txns: txns.to_vec().into(), ..Entry::default() }];
    let applied = quorate_entity::apply(
        &replica.rows,
        &replica.catalog,
        Slot(1),
        &entries,
        Effort::Long,
        &mut Default::default(),
    );
    let encoded = &applied.unwrap().outcomes.remove(0).filter(|it| it.len() > 50_000).unwrap();
    let Outcome::Committed(whole) = replica.apply(&txns).remove(0) else { panic!("it has not committed") };
    let whole = whole.results();
    // A repeat gets the same bytes from the table of outcomes.
    let repeat = quorate_entity::apply(
        &replica.rows,
        &replica.catalog,
        Slot(2),
        &entries,
        Effort::Long,
        &mut Default::default(),
    );
    assert!(repeat.unwrap().outcomes == [Some(encoded.clone())]);
    assert_eq!(Outcome::shorten(encoded, 10 * size), None);
    let shorter = Outcome::decode(&Outcome::shorten(encoded, encoded.len() / 4).unwrap());
    let Ok(Outcome::Committed(shorter)) = shorter else { panic!("{shorter:?}") };
    assert_eq!(shorter.results(), whole[..2]);
}

#[test]
fn nested_values_count_towards_what_a_commit_may_rewrite() {
    let (mut replica, nested) =
        (Replica::default(), (0..18).fold(null(), |inner, _| embedded(&[("a", inner)])));
    replica.write([upsert("User/ada", &[("content", array(vec![nested; 1000]))])]);
    let one = transform("User/ada", "content", TransformType::RemoveAllFromArray(Default::default()));
    let many =
        pb::Mutation { property_transforms: vec![one.property_transforms[0].clone(); 100], ..one.clone() };
    assert!(refusal(replica.commit(ReadSet::default(), vec![many])).contains("16000000 values"));
    replica.write([one]);
}
