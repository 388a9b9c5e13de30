//! What a call is about, in words for an operator. Only the few calls that are logged or shown get decoded for this.

use prost::Message;
use quorate_entity::global::GlobalQuery;
use quorate_entity::pb::{self, filter::FilterType, mutation::Operation, value::ValueType};
use quorate_entity::weight::Weighed;
use quorate_entity::{Read, Scope, describe};
use quorate_trace::shown;

use crate::envelope::Part;
use crate::request::Request;
use crate::{MAX_INLINE_WEIGHT, Method};

/// Each of its texts is fit to be [`shown`], and empty if it is not known.
#[derive(Default)]
pub struct Subject {
    /// The shape of its query, or else its method.
    pub what: String,
    /// Its project.
    pub project: String,
    /// The root of its first key, or of its ancestor.
    pub root: String,
}

impl Subject {
    /// That of an encoded request of so many `bytes`. It may be malformed, or left out for its size.
    pub fn of(method: Method, request: &[u8], bytes: usize) -> Subject {
        let is_light = !Part::Request(method).outweighs(request, MAX_INLINE_WEIGHT);
        let decoded = (is_light && !request.is_empty()).then(|| Request::decode(method, request).ok());
        let Some((request, [project, database])) = decoded.flatten() else {
            return Subject { what: format!("{method:?} of {bytes} bytes"), ..Subject::default() };
        };
        let scope = Scope::new(&project, &database).ok();
        let outline = |read: Option<(_, Read)>| read.map(|(_, read)| read.outline().to_string());
        let (what, key) = match request {
            Request::Lookup(it) => {
                (Some(format!("Lookup of {} keys", it.keys.len())), it.keys.into_iter().next())
            }
            Request::Commit(it) => (
                Some(format!("Commit of {} mutations", it.mutations.len())),
                it.mutations.into_iter().next().and_then(key_of),
            ),
            Request::RunQuery(pb::RunQueryRequest {
                query_type: Some(pb::run_query_request::QueryType::Query(query)),
                partition_id,
                ..
            }) => {
                let key = query.filter.as_ref().and_then(ancestor);
                let (partition, encoded) = (partition_id.as_ref(), query.encode_to_vec());
                let global = |it| GlobalQuery::parse_query(it, partition, &encoded, None, Default::default());
                let read = scope.and_then(|it| Read::query(it, partition, query, None).ok());
                (outline(read).or_else(|| Some(global(scope?).ok()?.outline().to_string())), key)
            }
            Request::RunAggregationQuery(pb::RunAggregationQueryRequest {
                query_type: Some(pb::run_aggregation_query_request::QueryType::AggregationQuery(query)),
                partition_id,
                ..
            }) => {
                let key = query.query_type.as_ref().and_then(
                    |pb::aggregation_query::QueryType::NestedQuery(it)| it.filter.as_ref().and_then(ancestor),
                );
                let partition = partition_id.as_ref();
                let read = scope.and_then(|it| Read::aggregation(it, partition, query.clone()).ok());
                let global = |it| GlobalQuery::aggregation(it, partition, query);
                (outline(read).or_else(|| Some(global(scope?).ok()?.outline().to_string())), key)
            }
            _ => (None, None),
        };
        let what = shown(&what.unwrap_or_else(|| format!("{method:?}")));
        Subject { what, project: shown(&project), root: key.map(name_of_root).unwrap_or_default() }
    }
}

/// The root of a key, such as `User/ada`, with its database and its namespace unless those are the default ones.
pub fn name_of_root(mut key: pb::Key) -> String {
    key.path.truncate(1);
    let pb::PartitionId { database_id, namespace_id, .. } = key.partition_id.take().unwrap_or_default();
    let places =
        [("database", database_id), ("namespace", namespace_id)].into_iter().filter(|it| !it.1.is_empty());
    shown(&places.fold(describe(&key), |name, (sort, id)| format!("{name} in {sort} {id}")))
}

fn key_of(mutation: pb::Mutation) -> Option<pb::Key> {
    match mutation.operation? {
        Operation::Insert(entity) | Operation::Update(entity) | Operation::Upsert(entity) => entity.key,
        Operation::Delete(key) => Some(key),
    }
}

fn ancestor(filter: &pb::Filter) -> Option<pb::Key> {
    match filter.filter_type.as_ref()? {
        FilterType::CompositeFilter(all) => all.filters.iter().find_map(ancestor),
        FilterType::PropertyFilter(it) => match (it.op(), it.value.as_ref()?.value_type.as_ref()?) {
            (pb::property_filter::Operator::HasAncestor, ValueType::KeyValue(key)) => Some(key.clone()),
            _ => None,
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_without_an_ancestor_has_its_shape() {
        let query =
            pb::Query { kind: vec![pb::KindExpression { name: "Message".into() }], ..Default::default() };
        let count = pb::aggregation_query::Aggregation {
            operator: Some(pb::aggregation_query::aggregation::Operator::Count(Default::default())),
            ..Default::default()
        };
        let counting = pb::AggregationQuery {
            aggregations: vec![count],
            query_type: Some(pb::aggregation_query::QueryType::NestedQuery(query.clone())),
        };
        let listing = pb::RunQueryRequest {
            project_id: "mail".into(),
            query_type: Some(pb::run_query_request::QueryType::Query(query)),
            ..Default::default()
        };
        let counting = pb::RunAggregationQueryRequest {
            project_id: "mail".into(),
            query_type: Some(pb::run_aggregation_query_request::QueryType::AggregationQuery(counting)),
            ..Default::default()
        };
        for (method, request) in [
            (Method::RunQuery, listing.encode_to_vec()),
            (Method::RunAggregationQuery, counting.encode_to_vec()),
        ] {
            let Subject { what, .. } = Subject::of(method, &request, request.len());
            assert!(what.contains("of Message"), "{what}");
        }
    }
}
