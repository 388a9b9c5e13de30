//! A commit takes the next number from its group's root.

use quorate_entity::pb::mutation::ConflictDetectionStrategy::BaseVersion;
use quorate_entity::{Commit, Committed, Format, Holder, Mutation, Outcome, Read, ReadSet, pb};
use quorate_protocol::Txn;

use crate::build::{
    Op, array, delete, double, embedded, filler, filter, increment, insert, int, key, mask, query, scope,
    send, text, upsert,
};
use crate::replica::{Replica, START, id, listing, lookup};

fn next(counter: &str) -> pb::Value {
    embedded(&[("__next__", text(counter))])
}

fn delivery(message: u64) -> pb::Mutation {
    insert(&format!("U/ada/M/{message}"), &[("uid", next("uid"))])
}

fn checked(mutations: impl IntoIterator<Item = pb::Mutation>) -> Vec<Mutation> {
    Mutation::of_commit(scope(), mutations, true, |_| 77).unwrap()
}

fn txn(number: u64, observed: ReadSet, mutations: impl IntoIterator<Item = pb::Mutation>) -> Txn {
    let (mutations, now) = (checked(mutations), START + 1000 * number);
    let group = mutations[0].group;
    let commit = Commit::new(id(number), now, now, observed, mutations);
    commit.in_format(Format::NEWEST).into_checked_txn(group).unwrap()
}

fn commit(replica: &mut Replica, mutations: impl IntoIterator<Item = pb::Mutation>) -> Outcome {
    replica.apply(&[txn(replica.applied.0, ReadSet::default(), mutations)]).remove(0)
}

/// The results of each mutation's transforms and numbers.
fn told(outcome: Outcome) -> Vec<Vec<pb::Value>> {
    let Outcome::Committed(committed) = outcome else { panic!("{outcome:?}") };
    committed.results().into_iter().map(|it| it.transform_results).collect()
}

fn stored(replica: &Replica, path: &str, property: &str) -> Option<pb::Value> {
    replica.entity(path)?.properties.remove(property)
}

#[test]
fn numbers_follow_the_mutations_the_names_and_the_arrays() {
    let mut replica = Replica::default();
    let hidden = |value| pb::Value { exclude_from_indexes: true, ..value };
    let parts = |[a, b]: [pb::Value; 2]| array([embedded(&[("id", a)]), int(-1), hidden(b)]);
    let rich = upsert("U/ada/M/2", &[("z", next("uid")), ("parts", parts([next("uid"), next("of.parts")]))]);
    let rich = pb::Mutation { property_transforms: increment("U/1", "seen").property_transforms, ..rich };
    assert_eq!(
        told(commit(&mut replica, [delivery(1), rich, delivery(3)])),
        [vec![int(1)], vec![int(1), int(2), int(1), int(3)], vec![int(4)]]
    );
    assert_eq!(stored(&replica, "U/ada/M/2", "parts"), Some(parts([int(2), int(1)])));
    assert_eq!(stored(&replica, "U/ada/M/2", "z"), Some(int(3)));
    assert_eq!(stored(&replica, "U/ada", "uid"), Some(int(4)));
    assert_eq!(stored(&replica, "U/ada", "of"), Some(embedded(&[("parts", int(1))])));
}

#[test]
fn indexes_and_readers_of_the_root_follow_a_number() {
    let mut replica = Replica::with("indexes:\n- kind: M\n  ancestor: yes\n  properties:\n  - name: uid\n");
    told(commit(&mut replica, [upsert("U/ada", &[("uid", int(40)), ("name", text("Ada"))])]));
    let (root, created) = (lookup(&["U/ada"]), replica.lookup(&lookup(&["U/ada"])).found[0].create_time);
    let observed = replica.observe(root.clone());
    for message in [9, 7, 8] {
        told(commit(&mut replica, [delivery(message)]));
    }
    let newer = query("U/ada", "M", vec![filter("uid", Op::GreaterThan, int(41))], &["uid"]);
    assert!(replica.index_rows() >= 3);
    assert_eq!(replica.keys(&newer), ["U/ada/M/7", "U/ada/M/8"]);
    assert_eq!(stored(&replica, "U/ada", "name"), Some(text("Ada")));
    assert_eq!(replica.lookup(&root).found[0].create_time, created);
    let outcome = replica.apply(&[txn(99, observed, [upsert("U/ada", &[("uid", int(40))])])]).remove(0);
    assert!(matches!(outcome, Outcome::Aborted { .. }), "{outcome:?}");
    // A current read of the root waits only for the slots that name it.
    let writes = |mutation| txn(1, ReadSet::default(), [mutation]).writes;
    assert_eq!(
        [delivery(1), upsert("U/ada/M/1", &[])].map(|it| writes(it).overlaps(&root.footprint())),
        [true, false]
    );
}

