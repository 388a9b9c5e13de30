//! Random entities, queries and indexes, from pools small enough that they often meet.

use fastrand::Rng;
use quorate_entity::pb::composite_filter::Operator as Junction;
use quorate_entity::pb::mutation::{ConflictDetectionStrategy as Detection, Operation};
use quorate_entity::pb::property_transform::TransformType;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Catalog, pb, timestamp};

use crate::build::{self, *};

const NAMES: [&str; 4] = ["a", "b", "c", "e.x"];

fn pick<T: Clone>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())].clone()
}

pub fn path(rng: &mut Rng) -> String {
    let mut path = String::from("K/root");
    for _ in 0..pick(rng, &[0, 1, 1, 1, 1, 1, 2, 2, 2, 3]) {
        let id = match rng.u8(..4) {
            0 => pick(rng, &["-300", "-1", "256", "n", "n\0", "n\x01", "é"]).to_string(),
            1 => "1".to_string(),
            _ => rng.u8(1..250).to_string(),
        };
        path += &format!("/{}/{id}", pick(rng, &["K", "K", "K", "KK", "J"]));
    }
    path
}

fn scalar(rng: &mut Rng) -> pb::Value {
    value(match rng.u8(..24) {
        0 => ValueType::NullValue(0),
        1 => ValueType::BooleanValue(rng.bool()),
        2 => ValueType::IntegerValue(pick(rng, &[i64::MIN, -257, -256, -1, 255, 256, i64::MAX])),
        3 => ValueType::TimestampValue(timestamp(pick(rng, &[1, 2, 1 << 50]))),
        4 => ValueType::DoubleValue(pick(rng, &[f64::NAN, f64::NEG_INFINITY, -1.5, -0.0, 0.0, 1.0, 2.5])),
        5 => ValueType::StringValue(pick(rng, &["", "\0", "\0\0", "\x01", "\x02", "a", "a\0", "ab"]).into()),
        6 => ValueType::BlobValue(pick(rng, &[&b""[..], b"a", b"\xff", b"\xff\xff"]).into()),
        7 => ValueType::KeyValue(key(pick(rng, &["K/1", "K/1/K/1", "K/a", "J/9"]))),
        8 => {
            let mut point = ValueType::GeoPointValue(Default::default());
            if let ValueType::GeoPointValue(point) = &mut point {
                (point.latitude, point.longitude) = (pick(rng, &[-1.0, 1.0]), pick(rng, &[-2.0, 2.0]));
            }
            point
        }
        _ => ValueType::IntegerValue(rng.i64(0..4)),
    })
}

fn stored_value(rng: &mut Rng) -> pb::Value {
    let item = |rng: &mut Rng| pb::Value { exclude_from_indexes: rng.u8(..12) == 0, ..scalar(rng) };
    if rng.u8(..4) == 0 { array((0..rng.u8(..4)).map(|_| item(rng))) } else { item(rng) }
}

pub fn entity(rng: &mut Rng) -> pb::Entity {
    let inner = |rng: &mut Rng| pb::Value {
        exclude_from_indexes: rng.u8(..9) == 0,
        ..embedded(&[("x", stored_value(rng))])
    };
    let nested = match rng.u8(..3) {
        0 => ("e.x", stored_value(rng)),
        1 => ("e", inner(rng)),
        _ => ("e", array([inner(rng), inner(rng)])),
    };
    // Sizes on both sides of what an index row, a selection and a draft keep a copy of.
    let padding = ("padding", filler(pick(rng, &[0, 0, 0, 1200, 5000])));
    let mut properties =
        vec![("a", stored_value(rng)), ("b", stored_value(rng)), ("c", stored_value(rng)), nested, padding];
    properties.retain(|_| rng.u8(..10) > 0);
    build::entity(&path(rng), &properties)
}

/// Like [`entity`], but some have a value that no excerpt holds, and some are outsized in the indexes of that property.
pub fn awkward_entity(rng: &mut Rng) -> pb::Entity {
    let (mut entity, long) = (entity(rng), "x".repeat(1400));
    if rng.u8(..8) == 0 {
        entity
            .properties
            .insert(pick(rng, &["a", "b", "c"]).into(), array([text(&long), scalar(rng), scalar(rng)]));
    }
    if rng.u8(..16) == 0 {
        entity.properties.insert("b".into(), array([text(&long), scalar(rng), scalar(rng)]));
        entity.key = Some(key(&format!("{}/J/{long}/K/{long}", path(rng))));
    }
    entity
}

