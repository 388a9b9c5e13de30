//! Mutations, masks, transforms and preconditions.

use std::collections::BTreeSet;

use quorate_entity::pb::mutation::{ConflictDetectionStrategy as Detection, Operation};
use quorate_entity::pb::property_transform::TransformType::{self, *};
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Invalid, Mutation, Outcome, Read, ReadSet, pb, timestamp};

use crate::build::*;
use crate::replica::{Replica, START, id, lookup};

const ADA: &str = "User/ada";

fn based_on(version: i64, mutation: pb::Mutation) -> pb::Mutation {
    pb::Mutation { conflict_detection_strategy: Some(Detection::BaseVersion(version)), ..mutation }
}

#[test]
fn a_failed_mutation_undoes_those_before_it() {
    let mut replica = Replica::default();
    replica.write([upsert(ADA, &[])]);
    let note = || upsert("User/ada/Note/1", &[]);
    let outcome = replica.commit(ReadSet::default(), vec![note(), insert(ADA, &[])]);
    assert_eq!(outcome, Outcome::AlreadyExists { key: ADA.into() });
    let update = mutation(Operation::Update(entity("User/ada/Note/2", &[])));
    let outcome = replica.commit(ReadSet::default(), vec![note(), update]);
    assert_eq!(outcome, Outcome::NotFound { key: "User/ada/Note/2".into() });
    assert_eq!(replica.entity("User/ada/Note/1"), None);
}

#[test]
fn an_allocated_id_never_overwrites() {
    let allocated = Mutation::new(scope(), upsert("User/ada/Note", &[]), || 5).unwrap().allocated;
    assert_eq!(allocated, Some(key("User/ada/Note/5")));
    let mut replica = Replica::default();
    replica.write([upsert("User/ada/Note", &[])]);
    let again = replica.commit(ReadSet::default(), vec![upsert("User/ada/Note", &[])]);
    assert!(matches!(again, Outcome::AlreadyExists { .. }));
}

#[test]
fn versions_and_times_agree_between_commits_and_lookups() {
    let mut replica = Replica::default();
    let created = replica.write([upsert(ADA, &[])]).results().remove(0);
    let updated = replica.write([upsert(ADA, &[])]).results().remove(0);
    assert!(updated.version > created.version);
    assert_eq!((created.update_time, updated.create_time), (Some(timestamp(START)), Some(timestamp(START))));
    let found = replica.lookup(&lookup(&[ADA])).found.remove(0);
    assert_eq!(
        (found.version, found.create_time, found.update_time),
        (updated.version, updated.create_time, updated.update_time)
    );

    let deleted = replica.write([delete(ADA)]).results().remove(0);
    assert!(deleted.version > updated.version && deleted.update_time.is_none());
    let missing = replica.lookup(&lookup(&[ADA])).missing.remove(0);
    assert_eq!((missing.version, missing.entity), (deleted.version, Some(entity(ADA, &[]))));
    assert_ne!(replica.write([upsert(ADA, &[])]).results()[0].create_time, created.create_time);
}

#[test]
fn a_stale_base_version_skips_its_mutation_or_fails_the_commit() {
    let mut replica = Replica::default();
    let old = replica.write([based_on(0, upsert(ADA, &[]))]).version as i64;
    let new = replica.write([based_on(old, upsert(ADA, &[("n", int(1))]))]).version as i64;
    let results = replica.write([based_on(old, delete(ADA)), upsert("User/ada/Note/1", &[])]).results();
    assert_eq!(
        (results[0].conflict_detected, results[0].version, results[1].conflict_detected),
        (true, new, false)
    );
    let fatal = pb::Mutation { conflict_resolution_strategy: 3, ..based_on(old, delete(ADA)) };
    assert_eq!(replica.commit(ReadSet::default(), vec![fatal]), Outcome::Conflict { key: ADA.into() });

    let by_time = Some(Detection::UpdateTime(timestamp(new as u64)));
    replica.write([pb::Mutation { conflict_detection_strategy: by_time, ..delete(ADA) }]);
    let missing = replica.lookup(&lookup(&[ADA])).missing[0].version;
    for (base, conflict) in [(new, true), (1, true), (missing, false)] {
        assert_eq!(
            replica.write([based_on(base, upsert(ADA, &[]))]).results()[0].conflict_detected,
            conflict
        );
    }
}

