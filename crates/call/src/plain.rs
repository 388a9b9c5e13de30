//! Telling a *plain* read from its bytes: a small current read of one group, outside a transaction. Nearly all calls are such.
//!
//! This only recognizes the encodings that clients usually send, and says nothing of any other. It does not check the request,
//! which the node that answers it does. The group serves only to choose that node.

use quorate_entity::Scope;
use quorate_protocol::GroupId;

use crate::envelope::next_field;
use crate::prepare::{Bulk, contents_of};
use crate::request::Method;

/// A longer request may be heavy.
const MAX_BYTES: usize = 2 << 10;
/// `read_options` that ask for `STRONG`.
const STRONG: &[u8] = b"\x08\x01";
/// A composite filter's operator `AND`.
const AND: &[u8] = b"\x08\x01";
/// The property `__key__`, and the operator `HAS_ANCESTOR`.
const HAS_ANCESTOR: &[u8] = b"\x0a\x09\x12\x07__key__\x10\x0b";
/// Clients put the ancestor's filter beside the others, or beside a composite of them.
const MAX_DEPTH: u32 = 2;

/// The project and the group of a request that is a plain read, if it is valid at all.
pub fn target_of(method: Method, request: &[u8]) -> Option<(&str, GroupId)> {
    target_if(method, request, |options| matches!(options, [] | STRONG))
}

/// The same for a read that would be plain but for its `read_options`, as a transaction's is.
pub fn target_with_any_options(method: Method, request: &[u8]) -> Option<(&str, GroupId)> {
    target_if(method, request, |_| true)
}

fn target_if(method: Method, mut request: &[u8], takes: impl Fn(&[u8]) -> bool) -> Option<(&str, GroupId)> {
    (request.len() <= MAX_BYTES).then_some(())?;
    let (mut project, mut database, mut keys) = (&[][..], &[][..], Bulk::new());
    while !request.is_empty() {
        match (method, next_field(&mut request)?) {
            (_, (1, Some(options))) if takes(options) => {}
            (_, (8, Some(name))) => project = name,
            (_, (9, Some(name))) => database = name,
            (Method::Lookup, (3, Some(key))) => keys.push(key),
            (Method::RunQuery, (3, Some(query))) if keys.is_empty() => keys.push(ancestor_of(query)?),
            // The property masks, and a query's partition.
            (Method::Lookup, (5, Some(_))) | (Method::RunQuery, (2 | 10, Some(_))) => {}
            _ => return None,
        }
    }
    let project = str::from_utf8(project).ok()?;
    let scope = Scope::new(project, str::from_utf8(database).ok()?).ok()?;
    let mut groups = keys.iter().map(|key| scope.group_of_encoded(key));
    let first = groups.next()??;
    groups.all(|group| group == Some(first)).then_some((project, first))
}

/// The encoded key of a query's ancestor. A query of metadata has none that counts, since it reads no group.
fn ancestor_of(query: &[u8]) -> Option<&[u8]> {
    let mut kinds = contents_of(query, 3).flat_map(|kind| contents_of(kind, 1));
    let mut filters = contents_of(query, 4);
    let (filter, None) = (filters.next()?, filters.next()) else { return None };
    ancestor_in(filter, MAX_DEPTH).filter(|_| !kinds.any(|name| name.starts_with(b"__")))
}

fn ancestor_in(filter: &[u8], depth: u32) -> Option<&[u8]> {
    if let Some(comparison) = only_field(filter, 2) {
        return only_field(only_field(comparison.strip_prefix(HAS_ANCESTOR)?, 3)?, 5);
    }
    let parts = only_field(filter, 1)?.strip_prefix(AND).filter(|_| depth > 0)?;
    contents_of(parts, 2).find_map(|part| ancestor_in(part, depth - 1))
}