/// A query with several equalities, some of them on one array, in an order that [`catalog`] has indexes for.
pub fn search(rng: &mut Rng) -> pb::Query {
    let equal = |rng: &mut Rng| filter(pick(rng, &["a", "a", "b", "c"]), Op::Equal, int(rng.i64(0..4)));
    let mut filters = Vec::from_iter((0..pick(rng, &[1, 2, 2, 3])).map(|_| equal(rng)));
    filters.extend((rng.u8(..4) == 0).then(|| comparison(rng, &NAMES)));
    let limit = pick(rng, &[None, None, Some(3)]);
    pb::Query { limit, ..build::query("K/root", "K", filters, pick(rng, &[&[][..], &["-c"]])) }
}

/// A valid mutation of any sort. Its key may be incomplete, or lack its partition.
pub fn mutation(rng: &mut Rng) -> pb::Mutation {
    let mut key = key(&[path(rng), "K/root".into(), "K/root".into(), "K/root/J".into()][rng.usize(..4)]);
    key.partition_id.take_if(|_| rng.bool());
    let is_complete = key.path.iter().all(|element| element.id_type.is_some());
    let entity = pb::Entity { key: Some(key.clone()), ..entity(rng) };
    let operation = match rng.u8(..8) {
        0 if is_complete => return build::mutation(Operation::Delete(key)),
        1 if is_complete => Operation::Update(entity),
        2 => Operation::Insert(entity),
        _ => Operation::Upsert(entity),
    };
    let transform = |rng: &mut Rng| {
        let values =
            pb::ArrayValue { values: vec![scalar(rng), double(2.0), embedded(&[("x", scalar(rng))])] };
        let transforms = [
            TransformType::Increment(int(1)),
            TransformType::Maximum(double(2.0)),
            TransformType::Minimum(pb::Value { exclude_from_indexes: true, meaning: 7, ..int(-1) }),
            TransformType::SetToServerValue(1),
            TransformType::AppendMissingElements(values.clone()),
            TransformType::RemoveAllFromArray(values),
        ];
        let property = pick(rng, &["a", "a.x", "d", "e", "e.x", "e\\.x"]).into();
        pb::PropertyTransform { property, transform_type: Some(pick(rng, &transforms)) }
    };
    let detection = pick(rng, &[Detection::BaseVersion(0), Detection::UpdateTime(timestamp(1_000_001))]);
    let detection = (rng.u8(..8) == 0).then_some(detection);
    pb::Mutation {
        operation: Some(operation),
        property_mask: mask_paths(rng).filter(|_| rng.bool()),
        property_transforms: (0..pick(rng, &[0, 0, 1, 3])).map(|_| transform(rng)).collect(),
        conflict_resolution_strategy: if detection.is_some() { pick(rng, &[0, 1, 3]) } else { 0 },
        conflict_detection_strategy: detection,
    }
}

fn comparison(rng: &mut Rng, names: &[&str]) -> pb::Filter {
    let name = pick(rng, names);
    let operand = |rng: &mut Rng| match (name, rng.u8(..8)) {
        ("__key__", 0) => value(ValueType::KeyValue(key(pick(rng, &["K/1", "K/roo", "K/root2/K/1", "L/1"])))),
        ("__key__", _) => value(ValueType::KeyValue(key(&path(rng)))),
        _ => scalar(rng),
    };
    let ranges = [Op::LessThan, Op::LessThanOrEqual, Op::GreaterThan, Op::GreaterThanOrEqual, Op::NotEqual];
    match rng.u8(..10) {
        0 => filter(name, Op::In, array([operand(rng), operand(rng)])),
        1 => filter(name, Op::NotIn, array([operand(rng), operand(rng)])),
        2..6 => filter(name, Op::Equal, operand(rng)),
        _ => filter(name, pick(rng, &ranges), operand(rng)),
    }
}