#[test]
fn what_does_not_apply_takes_no_number() {
    let mut replica = Replica::default();
    let first = txn(50, ReadSet::default(), [delivery(1)]);
    let outcomes = replica.apply(&[first.clone(), first]);
    assert_eq!(outcomes[0], outcomes[1]);
    let refused = commit(&mut replica, [delivery(2), delivery(1)]);
    assert!(matches!(refused, Outcome::AlreadyExists { .. }), "{refused:?}");
    let skipped = pb::Mutation { conflict_detection_strategy: Some(BaseVersion(5)), ..delivery(3) };
    let inner = embedded(&[("a", next("uid")), ("b", next("uid"))]);
    let masked =
        upsert("U/ada/M/1", &[("uid", next("uid")), ("inner", inner), ("list", array([next("uid")]))]);
    let masked = pb::Mutation { property_mask: mask(&["inner.b", "list.x"]), ..masked };
    assert_eq!(told(commit(&mut replica, [skipped, masked])), [vec![], vec![int(2)]]);
    let expected = [("inner".into(), embedded(&[("b", int(2))])), ("uid".into(), int(1))];
    assert_eq!(replica.entity("U/ada/M/1").unwrap().properties, expected.into());
}

#[test]
fn the_root_keeps_a_counter_from_which_it_takes_a_number_itself() {
    let mut replica = Replica::default();
    told(commit(&mut replica, [delivery(1)]));
    for (expected, properties) in (2..).zip([
        vec![("last", next("uid"))],
        vec![("last", next("uid")), ("uid", int(0))],
        vec![("uid", next("uid"))],
    ]) {
        assert_eq!(told(commit(&mut replica, [upsert("U/ada", &properties)])), [[int(expected)]]);
        assert_eq!(stored(&replica, "U/ada", "uid"), Some(int(expected)));
        assert_eq!(stored(&replica, "U/ada", properties[0].0), Some(int(expected)));
    }
    assert_eq!(told(commit(&mut replica, [delete("U/ada"), delivery(2)])), [vec![], vec![int(1)]]);
}

/// Commits a transaction that has made this read.
fn commit_after(
    replica: &mut Replica,
    read: Read,
    mutations: impl IntoIterator<Item = pb::Mutation>,
) -> Outcome {
    replica.apply(&[txn(replica.applied.0, replica.observe(read), mutations)]).remove(0)
}

#[test]
fn a_root_that_is_written_back_keeps_the_numbers_of_its_transaction_in_any_order() {
    let reads =
        [lookup(&["U/ada"]), lookup(&["U/ada"]).provisional(), listing(&query("U/ada", "U", vec![], &[]))];
    for (read, place, has_mask) in
        reads.iter().flat_map(|read| (0..6).map(move |case| (read, case % 3, case >= 3)))
    {
        let mut replica = Replica::default();
        told(commit(&mut replica, [upsert("U/ada", &[])]));
        for round in 0..3 {
            let mut root = replica.entity("U/ada").unwrap().properties;
            root.insert("unread".into(), int(round));
            let root =
                upsert("U/ada", &Vec::from_iter(root.iter().map(|(name, it)| (&name[..], it.clone()))));
            let property_mask = mask(&["unread", "uid", "of"]).filter(|_| has_mask);
            let nested =
                upsert(&format!("U/ada/N/{}", round + 1), &[("n", next("of.inbox")), ("uid", next("uid"))]);
            let mut mutations = vec![delivery(round as u64 + 1), nested];
            mutations.insert(place, pb::Mutation { property_mask, ..root });
            let numbers = told(commit_after(&mut replica, read.clone(), mutations)).concat();
            assert_eq!(numbers, [2 * round + 1, round + 1, 2 * round + 2].map(int), "{place} {has_mask}");
            assert_eq!(stored(&replica, "U/ada", "unread"), Some(int(round)));
        }
    }
}

#[test]
fn a_missing_counter_is_written_back_as_zero_or_null() {
    for unset in [int(0), crate::build::null()] {
        let mut replica = Replica::default();
        told(commit_after(
            &mut replica,
            lookup(&["U/ada"]),
            [delivery(1), insert("U/ada", &[("uid", unset)])],
        ));
        assert_eq!(told(commit(&mut replica, [delivery(2)])), [[int(2)]]);
    }
}

#[test]
fn a_root_that_was_found_missing_can_be_inserted_after_a_number() {
    let mut replica = Replica::default();
    let mutations = [delivery(1), insert("U/ada", &[("name", text("Ada"))])];
    assert!(matches!(commit(&mut replica, mutations.clone()), Outcome::AlreadyExists { .. }));
    told(commit_after(&mut replica, lookup(&["U/ada"]), mutations));
    assert_eq!(["uid", "name"].map(|it| stored(&replica, "U/ada", it)), [int(1), text("Ada")].map(Some));
    let again = commit_after(&mut replica, lookup(&["U/ada"]), [delivery(2), insert("U/ada", &[])]);
    assert!(matches!(again, Outcome::AlreadyExists { .. }));
}