#[test]
fn a_mask_writes_deletes_and_returns_only_what_it_names() {
    let mut replica = Replica::default();
    let inner = |x, y| embedded(&[("x", int(x)), ("y", int(y))]);
    replica.write([upsert(ADA, &[("a", int(1)), ("b", int(1)), ("e", inner(1, 1))])]);
    let given = upsert(ADA, &[("a", int(2)), ("e", inner(2, 2)), ("p.q", int(2)), ("unnamed", int(2))]);
    replica
        .write([pb::Mutation { property_mask: mask(&["b", "e.x", r"p\.q", "none.x", "__key__"]), ..given }]);
    assert_eq!(replica.entity(ADA), Some(entity(ADA, &[("a", int(1)), ("e", inner(2, 1)), ("p.q", int(2))])));

    let read = Read::lookups(scope(), vec![key(ADA)], mask(&["e.y", "a.z"])).unwrap().remove(0).1;
    assert_eq!(
        replica.lookup(&read).found[0].entity,
        Some(entity(ADA, &[("e", embedded(&[("y", int(1))]))]))
    );
}

#[test]
fn transforms_follow_datastore() {
    let list = |values: &[pb::Value]| pb::ArrayValue { values: values.to_vec() };
    let big = 1 << 53;
    let cases: Vec<(pb::Value, TransformType, pb::Value)> = vec![
        (int(1), Increment(int(2)), int(3)),
        (int(1), Increment(double(0.5)), double(1.5)),
        (int(i64::MAX), Increment(int(1)), int(i64::MAX)),
        (text("one"), Increment(int(2)), int(2)),
        (double(f64::INFINITY), Increment(double(f64::NEG_INFINITY)), double(f64::NAN)),
        (int(3), Maximum(double(3.0)), int(3)),
        (int(3), Maximum(double(3.5)), double(3.5)),
        (double(big as f64), Maximum(int(big + 1)), int(big + 1)),
        (double(-0.0), Maximum(int(0)), double(-0.0)),
        (int(3), Minimum(int(2)), int(2)),
        (int(3), Minimum(double(f64::NAN)), double(f64::NAN)),
        (double(f64::NAN), Maximum(int(1)), double(f64::NAN)),
        (null(), SetToServerValue(1), value(ValueType::TimestampValue(timestamp(START + 1000)))),
        (
            array([int(3)]),
            AppendMissingElements(list(&[double(3.0), null(), null()])),
            array([int(3), null()]),
        ),
        (int(3), AppendMissingElements(list(&[int(4)])), array([int(4)])),
        (
            array([int(3), double(f64::NAN), text("x"), double(3.0)]),
            RemoveAllFromArray(list(&[int(3), double(f64::NAN)])),
            array([text("x")]),
        ),
    ];
    for (before, how, after) in cases {
        let mut replica = Replica::default();
        replica.write([upsert(ADA, &[("e", embedded(&[("n", before)]))])]);
        let result =
            replica.write([transform(ADA, "e.n", how)]).results().remove(0).transform_results.remove(0);
        let is_array = matches!(after.value_type, Some(ValueType::ArrayValue(_)));
        // As text, so that NaN equals NaN and the zeros differ.
        assert_eq!(format!("{result:?}"), format!("{:?}", if is_array { null() } else { after.clone() }));
        assert_eq!(
            format!("{:?}", replica.entity(ADA)),
            format!("{:?}", Some(entity(ADA, &[("e", embedded(&[("n", after)]))])))
        );
    }
}

#[test]
fn mutations_of_one_entity_apply_in_order() {
    let mut replica = Replica::default();
    let results =
        replica.write([increment(ADA, "n"), increment(ADA, "n"), delete(ADA), increment(ADA, "n")]).results();
    assert_eq!(
        results.into_iter().flat_map(|result| result.transform_results).collect::<Vec<_>>(),
        [int(1), int(2), int(1)]
    );
}

#[test]
fn a_small_commit_cannot_make_the_replicas_rewrite_gigabytes() {
    let mut replica = Replica::default();
    replica.write([upsert(ADA, &[("body", filler(1_000_000))])]);
    replica.write(vec![increment(ADA, "n"); 60]);
    assert!(matches!(
        replica.commit(ReadSet::default(), vec![increment(ADA, "n"); 10_000]),
        Outcome::Invalid(_)
    ));
}

