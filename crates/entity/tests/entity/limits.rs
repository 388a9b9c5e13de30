//! What is refused before it reaches a group.

use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::property_transform::TransformType;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Invalid, Mutation, Read, Scope, group_of, pb};

use crate::build::*;

fn check(mutation: pb::Mutation) -> Result<Mutation, Invalid> {
    Mutation::new(scope(), mutation, || 1)
}

fn with(value: pb::Value) -> pb::Mutation {
    upsert("User/ada", &[("p", value)])
}

#[test]
fn each_limit_admits_its_edge_and_refuses_one_more() {
    let nested = |depth| with((0..depth).fold(int(1), |inner, _| embedded(&[("p", inner)])));
    let parts = |depth| with((0..depth).fold(int(1), |inner, _| array([embedded(&[("p", inner)])])));
    let unindexed =
        |one: pb::Value, count| with(array(vec![pb::Value { exclude_from_indexes: true, ..one }; count]));
    let overhead = prost::Message::encoded_len(&entity("User/ada", &[("p", filler(1_000_000))])) - 1_000_000;
    let deep_key = |size: usize| {
        upsert(
            &format!(
                "{}K/{}",
                format!("K/{}/", "x".repeat(57)).repeat(99),
                "x".repeat(size - 16 - 99 * 60 - 3)
            ),
            &[],
        )
    };
    let limits: [(usize, &dyn Fn(usize) -> pb::Mutation); 11] = [
        (18, &parts),
        (6144, &deep_key),
        // Datastore counts 32 bytes for the entity, 25 for this key, 2 for the name, and 8 for each number.
        ((1_048_572 - 59) / 8, &|count| unindexed(double(0.5), count)),
        (((3 << 20) - 42) / 7, &|count| unindexed(null(), count)),
        (1500, &|length| with(text(&"x".repeat(length)))),
        (1500, &|length| upsert(&format!("User/{}", "x".repeat(length)), &[])),
        (1500, &|length| upsert("User/ada", &[(&"x".repeat(length), null())])),
        (100, &|length| upsert(&vec!["K/1"; length].join("/"), &[])),
        (20_000, &|count| with(array(vec![null(); count]))),
        (1_048_572, &|size| with(filler(size - overhead))),
        (20, &nested),
    ];
    for (most, mutation) in limits {
        assert!(check(mutation(most)).is_ok() && check(mutation(most + 1)).is_err(), "{most}");
    }
    let lookup = |count| Read::lookups(scope(), vec![key("User/ada"); count], None);
    assert!(lookup(1000).is_ok() && lookup(1001).is_err());
}

#[test]
fn malformed_mutations_are_refused() {
    let mut foreign = key("User/ada");
    foreign.partition_id.as_mut().unwrap().project_id = "other".into();
    let time =
        |seconds, nanos| with(value(ValueType::TimestampValue(prost_types::Timestamp { seconds, nanos })));
    let bad = [
        pb::Mutation::default(),
        mutation(Operation::Upsert(pb::Entity::default())),
        mutation(Operation::Delete(pb::Key::default())),
        mutation(Operation::Delete(foreign)),
        mutation(Operation::Update(entity("User", &[]))),
        delete("User/ada/Message"),
        upsert("User/0", &[]),
        upsert("User/", &[]),
        upsert("__kind__/1", &[]),
        upsert("User/__ada__", &[]),
        upsert(&vec![format!("K/{}", "x".repeat(1400)); 5].join("/"), &[]),
        upsert("User/ada", &[("__p__", null())]),
        with(pb::Value::default()),
        with(array([array([])])),
        with(pb::Value { exclude_from_indexes: true, ..array([]) }),
        with(pb::Value { meaning: 18, ..int(1) }),
        with(embedded(&[("", null())])),
        with(value(ValueType::KeyValue(key("User")))),
        time(i64::MAX, 0),
        time(0, -1),
        transform("User/ada", "n", TransformType::Increment(text("1"))),
        increment("User/ada", "a..b"),
        pb::Mutation { conflict_resolution_strategy: 3, ..delete("User/ada") },
    ];
    for mutation in bad {
        assert!(matches!(check(mutation.clone()), Err(Invalid::Argument(_))), "{mutation:?}");
    }
}