/// The content of a message's only field, if that has this number.
fn only_field(mut message: &[u8], number: u32) -> Option<&[u8]> {
    let (found, content) = next_field(&mut message)?;
    content.filter(|_| found == number && message.is_empty())
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::pb::read_options::ConsistencyType;
    use quorate_entity::pb::{self, filter::FilterType, run_query_request::QueryType, value::ValueType};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::Library;
    use crate::relay::{Intent, examine};

    fn key(root: i64) -> pb::Key {
        let path = vec![PathElement { kind: "User".into(), id_type: Some(IdType::Id(root)) }];
        pb::Key { partition_id: None, path }
    }

    fn lookup(roots: &[i64], consistency_type: Option<ConsistencyType>) -> (Method, Vec<u8>) {
        let (keys, read_options) =
            (roots.iter().copied().map(key).collect(), Some(pb::ReadOptions { consistency_type }));
        (
            Method::Lookup,
            pb::LookupRequest { project_id: "mail".into(), keys, read_options, ..Default::default() }
                .encode_to_vec(),
        )
    }

    fn comparison(name: &str, op: i32, value: ValueType) -> pb::Filter {
        let (property, value) = (
            pb::PropertyReference { name: name.into() },
            pb::Value { value_type: Some(value), ..Default::default() },
        );
        let filter = pb::PropertyFilter { property: Some(property), op, value: Some(value) };
        pb::Filter { filter_type: Some(FilterType::PropertyFilter(filter)) }
    }

    fn query(kind: &str, junction: i32, root: Option<i64>) -> (Method, Vec<u8>) {
        let ancestor = root.map(|root| comparison("__key__", 11, ValueType::KeyValue(key(root))));
        let filters =
            [comparison("read", 5, ValueType::BooleanValue(true))].into_iter().chain(ancestor).collect();
        let filter_type = Some(FilterType::CompositeFilter(pb::CompositeFilter { op: junction, filters }));
        let kind = vec![pb::KindExpression { name: kind.into() }];
        let query = pb::Query {
            kind,
            filter: Some(pb::Filter { filter_type }),
            limit: Some(20),
            ..Default::default()
        };
        let query_type = Some(QueryType::Query(query));
        (
            Method::RunQuery,
            pb::RunQueryRequest { project_id: "mail".into(), query_type, ..Default::default() }
                .encode_to_vec(),
        )
    }

    fn plain_ones() -> [(Method, Vec<u8>); 3] {
        [
            lookup(&[1], None),
            lookup(&[1, 1], Some(ConsistencyType::ReadConsistency(1))),
            query("Message", 1, Some(1)),
        ]
    }

    fn others() -> [(Method, Vec<u8>); 8] {
        [
            lookup(&[], None),
            lookup(&[1, 2], None),
            lookup(&[1], Some(ConsistencyType::ReadConsistency(2))),
            lookup(&[1], Some(ConsistencyType::Transaction("id".into()))),
            lookup(&[1], Some(ConsistencyType::NewTransaction(Default::default()))),
            query("Message", 1, None),
            query("Message", 2, Some(1)),
            query("__property__", 1, Some(1)),
        ]
    }

    #[test]
    fn only_current_reads_of_one_group_are_plain() {
        assert!(plain_ones().iter().all(|(method, request)| target_of(*method, request).is_some()));
        assert!(others().iter().all(|(method, request)| target_of(*method, request).is_none()));
    }

    #[test]
    fn whatever_is_taken_for_plain_is_invalid_or_just_that_to_the_whole_check() {
        let (mut random, mut valid) = (StdRng::seed_from_u64(86), 0);
        let all = Vec::from_iter(plain_ones().into_iter().chain(others()));
        for _ in 0..200_000 {
            let (method, mut request) = all[random.random_range(..all.len())].clone();
            if random.random_bool(0.3) {
                request.extend(&all[random.random_range(..all.len())].1);
            }
            for _ in 0..random.random_range(0..3) {
                let place = random.random_range(..request.len());
                request[place] ^= 1 << random.random_range(0..8);
            }
            let Some((project, group)) = target_of(method, &request) else { continue };
            let Ok(examined) = examine(method, &request.clone().into(), Library::None, None) else {
                continue;
            };
            let is_current =
                examined.handle.is_none() && examined.begins.is_none() && examined.sight.is_none();
            assert!(is_current && !examined.is_global && examined.database[0] == project, "{request:?}");
            assert!(
                matches!(examined.intent, Intent::Read(it, others) if it == group && others.is_empty()),
                "{request:?}"
            );
            valid += 1;
        }
        assert!(valid > 10_000, "{valid}");
    }
}