#[test]
fn a_transform_cannot_grow_an_entity_past_the_limit() {
    let mut replica = Replica::default();
    replica.write([upsert(ADA, &[("body", filler(1_000_000))])]);
    let append =
        transform(ADA, "list", AppendMissingElements(pb::ArrayValue { values: vec![filler(100_000)] }));
    assert!(matches!(replica.commit(ReadSet::default(), vec![append]), Outcome::Invalid(_)));
}

#[test]
fn no_result_is_longer_than_its_mutation_allows_for() {
    use pb::property_transform::ServerValue;
    let mut replica = Replica::default();
    replica.write([upsert("User/ada", &[("n", filler(1)), ("at", filler(1))])]);
    for given in [
        upsert("User/ada/Mail", &[]),
        based_on(5, upsert("User/ada", &[])),
        transform("User/ada", "n", Increment(int(-1))),
        transform("User/ada", "at", SetToServerValue(ServerValue::RequestTime as i32)),
    ] {
        let mutation = Mutation::new(scope(), given.clone(), || 77).unwrap();
        let result = pb::MutationResult {
            key: mutation.allocated.clone(),
            ..replica.write([given]).results().remove(0)
        };
        let reply = pb::CommitResponse { mutation_results: vec![result], ..Default::default() };
        assert!(prost::Message::encoded_len(&reply) <= mutation.max_result_bytes(), "{reply:?}");
    }
}

#[test]
fn a_base_version_does_not_pass_after_the_same_commit_has_deleted_the_entity() {
    let mut replica = Replica::default();
    let version = replica.write([upsert(ADA, &[])]).version as i64;
    let results = replica.write([delete(ADA), based_on(version, upsert(ADA, &[]))]).results();
    assert!(results[1].conflict_detected && replica.entity(ADA).is_none());
}

#[test]
fn the_version_of_a_missing_entity_outlasts_the_deletion_of_another() {
    let (mut replica, missing) = (Replica::default(), format!("{ADA}/Message/1"));
    let version = replica.write([upsert(ADA, &[])]).version as i64;
    replica.write([delete(ADA)]);
    let results = replica.write([based_on(version, upsert(&missing, &[]))]).results();
    assert!(!results[0].conflict_detected, "an entity that has not changed has a conflict");
}

#[test]
fn the_version_of_an_unwritten_group_outlasts_its_first_commit_but_one_that_it_never_had_conflicts() {
    let mut replica = Replica::default();
    let unwritten = replica.lookup(&lookup(&[ADA])).missing[0].version;
    let first = replica.write([upsert("User/ada/Note/1", &[])]).version as i64;
    assert!(!replica.rows.0.keys().any(|row| row.starts_with(b"d")));
    for _ in 0..2 {
        let bases = [unwritten, first, first - 1, i64::MAX];
        let results = replica.write(bases.map(|base| based_on(base, delete(ADA)))).results();
        assert_eq!(Vec::from_iter(results.iter().map(|it| it.conflict_detected)), [false, false, true, true]);
        replica.write([delete("User/ada/Note/1")]);
    }
}