#[test]
fn repeats_follow_datastore() {
    let allowed = |pair: [pb::Mutation; 2], transactional| {
        Mutation::of_commit(scope(), pair, transactional, |_| 1).is_ok()
    };
    assert!(allowed([delete("K/1"), insert("K/1", &[])], true));
    assert!(allowed([delete("K/1"), delete("K/2")], false));
    assert!(!allowed([delete("K/1"), delete("K/1")], false));
    assert!(!allowed([upsert("K/1", &[]), insert("K/1", &[])], true));
}

#[test]
fn a_commit_is_measured_with_its_keys_filled_in() {
    let long = "p".repeat(100);
    let bare = |path: &str| pb::Key { partition_id: None, ..key(path) };
    let keys = array(vec![value(ValueType::KeyValue(bare("K/1"))); 4000]);
    let write = |id| {
        let entity =
            pb::Entity { key: Some(bare(&format!("K/{id}"))), ..entity("K/1", &[("p", keys.clone())]) };
        mutation(Operation::Upsert(entity))
    };
    let allowed = |project, database| {
        let scope = Scope::new(project, database).unwrap();
        Mutation::of_commit(scope, (1..=20).map(write), false, |_| 1).is_ok()
    };
    assert!(allowed("p", "") && !allowed(&long, &long));
}

#[test]
fn malformed_and_unsupported_queries_are_told_apart() {
    let check = |query| Read::query(scope(), None, query, None);
    let filtered = |filters| query("User/ada", "K", filters, &[]);
    let one_of = |name| filter(name, Op::In, array((0..6).map(int)));
    for bad in [
        pb::Query { limit: Some(-1), ..filtered(vec![]) },
        pb::Query { start_cursor: "garbage".into(), ..filtered(vec![]) },
        pb::Query { distinct_on: vec![property("b")], ..query("User/ada", "K", vec![], &["a", "b"]) },
        query("User", "K", vec![], &[]),
        query("User/ada", "", vec![], &["a"]),
        filtered(vec![one_of("a"), one_of("b")]),
        filtered(vec![one_of("a"), filter("b", Op::Equal, text(&"x".repeat(2 << 20)))]),
        filtered(vec![filter("a", Op::In, array([]))]),
        filtered(vec![filter("a", Op::Equal, array([int(1)]))]),
        filtered(vec![filter("__key__", Op::Equal, int(1))]),
        filtered(query("User/bob", "K", vec![], &[]).filter.into_iter().collect()),
    ] {
        assert!(matches!(check(bad.clone()), Err(Invalid::Argument(_))), "{bad:?}");
    }
    assert!(matches!(check(pb::Query::default()), Err(Invalid::Unsupported(_))));
    let elsewhere = pb::PartitionId { namespace_id: "other".into(), ..Default::default() };
    assert!(Read::query(scope(), Some(&elsewhere), filtered(vec![]), None).is_err());
}

#[test]
fn projects_databases_and_namespaces_have_groups_of_their_own() {
    let group = |project, database, namespace: &str, path| {
        let partition = pb::PartitionId { namespace_id: namespace.into(), ..Default::default() };
        let key = pb::Key { partition_id: Some(partition), ..key(path) };
        Read::lookups(Scope::new(project, database).unwrap(), vec![key], None).unwrap()[0].0
    };
    let ours = group("mail", "", "", "User/ada/Message/1");
    assert_eq!(ours, group_of(&key("User/ada")).unwrap());
    let others =
        [("mai", "l", ""), ("mail", "x", ""), ("mail", "", "x")].map(|(p, d, n)| group(p, d, n, "User/ada"));
    assert_eq!(std::collections::BTreeSet::from_iter(others.into_iter().chain([ours])).len(), 4);
}
