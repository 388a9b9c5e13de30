//! Requests are checked, and entities are edited, in their encoded form. The results must be those of decoding.

use std::collections::BTreeMap;

use fastrand::Rng;
use prost::Message;
use quorate_entity::pb::composite_filter::Operator as Junction;
use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::property_transform::TransformType;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Mutation, pb};

use crate::agreement::{check_key, check_mutation, check_query, check_stored_entity};
use crate::build::*;
use crate::generate;
use crate::replica::Replica;
use crate::scramble::scramble;

/// Tries `check` on valid messages and on scrambled ones, and demands that many are accepted and many refused.
fn scrambled(mut valid: impl FnMut(&mut Rng) -> Vec<u8>, mut check: impl FnMut(&[u8]) -> bool) {
    let (mut rng, mut accepted) = (Rng::with_seed(0), 0);
    for _ in 0..2000 {
        let message = valid(&mut rng);
        check(&message);
        accepted += (0..10).filter(|_| check(&scramble(&mut rng, &message))).count();
    }
    assert!((3000..17_000).contains(&accepted), "{accepted} of 20,000 were accepted");
}

#[test]
fn a_mutation_in_any_encoding_is_treated_as_its_decoded_form() {
    let mut replica = Replica::default();
    let check = |bytes: &[u8]| {
        if replica.applied.0 > 50 {
            replica = Replica::default();
        }
        check_mutation(&mut replica, bytes)
    };
    scrambled(|rng| generate::mutation(rng).encode_to_vec(), check);
}

#[test]
fn a_key_in_any_encoding_is_treated_as_its_decoded_form() {
    scrambled(|rng| key(&generate::path(rng)).encode_to_vec(), check_key);
}

#[test]
fn a_query_in_any_encoding_is_treated_as_its_decoded_form() {
    scrambled(|rng| generate::query(rng).encode_to_vec(), check_query);
}

#[test]
fn only_entities_that_decode_can_reach_a_row() {
    scrambled(|rng| generate::entity(rng).encode_to_vec(), check_stored_entity);
}

#[test]
fn messages_may_be_nested_exactly_as_deeply_as_protobuf_allows() {
    let time = value(ValueType::TimestampValue(quorate_entity::timestamp(1)));
    let leaves =
        [int(1), time, value(ValueType::KeyValue(key("K/1"))), embedded(&[]), array([]), array([int(1)])];
    let mut outcomes = [[0; 2]; 3];
    for (leaf, depth) in leaves.iter().flat_map(|leaf| (28..52).map(move |depth| (leaf, depth))) {
        // An embedded entity adds three levels, and an array around it two, so these reach every depth.
        for arrays in 0..3 {
            let wrap = |inner, level| embedded(&[("a", if level < arrays { array([inner]) } else { inner })]);
            let deep = (0..depth).rev().fold(embedded(&[("a", leaf.clone())]), wrap);
            let remove = TransformType::RemoveAllFromArray(pb::ArrayValue { values: vec![deep.clone()] });
            let mutation = transform("K/root", "a", remove).encode_to_vec();
            outcomes[0][usize::from(check_mutation(&mut Replica::default(), &mutation))] += 1;
            let entity = entity("K/root", &[("a", deep)]).encode_to_vec();
            assert_eq!(check_stored_entity(&entity), pb::Entity::decode(&entity[..]).is_ok());
            outcomes[1][usize::from(check_stored_entity(&entity))] += 1;
        }
        let op = if matches!(leaf.value_type, Some(ValueType::ArrayValue(_))) { Op::In } else { Op::Equal };
        let deep =
            (0..depth).fold(filter("a", op, leaf.clone()), |inner, _| join(Junction::And, vec![inner]));
        outcomes[2][usize::from(check_query(&query("K/root", "K", vec![deep], &[]).encode_to_vec()))] += 1;
    }
    assert!(outcomes.as_flattened().iter().all(|&count| count > 0), "{outcomes:?}");
}

type Properties = BTreeMap<String, pb::Value>;

fn within<'a>(properties: &'a Properties, name: &str) -> Option<&'a Properties> {
    match &properties.get(name)?.value_type {
        Some(ValueType::EntityValue(entity)) => Some(&entity.properties),
        _ => None,
    }
}

/// What a mask's path does to a decoded entity.
fn copy(path: &[&str], from: Option<&Properties>, to: &mut Properties) {
    let (last, parents) = path.split_last().unwrap();
    let wanted =
        parents.iter().fold(from, |outer, name| within(outer?, name)).and_then(|from| from.get(*last));
    let Some(parent) = parents.first() else {
        to.remove(*last);
        return to.extend(wanted.map(|value| (last.to_string(), value.clone())));
    };
    if wanted.is_none() && within(to, parent).is_none() {
        return;
    }
    let mut inner = within(to, parent).cloned().unwrap_or_default();
    copy(&path[1..], from.and_then(|from| within(from, parent)), &mut inner);
    let is_excluded =
        |properties: &Properties| properties.get(*parent).map(|value| value.exclude_from_indexes);
    let exclude_from_indexes =
        within(to, parent).and(is_excluded(to)).or(from.and_then(is_excluded)).unwrap_or(false);
    let key = None;
    let embedded = value(ValueType::EntityValue(pb::Entity { key, properties: inner }));
    to.insert(parent.to_string(), pb::Value { exclude_from_indexes, ..embedded });
}

#[test]
fn a_mask_and_a_transform_change_an_encoded_entity_as_they_would_a_decoded_one() {
    let mut rng = Rng::with_seed(0);
    for _ in 0..3000 {
        let [old, given] =
            [(); 2].map(|()| pb::Entity { key: Some(key("K/root")), ..generate::entity(&mut rng) });
        let paths = rng.choose_multiple(["0", "a", "b.x", "c", "e.x", "e.y.z", "padding", "z"], 3);
        let counter = rng.choice(["1", "bb", "zz"]).unwrap();
        let mut replica = Replica::default();
        replica.write([mutation(Operation::Upsert(old.clone()))]);
        let operation = Some(Operation::Upsert(given.clone()));
        replica.write([pb::Mutation {
            operation,
            property_mask: mask(&paths),
            ..increment("K/root", counter)
        }]);

        let mut expected = old;
        for path in paths {
            copy(&Vec::from_iter(path.split('.')), Some(&given.properties), &mut expected.properties);
        }
        expected.properties.insert(counter.into(), int(1));
        // The bytes are compared, because NaN is not equal to itself.
        assert_eq!(replica.entity("K/root").unwrap().encode_to_vec(), expected.encode_to_vec());
    }
}

#[test]
fn the_first_repeat_that_is_not_allowed_is_the_one_that_is_named() {
    let paths = ["K/1/J/2", "K/1/J/1", "K/2/J/2", "K/1/J/2", "K/1/J/1"];
    let refusal = Mutation::of_commit(scope(), paths.map(|path| insert(path, &[])), true, |_| 7).unwrap_err();
    assert_eq!(refusal.to_string(), "Insert cannot follow Insert of K/1/J/2 in one commit");
}