/// Compares the answers with a complete history, under commits of every size, until the record has wrapped many times.
#[test]
fn the_base_version_of_a_missing_entity_gets_the_true_answer_or_is_refused_for_its_age() {
    const KEPT: usize = 2048;
    let (mut rng, mut replica) = (fastrand::Rng::with_seed(0), Replica::default());
    let note = |number: usize| format!("{ADA}/Note/{number}");
    let (mut versions, mut deletions, mut answers) = (vec![1], Vec::new(), [0; 3]);
    for _ in 0..600 {
        let count = if rng.u8(..100) == 0 { rng.usize(..2 * KEPT) } else { rng.usize(1..40) };
        let numbers = BTreeSet::from_iter((0..count).map(|_| rng.usize(1..6000)));
        versions.push(replica.write(numbers.iter().map(|&it| upsert(&note(it), &[]))).version);
        let version = replica.write(numbers.iter().map(|&it| delete(&note(it)))).version;
        versions.push(version);
        deletions.extend(numbers.into_iter().map(|number| (version, number)));

        // To delete a missing entity changes nothing, so these mutations only ask.
        let questions = Vec::from_iter((0..rng.usize(1..6)).map(|_| {
            let age = rng.choice([2, 20, 200, 400]).unwrap();
            let base = versions[rng.usize(versions.len().saturating_sub(age)..versions.len())];
            let lately = &deletions[deletions.len().saturating_sub(10 * age)..];
            (base, if rng.bool() { rng.choice(lately).unwrap().1 } else { rng.usize(1..6000) })
        }));
        let since = |base| &deletions[deletions.partition_point(|&(version, _)| version <= base)..];
        let ask = |&(base, number): &(u64, usize)| based_on(base as i64, delete(&note(number)));
        replica.cost.take();
        match replica.commit(ReadSet::default(), questions.iter().map(ask).collect()) {
            Outcome::Committed(committed) => {
                for (&(base, number), result) in questions.iter().zip(committed.results()) {
                    assert_eq!(result.conflict_detected, since(base).iter().any(|it| it.1 == number));
                    answers[usize::from(result.conflict_detected)] += 1;
                }
            }
            Outcome::Invalid(Invalid::Argument(why)) => {
                let is_forgotten = |&(base, number): &(u64, usize)| {
                    since(base).len() >= KEPT && since(base).iter().rev().take(KEPT).all(|it| it.1 != number)
                };
                assert!(questions.iter().any(is_forgotten) && why.contains("too old"), "{why}");
                answers[2] += 1;
            }
            outcome => panic!("{outcome:?}"),
        }
        assert!(
            replica.cost.get().gets < 2 * 140,
            "a quick and a long attempt each read a page at most once"
        );
        let pages = replica.rows.0.iter().filter(|(row, _)| row.starts_with(b"d"));
        // Each of these paths takes twelve bytes.
        assert!(pages.map(|(_, page)| page.len()).sum::<usize>() < (36 << 10) + 12 * KEPT);
    }
    assert!(answers.iter().all(|&count| count > 100) && deletions.len() > 5 * KEPT, "{answers:?}");
}

#[test]
fn an_old_base_version_conflicts_with_a_recent_deletion_and_is_refused_once_that_is_forgotten() {
    let mut replica = Replica::default();
    let notes = || (1..=2100).map(|number| format!("{ADA}/Note/{number}"));
    let churn = |replica: &mut Replica| {
        replica.write(notes().map(|note| upsert(&note, &[])));
        replica.write(notes().map(|note| delete(&note)));
    };
    let version = replica.write([upsert(ADA, &[])]).version as i64;
    churn(&mut replica);
    replica.write([delete(ADA)]);
    assert!(replica.write([based_on(version, upsert(ADA, &[]))]).results()[0].conflict_detected);
    churn(&mut replica);
    let outcome = replica.commit(ReadSet::default(), vec![based_on(version, upsert(ADA, &[]))]);
    assert!(matches!(outcome, Outcome::Invalid(_)) && replica.entity(ADA).is_none(), "{outcome:?}");
}

/// Bug 833. This id makes XXH3 multiply the bytes before it by zero.
#[test]
fn a_key_that_is_chosen_to_collide_gives_no_other_a_conflict() {
    let [one, other] = ["A", "B"].map(|kind| format!("{ADA}/{kind}/{}/N/1", 0x7c01_812c_f721_ad1c_i64));
    let mut replica = Replica::default();
    let version = replica.write([upsert(&one, &[])]).version as i64;
    replica.write([delete(&one)]);
    assert!(!replica.write([based_on(version, upsert(&other, &[]))]).results()[0].conflict_detected);
}

#[test]
fn a_wrong_record_of_deletions_shows_in_the_effects_of_the_next_deletion() {
    let (mut right, note) = (Replica::default(), "User/ada/Note/1");
    right.write([upsert(ADA, &[]), upsert(note, &[])]);
    right.write([delete(note)]);
    let (mut wrong, mut page) = (right.clone(), right.rows.0[&b"d"[..]].to_vec());
    *page.last_mut().unwrap() ^= 1;
    wrong.rows.0.insert(b"d".into(), page.into());
    assert_eq!(right.write([delete(ADA)]), wrong.write([delete(ADA)]));
    assert_ne!(right.effects, wrong.effects);
}

