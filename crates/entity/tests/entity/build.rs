//! Short ways to write protobuf requests.

use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::pb::mutation::Operation;
pub use quorate_entity::pb::property_filter::Operator as Op;
use quorate_entity::pb::property_transform::TransformType;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Scope, pb};

pub fn scope() -> Scope<'static> {
    Scope::new("mail", "").unwrap()
}

/// From `User/ada/Message/7`. The last id may be left out.
pub fn key(path: &str) -> pb::Key {
    let parts: Vec<_> = path.split('/').collect();
    let id = |id: &&str| id.parse().map_or_else(|_| IdType::Name(id.to_string()), IdType::Id);
    let element = |pair: &[&str]| PathElement { kind: pair[0].into(), id_type: pair.get(1).map(id) };
    let partition = pb::PartitionId { project_id: "mail".into(), ..Default::default() };
    pb::Key { partition_id: Some(partition), path: parts.chunks(2).map(element).collect() }
}

pub fn value(content: ValueType) -> pb::Value {
    pb::Value { value_type: Some(content), ..Default::default() }
}

pub fn int(number: i64) -> pb::Value {
    value(ValueType::IntegerValue(number))
}

pub fn double(number: f64) -> pb::Value {
    value(ValueType::DoubleValue(number))
}

pub fn text(text: &str) -> pb::Value {
    value(ValueType::StringValue(text.into()))
}

pub fn null() -> pb::Value {
    value(ValueType::NullValue(0))
}

pub fn filler(length: usize) -> pb::Value {
    pb::Value { exclude_from_indexes: true, ..text(&"x".repeat(length)) }
}

pub fn array(values: impl IntoIterator<Item = pb::Value>) -> pb::Value {
    value(ValueType::ArrayValue(pb::ArrayValue { values: values.into_iter().collect() }))
}

pub fn embedded(properties: &[(&str, pb::Value)]) -> pb::Value {
    value(ValueType::EntityValue(pb::Entity { key: None, ..entity("", properties) }))
}

pub fn entity(path: &str, properties: &[(&str, pb::Value)]) -> pb::Entity {
    let properties = properties.iter().map(|(name, value)| (name.to_string(), value.clone()));
    pb::Entity { key: Some(key(path)), properties: properties.collect() }
}

pub fn mutation(operation: Operation) -> pb::Mutation {
    pb::Mutation { operation: Some(operation), ..Default::default() }
}

pub fn upsert(path: &str, properties: &[(&str, pb::Value)]) -> pb::Mutation {
    mutation(Operation::Upsert(entity(path, properties)))
}

pub fn insert(path: &str, properties: &[(&str, pb::Value)]) -> pb::Mutation {
    mutation(Operation::Insert(entity(path, properties)))
}

pub fn delete(path: &str) -> pb::Mutation {
    mutation(Operation::Delete(key(path)))
}

pub fn mask(paths: &[&str]) -> Option<pb::PropertyMask> {
    Some(pb::PropertyMask { paths: paths.iter().map(|path| path.to_string()).collect() })
}

/// Changes one property, and leaves the others alone.
pub fn transform(path: &str, property: &str, how: TransformType) -> pb::Mutation {
    let transform = pb::PropertyTransform { property: property.into(), transform_type: Some(how) };
    pb::Mutation { property_mask: mask(&[]), property_transforms: vec![transform], ..upsert(path, &[]) }
}

pub fn increment(path: &str, property: &str) -> pb::Mutation {
    transform(path, property, TransformType::Increment(int(1)))
}

pub fn property(name: &str) -> pb::PropertyReference {
    pb::PropertyReference { name: name.into() }
}

pub fn filter(name: &str, op: Op, value: pb::Value) -> pb::Filter {
    let filter = pb::PropertyFilter { property: Some(property(name)), op: op.into(), value: Some(value) };
    pb::Filter { filter_type: Some(pb::filter::FilterType::PropertyFilter(filter)) }
}

pub fn join(op: pb::composite_filter::Operator, filters: Vec<pb::Filter>) -> pb::Filter {
    let filter = pb::CompositeFilter { op: op.into(), filters };
    pb::Filter { filter_type: Some(pb::filter::FilterType::CompositeFilter(filter)) }
}

/// An empty `kind` means all kinds. A `-` before a property in `order` means descending.
pub fn query(ancestor: &str, kind: &str, mut filters: Vec<pb::Filter>, order: &[&str]) -> pb::Query {
    filters.push(filter("__key__", Op::HasAncestor, value(ValueType::KeyValue(key(ancestor)))));
    let order = order.iter().map(|name| pb::PropertyOrder {
        property: Some(property(name.trim_start_matches('-'))),
        direction: if name.starts_with('-') { 2 } else { 1 },
    });
    pb::Query {
        kind: (!kind.is_empty()).then(|| pb::KindExpression { name: kind.into() }).into_iter().collect(),
        filter: Some(join(pb::composite_filter::Operator::And, filters)),
        order: order.collect(),
        ..Default::default()
    }
}

pub fn projection(names: &[&str]) -> Vec<pb::Projection> {
    names.iter().map(|name| pb::Projection { property: Some(property(name)) }).collect()
}

/// Counts, and sums and averages `name`, as `property_1` to `property_3`.
pub fn aggregation(query: pb::Query, name: &str) -> pb::AggregationQuery {
    use pb::aggregation_query::aggregation::{Avg, Count, Operator, Sum};
    let operators = [
        Operator::Count(Count { up_to: None }),
        Operator::Sum(Sum { property: Some(property(name)) }),
        Operator::Avg(Avg { property: Some(property(name)) }),
    ];
    let unnamed =
        |operator| pb::aggregation_query::Aggregation { alias: String::new(), operator: Some(operator) };
    pb::AggregationQuery {
        aggregations: operators.map(unnamed).into(),
        query_type: Some(pb::aggregation_query::QueryType::NestedQuery(query)),
    }
}

/// Has the group with this root send an upsert or a delete as a message.
pub fn send(mut root: pb::Key, message: pb::Mutation) -> pb::Mutation {
    let (name, content) = match message.operation {
        Some(Operation::Upsert(entity)) => ("upsert", ValueType::EntityValue(entity)),
        Some(Operation::Delete(key)) => ("delete", ValueType::KeyValue(key)),
        other => panic!("{other:?} cannot be sent"),
    };
    root.path.push(pb::key::PathElement { kind: "__outbox__".into(), id_type: None });
    mutation(Operation::Upsert(pb::Entity {
        key: Some(root),
        properties: [(name.into(), value(content))].into(),
    }))
}