pub fn query(rng: &mut Rng) -> pb::Query {
    let kind = pick(rng, &["K", "K", "K", "K", "K", "K", "J", ""]);
    let mut names = if kind.is_empty() { vec![] } else { NAMES.to_vec() };
    names.push("__key__");
    let mut filters: Vec<_> = (0..pick(rng, &[0, 1, 1, 2, 2, 3])).map(|_| comparison(rng, &names)).collect();
    if filters.len() > 1 && rng.u8(..3) == 0 {
        let split = filters.split_off(1);
        filters = vec![join(Junction::Or, vec![filters.remove(0), join(Junction::And, split)])];
    }
    rng.shuffle(&mut names);
    let sorted = &names[..pick(rng, &[0, 1, 1, 1, 2]).min(names.len())];
    let order: Vec<_> = sorted.iter().map(|name| format!("{}{name}", pick(rng, &["", "-"]))).collect();
    let ancestor = pick(rng, &["K/root", "K/root", "K/root", "K/root/K/1"]);
    let mut query =
        build::query(ancestor, kind, filters, &order.iter().map(String::as_str).collect::<Vec<_>>());
    if rng.u8(..5) == 0 {
        query.distinct_on = names.iter().take(rng.usize(1..3)).map(|name| property(name)).collect();
    }
    if rng.u8(..3) == 0 {
        rng.shuffle(&mut names);
        query.projection = projection(&names[..rng.usize(1..3).min(names.len())]);
    }
    query.offset = pick(rng, &[0, 0, 0, 1, 7]);
    query.limit = pick(rng, &[None, None, Some(0), Some(1), Some(3), Some(20)]);
    query
}

/// Every index of one property, and some of two and three.
pub fn catalog(rng: &mut Rng) -> Catalog {
    let mut lists: Vec<Vec<(&str, bool)>> =
        NAMES.iter().flat_map(|&name| [vec![(name, false)], vec![(name, true)]]).collect();
    lists.extend(["a", "b"].map(|name| vec![(name, false), ("c", true)]));
    for _ in 0..40 {
        let mut list: Vec<_> =
            (0..pick(rng, &[1, 2, 2, 2, 3])).map(|_| (pick(rng, &NAMES), rng.bool())).collect();
        list.extend((rng.u8(..4) == 0).then_some(("__key__", true)));
        lists.push(list);
    }
    let column = |&(name, descending): &(&str, bool)| {
        format!("{{name: {name}, direction: {}}}", if descending { "desc" } else { "asc" })
    };
    let index = |list: &Vec<_>| {
        format!("- {{kind: K, properties: [{}]}}\n", list.iter().map(column).collect::<Vec<_>>().join(", "))
    };
    Catalog::from_yaml(&format!("indexes:\n{}", lists.iter().map(index).collect::<String>())).unwrap()
}

/// A cursor that was damaged on its way, or forged: its seal, which covers only the query, is intact.
pub fn damaged(rng: &mut Rng, cursor: &[u8]) -> Vec<u8> {
    const SEALED: usize = 10;
    let (mut cursor, byte) = (cursor.to_vec(), pick(rng, &[0, 0, 1, 2, 0x70, 0x81, 0x8f, 0xfe, 0xff, 0xff]));
    let place = rng.usize(SEALED..=cursor.len());
    match rng.u8(..7) {
        0 => cursor.truncate(SEALED.max(cursor.len() - 1)),
        1 => cursor.truncate(place),
        2 => cursor.push(byte),
        3 => cursor.insert(place, byte),
        4 => cursor[1] ^= rng.u8(1..4),
        _ => cursor.iter_mut().skip(place).take(1).for_each(|old| *old ^= 1 << rng.u8(..8)),
    }
    cursor
}

/// Paths that repeat, overlap, and lead through values that are no entities.
pub fn mask_paths(rng: &mut Rng) -> Option<pb::PropertyMask> {
    let paths = ["a", "a.x", "b", "e", "e.x", "e.x.y", "e.y", "e\\.x", "padding", "__key__"];
    mask(&(0..rng.u8(..5)).map(|_| pick(rng, &paths)).collect::<Vec<_>>())
}