#[test]
fn an_embedded_entity_that_replaces_an_unindexed_value_is_indexed() {
    let masked =
        pb::Mutation { property_mask: mask(&["e.x"]), ..upsert(ADA, &[("e", embedded(&[("x", int(1))]))]) };
    for write in [masked, increment(ADA, "e.x")] {
        let mut replica = Replica::default();
        replica.write([upsert(ADA, &[("e", pb::Value { exclude_from_indexes: true, ..null() })])]);
        replica.write([write]);
        assert_eq!(replica.keys(&query(ADA, "User", vec![filter("e.x", Op::Equal, int(1))], &[])), [ADA]);
    }
}

#[test]
fn a_key_value_that_names_the_default_database_keeps_it() {
    let archive = quorate_entity::Scope::new("mail", "archive").unwrap();
    let reference = |project: &str, database: &str| {
        let partition = pb::PartitionId {
            project_id: project.into(),
            database_id: database.into(),
            ..Default::default()
        };
        value(ValueType::KeyValue(pb::Key { partition_id: Some(partition), ..key("User/bob") }))
    };
    let given = [("default", reference("mail", "")), ("unsaid", reference("", ""))];
    let mutations = vec![Mutation::new(archive, upsert(ADA, &given), || 0).unwrap()];
    let mut replica = Replica::default();
    replica
        .apply(&[quorate_entity::Commit::new(id(1), START, START, ReadSet::default(), mutations).into_txn()]);
    let stored = replica.entity(ADA).unwrap().properties;
    assert_eq!((&stored["default"], &stored["unsaid"]), (&given[0].1, &reference("mail", "archive")));

    // The ancestor leaves its database out too, but it can only be one of the request's own entities.
    let about =
        |database| query(ADA, "User", vec![filter("default", Op::Equal, reference("mail", database))], &[]);
    for (database, count) in [("", 1), ("archive", 0)] {
        let (group, read) = Read::query(archive, None, about(database), None).unwrap();
        assert_eq!(group, Read::lookups(archive, vec![key(ADA)], None).unwrap()[0].0);
        let response: pb::RunQueryResponse = prost::Message::decode(replica.read(&read).body).unwrap();
        assert_eq!(response.batch.unwrap().entity_results.len(), count);
    }
}

#[test]
fn the_format_of_a_transaction_decides_its_limits() {
    let parts = (0..18).fold(value(pb::value::ValueType::KeyValue(key("K/1"))), |inner, _| {
        array([embedded(&[("p", inner)])])
    });
    let numbers = array(vec![pb::Value { exclude_from_indexes: true, ..double(0.5) }; 130_000]);
    for large in [parts, numbers] {
        let properties = [("p", large)];
        let masked = pb::Mutation { property_mask: mask(&["p"]), ..upsert("User/ada", &properties) };
        let (mut replica, new) =
            (Replica::default(), crate::replica::txn(1, ReadSet::default(), vec![masked]));
        let (_, length, block): (u8, usize, &[u8]) =
            postcard::from_bytes(quorate_entity::unseal(&new).unwrap()).unwrap();
        let mut plain = lz4_flex::block::decompress(block, length).unwrap();
        assert_eq!(std::mem::replace(&mut plain[0], 4), 5);
        let id = crate::replica::id(2);
        let old = quorate_protocol::Txn { id, body: quorate_entity::seal(id, plain), ..new.clone() };
        assert!(matches!(replica.apply(&[new, old])[..], [Outcome::Committed(_), Outcome::Invalid(_)]));
        let found = replica.results(&query("User/ada", "", vec![], &[])).remove(0).entity;
        assert!(found == Some(entity("User/ada", &properties)));
    }
}

#[test]
fn a_refusal_is_stored_without_its_words() {
    let mut replica = Replica::default();
    let observed = replica.observe(crate::replica::lookup(&["User/ada"]));
    replica.write([upsert("User/ada", &[])]);
    let late = [crate::replica::txn(9, observed, vec![delete("User/ada")])];
    let told =
        [Outcome::Aborted { why: "another transaction changed User/ada after this one read it".into() }];
    assert!(replica.apply(&late) == told && replica.apply(&late) == told);
    assert!(!replica.rows.0.values().any(|row| row.windows(7).any(|bytes| bytes == b"another")));
}
