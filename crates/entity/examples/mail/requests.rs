//! The encoded requests of `quorate bench mail`, with the same kinds, properties and sizes.

use bytes::Bytes;
use prost::Message;
use quorate_entity::pb::commit_request::{Mode, TransactionSelector};
use quorate_entity::pb::filter::FilterType;
use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::property_filter::Operator;
use quorate_entity::pb::property_transform::TransformType;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{pb, timestamp};

pub const INDEXES: &str =
    "indexes: [{kind: Message, properties: [{name: folder}, {name: time, direction: desc}]}]";
const PROJECT: &str = "bench";

fn partition() -> Option<pb::PartitionId> {
    Some(pb::PartitionId {
        project_id: PROJECT.into(),
        namespace_id: "5eed5eed".into(),
        ..Default::default()
    })
}

/// The key of a user, or of one of its children.
pub fn key(user: usize, child: Option<(&str, u64)>) -> pb::Key {
    let element =
        |(kind, id): (&str, u64)| PathElement { kind: kind.into(), id_type: Some(IdType::Id(id as i64)) };
    let path = [("User", user as u64 + 1)].into_iter().chain(child).map(element).collect();
    pb::Key { partition_id: partition(), path }
}

fn indexed(content: ValueType) -> pb::Value {
    pb::Value { value_type: Some(content), ..Default::default() }
}

fn unindexed(content: ValueType) -> pb::Value {
    pb::Value { exclude_from_indexes: true, ..indexed(content) }
}

fn integer(number: i64) -> pb::Value {
    unindexed(ValueType::IntegerValue(number))
}

/// Letters that compress to about half, because every stretch is followed by a copy of itself.
fn letters(length: usize) -> String {
    let stretch = |_| String::from_iter((0..32).map(|_| fastrand::alphanumeric())).repeat(2);
    let mut letters: String = (0..length.div_ceil(64)).map(stretch).collect();
    letters.truncate(length);
    letters
}

fn entity<const N: usize>(key: pb::Key, properties: [(&str, pb::Value); N]) -> pb::Entity {
    pb::Entity { key: Some(key), properties: properties.map(|(name, value)| (name.to_owned(), value)).into() }
}

pub fn user(user: usize) -> pb::Entity {
    entity(
        key(user, None),
        ["by0", "modseq", "next", "unread"].map(|name| (name, integer(fastrand::i64(1..99)))),
    )
}

pub fn card(key: pb::Key) -> pb::Entity {
    let details = unindexed(ValueType::StringValue(letters(200)));
    entity(key, [("by0", integer(1)), ("modseq", integer(1)), ("details", details)])
}

/// A message's id is its time.
pub fn message(user: usize, id: u64, folder: &str) -> pb::Entity {
    let properties = [
        ("folder", indexed(ValueType::StringValue(folder.into()))),
        ("time", indexed(ValueType::TimestampValue(timestamp(id)))),
        ("unread", unindexed(ValueType::BooleanValue(fastrand::bool()))),
        ("revision", integer(1)),
        ("headers", unindexed(ValueType::StringValue(letters(250)))),
    ];
    entity(key(user, Some(("Message", id))), properties)
}

/// The sizes of bodies follow a log-normal law with a median of 2 KiB.
pub fn body(user: usize, id: u64) -> pb::Entity {
    let normal =
        (-2.0 * (1.0 - fastrand::f64()).ln()).sqrt() * (std::f64::consts::TAU * fastrand::f64()).cos();
    let text = letters((2048.0 * (0.8 * normal).exp()) as usize);
    entity(key(user, Some(("Body", id))), [("text", unindexed(ValueType::BlobValue(text.into())))])
}

pub fn mutation(operation: Operation) -> pb::Mutation {
    pb::Mutation { operation: Some(operation), ..Default::default() }
}

/// Increments four of the user's counters without reading them.
pub fn count_delivery(user: usize) -> pb::Mutation {
    let add_one = |property: &str| pb::PropertyTransform {
        property: property.into(),
        transform_type: Some(TransformType::Increment(integer(1))),
    };
    pb::Mutation {
        property_mask: Some(pb::PropertyMask::default()),
        property_transforms: ["by1", "modseq", "unread", "next"].map(add_one).into(),
        ..mutation(Operation::Upsert(entity(key(user, None), [])))
    }
}

pub fn commit(mutations: Vec<pb::Mutation>) -> Bytes {
    let request = pb::CommitRequest {
        project_id: PROJECT.into(),
        mode: Mode::Transactional.into(),
        transaction_selector: Some(TransactionSelector::Transaction(vec![7; 37].into())),
        mutations,
        ..Default::default()
    };
    request.encode_to_vec().into()
}

pub fn lookup(keys: Vec<pb::Key>) -> Bytes {
    pb::LookupRequest { project_id: PROJECT.into(), keys, ..Default::default() }.encode_to_vec().into()
}

/// The twenty newest messages of the inbox.
pub fn listing(user: usize) -> Bytes {
    let property = |name: &str| Some(pb::PropertyReference { name: name.into() });
    let filter = |name, op: Operator, content| {
        let filter =
            pb::PropertyFilter { property: property(name), op: op.into(), value: Some(indexed(content)) };
        pb::Filter { filter_type: Some(FilterType::PropertyFilter(filter)) }
    };
    let filters = vec![
        filter("__key__", Operator::HasAncestor, ValueType::KeyValue(key(user, None))),
        filter("folder", Operator::Equal, ValueType::StringValue("inbox".into())),
    ];
    let all = pb::CompositeFilter { op: pb::composite_filter::Operator::And.into(), filters };
    let direction = pb::property_order::Direction::Descending.into();
    let query = pb::Query {
        kind: vec![pb::KindExpression { name: "Message".into() }],
        filter: Some(pb::Filter { filter_type: Some(FilterType::CompositeFilter(all)) }),
        order: vec![pb::PropertyOrder { property: property("time"), direction }],
        limit: Some(20),
        ..Default::default()
    };
    let request = pb::RunQueryRequest {
        project_id: PROJECT.into(),
        partition_id: partition(),
        query_type: Some(pb::run_query_request::QueryType::Query(query)),
        ..Default::default()
    };
    request.encode_to_vec().into()
}
