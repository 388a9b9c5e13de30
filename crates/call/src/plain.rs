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
pub fn target_of(method: Method, mut request: &[u8]) -> Option<(&str, GroupId)> {
    (request.len() <= MAX_BYTES).then_some(())?;
    let (mut project, mut database, mut keys) = (&[][..], &[][..], Bulk::new());
    while !request.is_empty() {
        match (method, next_field(&mut request)?) {
            (_, (1, Some([] | STRONG))) => {}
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
