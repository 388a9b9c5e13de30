//! Short ways to write keys, values, mutations and queries. Values are unindexed unless asked.

use bytes::Bytes;

use super::pb::{self, filter::FilterType, key::path_element::IdType, mutation::Operation, value::ValueType};

pub use pb::property_filter::Operator;

pub const PROJECT: &str = "bench";

pub fn root(namespace: &str, kind: &str, id: i64) -> pb::Key {
    let partition =
        pb::PartitionId { project_id: PROJECT.into(), namespace_id: namespace.into(), ..Default::default() };
    pb::Key { partition_id: Some(partition), path: vec![element(kind, id)] }
}

pub fn child(mut parent: pb::Key, kind: &str, id: i64) -> pb::Key {
    parent.path.push(element(kind, id));
    parent
}

fn element(kind: &str, id: i64) -> pb::key::PathElement {
    pb::key::PathElement { kind: kind.into(), id_type: Some(IdType::Id(id)) }
}

fn value(value: ValueType) -> pb::Value {
    pb::Value { meaning: 0, exclude_from_indexes: true, value_type: Some(value) }
}

pub fn indexed(value: pb::Value) -> pb::Value {
    pb::Value { exclude_from_indexes: false, ..value }
}

pub fn boolean(flag: bool) -> pb::Value {
    value(ValueType::BooleanValue(flag))
}

pub fn integer(number: i64) -> pb::Value {
    value(ValueType::IntegerValue(number))
}

pub fn text(text: &str) -> pb::Value {
    value(ValueType::StringValue(text.into()))
}

pub fn blob(bytes: Bytes) -> pb::Value {
    value(ValueType::BlobValue(bytes))
}

pub fn timestamp(micros: i64) -> pb::Value {
    let (seconds, nanos) = (micros / 1_000_000, (micros % 1_000_000 * 1000) as i32);
    value(ValueType::TimestampValue(prost_types::Timestamp { seconds, nanos }))
}

/// Asks for the next number from this property of the group's root.
pub fn next_number(counter: &str) -> pb::Value {
    let properties = [("__next__".to_owned(), text(counter))].into();
    value(ValueType::EntityValue(pb::Entity { key: None, properties }))
}

pub fn entity<'a>(key: pb::Key, properties: impl IntoIterator<Item = (&'a str, pb::Value)>) -> pb::Entity {
    let properties = properties.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
    pb::Entity { key: Some(key), properties }
}

fn mutation(operation: Operation) -> pb::Mutation {
    pb::Mutation { operation: Some(operation), ..Default::default() }
}

pub fn insert(entity: pb::Entity) -> pb::Mutation {
    mutation(Operation::Insert(entity))
}

pub fn upsert(entity: pb::Entity) -> pb::Mutation {
    mutation(Operation::Upsert(entity))
}

pub fn delete(key: pb::Key) -> pb::Mutation {
    mutation(Operation::Delete(key))
}

/// Adds one to each property, and leaves the entity's others as they are.
pub fn increment(key: pb::Key, properties: &[&str]) -> pb::Mutation {
    let add_one = |&property: &&str| pb::PropertyTransform {
        property: property.into(),
        transform_type: Some(pb::property_transform::TransformType::Increment(integer(1))),
    };
    pb::Mutation {
        property_mask: Some(pb::PropertyMask::default()),
        property_transforms: properties.iter().map(add_one).collect(),
        ..upsert(entity(key, []))
    }
}

/// An ancestor query, being built.
#[derive(Clone)]
pub struct Query {
    pub(super) partition: Option<pb::PartitionId>,
    filters: Vec<pb::Filter>,
    query: pb::Query,
}

impl Query {
    pub fn new(ancestor: pb::Key, kind: &str) -> Query {
        let query = pb::Query { kind: vec![pb::KindExpression { name: kind.into() }], ..Default::default() };
        let all = Query { partition: ancestor.partition_id.clone(), filters: Vec::new(), query };
        all.filter("__key__", Operator::HasAncestor, value(ValueType::KeyValue(ancestor)))
    }

    pub fn filter(mut self, property: &str, operator: Operator, value: pb::Value) -> Query {
        let filter = pb::PropertyFilter {
            property: reference(property),
            op: operator.into(),
            value: Some(indexed(value)),
        };
        self.filters.push(pb::Filter { filter_type: Some(FilterType::PropertyFilter(filter)) });
        self
    }

    #[cfg(test)]
    pub fn highest(mut self, count: usize, property: &str) -> Query {
        let direction = pb::property_order::Direction::Descending.into();
        self.query.order.push(pb::PropertyOrder { property: reference(property), direction });
        self.query.limit = Some(count as i32);
        self
    }

    pub(super) fn after(mut self, cursor: Bytes) -> Query {
        self.query.start_cursor = cursor;
        self
    }

    pub fn build(self) -> pb::Query {
        let all =
            pb::CompositeFilter { op: pb::composite_filter::Operator::And.into(), filters: self.filters };
        pb::Query {
            filter: Some(pb::Filter { filter_type: Some(FilterType::CompositeFilter(all)) }),
            ..self.query
        }
    }
}

fn reference(name: &str) -> Option<pb::PropertyReference> {
    Some(pb::PropertyReference { name: name.into() })
}
