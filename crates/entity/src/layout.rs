//! The keys of a group's rows. The group implies the partition and the root, so they are left out.
//!
//! | key | value |
//! |---|---|
//! | `e` kind path | the entity, as an encoded `EntityResult` |
//! | `h` | the [head](crate::head::Head) |
//! | `i` number \[ancestor\] values path | an [index row](crate::index::Row), local to a replica |
//! | `o` stamp id | an outcome that has no room in the head |
//! | `r` number | a page of the [record of recent changes](crate::write::RecentChanges) |
//!
//! Entities are grouped by kind, so that listing messages never steps over their bodies.

use quorate_protocol::TxnId;

use crate::ordered::{self, END, KEY};
use crate::{Corrupt, pb};

pub const ENTITY: u8 = b'e';
pub const HEAD: &[u8] = b"h";
pub const INDEX: u8 = b'i';
pub const OUTCOME: u8 = b'o';
pub const RECENT: u8 = b'r';

/// What the rows of one kind begin with. A path follows.
pub fn kind_prefix(kind: &str) -> Vec<u8> {
    let mut row = Vec::with_capacity(kind.len() + 40);
    row.push(ENTITY);
    ordered::text(&mut row, kind.as_bytes());
    row
}

/// What the paths of an entity and of its descendants begin with.
pub fn lineage(key: &pb::Key) -> Vec<u8> {
    let mut lineage = vec![KEY];
    ordered::elements(&mut lineage, key.path.get(1..).unwrap_or_default());
    lineage
}

/// The lineage of the ancestor `depth` levels below the root, unless `path` is shorter.
pub fn lineage_at(path: &[u8], depth: u8) -> Option<&[u8]> {
    Some(&path[..=ordered::first_elements(path.get(1..)?, depth)?.len()])
}

/// The path of an entity, which is also its value in the order by `__key__`.
pub fn path(key: &pb::Key) -> Vec<u8> {
    let mut path = lineage(key);
    path.push(END);
    path
}

pub fn entity_row(key: &pb::Key) -> Vec<u8> {
    let mut row = kind_prefix(key.path.last().map_or("", |last| &last.kind));
    row.push(KEY);
    ordered::elements(&mut row, key.path.get(1..).unwrap_or_default());
    row.push(END);
    row
}

/// The [`kind_prefix`] and the [`path`] of an entity's row.
pub fn split_entity_row(row: &[u8]) -> Result<(&[u8], &[u8]), Corrupt> {
    match ordered::past_text(row) {
        Some(path) if row[0] == ENTITY => Ok(row.split_at(row.len() - path.len())),
        _ => Err(Corrupt("the key of an entity's row")),
    }
}

/// Whether it is the key of an entity's row.
pub fn is_entity(row: &[u8]) -> bool {
    row.first() == Some(&ENTITY)
}

/// Whether it is one of the two rows that most writes to a group touch: the head, and the root entity.
pub fn is_busy(row: &[u8]) -> bool {
    row == HEAD || split_entity_row(row).is_ok_and(|(_, path)| path == [KEY, END])
}

pub fn index_prefix(number: u32) -> Vec<u8> {
    let mut row = Vec::with_capacity(64);
    row.push(INDEX);
    ordered::integer(&mut row, i64::from(number));
    row
}

/// Outcomes sort by age, so the oldest are found without looking at the others.
pub fn outcome_row(begun: u64, id: TxnId) -> Vec<u8> {
    [&[OUTCOME][..], &begun.to_be_bytes(), &id.0].concat()
}

pub fn outcome_stamp(row: &[u8]) -> Result<u64, Corrupt> {
    let stamp = row.get(1..).and_then(<[u8]>::first_chunk).ok_or(Corrupt("the key of an outcome"))?;
    Ok(u64::from_be_bytes(*stamp))
}

pub fn recent_row(number: u64) -> Vec<u8> {
    [&[RECENT][..], &number.to_be_bytes()].concat()
}

/// Stands for an entity's row among the results of a transaction's query.
pub fn row_hash(row: &[u8]) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64(row).to_be_bytes()
}

/// Stands for an entity's row, or a kind's prefix, in a [`Footprint`](quorate_protocol::Footprint).
/// Nodes compare these, so the function is part of the format.
pub fn footprint(row: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(row) as u32
}