#[test]
fn a_write_that_does_not_carry_back_what_was_read_replaces_the_counter() {
    for (read, written) in [("U/ada", Some(100)), ("U/ada", Some(0)), ("U/ada", None), ("U/ada/M/9", Some(5))]
    {
        let mut replica = Replica::default();
        told(commit(&mut replica, [upsert("U/ada", &[("uid", int(5))])]));
        let root = upsert("U/ada", &Vec::from_iter(written.map(|it| ("uid", int(it)))));
        assert_eq!(told(commit_after(&mut replica, lookup(&[read]), [delivery(1), root])).concat(), [int(6)]);
        assert_eq!(stored(&replica, "U/ada", "uid"), written.map(int));
    }
}

#[test]
fn the_roots_own_number_destroys_nothing_that_its_mutation_writes() {
    for (counter, value) in [("of.inbox", text("x")), ("of", text("x")), ("of", embedded(&[("a", int(1))]))] {
        let outcome =
            commit(&mut Replica::default(), [upsert("U/ada", &[("n", next(counter)), ("of", value)])]);
        assert!(format!("{outcome:?}").contains("other than an integer"), "{outcome:?}");
    }
}

#[test]
fn a_counter_that_is_no_integer_or_cannot_grow_refuses_the_commit() {
    let cases = [
        ("uid", ("uid", text("7")), "other than an integer"),
        ("uid", ("uid", double(7.0)), "other than an integer"),
        ("uid", ("uid", int(i64::MAX)), "the largest"),
        ("name.uid", ("name", text("Ada")), "other than an integer"),
        (&"u".repeat(1000), ("photo", filler(1_048_000)), "bytes, and the most is"),
    ];
    for (counter, property, words) in cases {
        let mut replica = Replica::default();
        told(commit(&mut replica, [upsert("U/ada", &[property])]));
        let before = replica.entity("U/ada");
        let refusal = commit(&mut replica, [insert("U/ada/M/1", &[("uid", next(counter))])]);
        assert!(format!("{refusal:?}").contains(words), "{refusal:?}");
        assert!(replica.entity("U/ada") == before && replica.entity("U/ada/M/1").is_none());
    }
}

#[test]
fn a_number_can_be_asked_for_in_one_way_only() {
    let with = |value| upsert("U/ada/M/1", &[("uid", value)]);
    let keyed = pb::Entity { key: Some(key("U/ada")), properties: [("__next__".into(), text("uid"))].into() };
    let append = pb::property_transform::TransformType::AppendMissingElements(pb::ArrayValue {
        values: vec![next("uid")],
    });
    for (mutation, words) in [
        (with(embedded(&[("__next__", int(1))])), "a string that names"),
        (with(embedded(&[("__next__", text("uid")), ("by", int(2))])), "only the property"),
        (with(crate::build::value(pb::value::ValueType::EntityValue(keyed))), "no key"),
        (with(next("")), "name"),
        (with(next("__key__")), "reserved"),
        (with(array(vec![next("uid"); 501])), "too many numbers"),
        (upsert("U/ada/M/1", &[("__next__", text("uid"))]), "reserved"),
        (upsert("U/ada/M/1", &[("a", next("uid")), ("__b__", int(1))]), "reserved"),
        (crate::build::transform("U/ada/M/1", "all", append), "reserved"),
        (send(key("U/bob"), with(next("uid"))), "cannot take a number"),
    ] {
        let refusal = Mutation::of_commit(scope(), [mutation], true, |_| 77).unwrap_err();
        assert!(format!("{refusal:?}").contains(words), "{refusal:?}");
    }
    let all = told(commit(&mut Replica::default(), [with(array(vec![next("uid"); 500]))]));
    assert_eq!(all, [Vec::from_iter((1..=500).map(int))]);
}

#[test]
fn an_earlier_format_takes_no_number() {
    let mut replica = Replica::default();
    let refusal = replica.commit(ReadSet::default(), vec![delivery(1)]);
    assert!(format!("{refusal:?}").contains("garbled") && replica.entity("U/ada").is_none());
}

#[test]
fn a_lock_holds_its_number_until_it_is_decided() {
    for commits in [true, false] {
        let (mut replica, mutations) = (Replica::default(), checked([delivery(1)]));
        let holder =
            Holder { txn: id(70), begun: START, primary: mutations[0].group, tenant: Default::default() };
        let lock = Commit::lock(holder, Some(Vec::new()), START, ReadSet::default(), mutations);
        let Outcome::Locked(results) = replica.apply(&[lock.in_format(Format::Six).into_txn()]).remove(0)
        else {
            panic!("it is not locked")
        };
        assert_eq!(commit(&mut replica, [delivery(2)]), Outcome::Blocked(holder));
        let results = Committed::join(START + 9, results.fingerprint, [(&[0][..], &results)]).unwrap();
        let end = if commits { Commit::decide(holder, results) } else { Commit::cancel(holder.txn, START) };
        replica.apply(&[end.into_txn()]);
        assert_eq!(stored(&replica, "U/ada/M/1", "uid"), commits.then(|| int(1)));
        assert_eq!(told(commit(&mut replica, [delivery(2)])), [[int(1 + i64::from(commits))]]);
    }
}
