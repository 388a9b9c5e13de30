//! The keys of a group's rows. The group implies the partition and the root, so they are left out.
//!
//! | key | value |
//! |---|---|
//! | `c` id | a primary's [record](crate::Record) of a transaction over several groups |
//! | `d` \[place or number\] | a [page of the record of deletions](crate::write::DeletionPage) |
//! | `e` kind path | the entity, as an encoded `EntityResult` |
//! | `h` | the [head](crate::head::Head) |
//! | `i` number \[ancestor\] values path | an [index row](crate::index::Row), local to a replica |
//! | `i` number 0 path | the one index row of an [outsized](crate::index::Profile::has_outsized) entity |
//! | `i` number 1 step time path | a row of the index by which entities [expire](crate::due) |
//! | `i` number 3 … | a row of an index for queries without an ancestor, which ends with a [`GlobalKey`](crate::GlobalKey) |
//! | `l` number | what the group's [intent](crate::Intent) makes of one entity |
//! | `m` sender | the position of the last [letter](crate::queue) that has come from that group |
//! | `n` number | a letter that the intent sends |
//! | `o` stamp id | an outcome that has no room in the head |
//! | `q` receiver position | a letter in the outbox |
//! | `r` number | a page of the [record of recent changes](crate::write::RecentChanges) |
//! | `u` \[number\] | what the store keeps to undo the slots that are not confirmed, local to a replica |
//!
//! Entities are grouped by kind, so that listing messages never steps over their bodies.

use quorate_protocol::{GroupId, TxnId};

use crate::Corrupt;
use crate::message::Key;
use crate::ordered::{self, END, KEY};
use crate::queue::{OUTBOX_KIND, Position};
use crate::short_bytes::ShortBytes;

/// The kind of the key that stands for a whole group: its child with the id 1.
pub const GROUP_KIND: &str = "__entity_group__";

/// The first byte of the key of a primary's record.
pub const RECORD: u8 = b'c';
/// The first byte of the key of an intent's row.
pub const INTENT: u8 = b'l';
/// The first byte of the key of a sender's mark.
pub const MARK: u8 = b'm';
/// The first byte of the key of an intent's letter.
pub const HELD_LETTER: u8 = b'n';
/// The first byte of the key of a letter in the outbox.
pub const OUTBOX: u8 = b'q';
/// The key of the newest page of deletions, and the beginning of the keys of the others.
pub const DELETIONS: &[u8] = b"d";
/// The first byte of the key of an entity's row.
pub const ENTITY: u8 = b'e';
/// The key of the head's row.
pub const HEAD: &[u8] = b"h";
/// The first byte of the key of an index row.
pub const INDEX: u8 = b'i';
/// The first byte of the key of an outcome's row.
pub const OUTCOME: u8 = b'o';
/// The first byte of the key of a page of recent changes.
pub const RECENT: u8 = b'r';
/// The key of the first row with which the store can undo recent slots, and the beginning of the keys of the others.
pub const UNDO: &[u8] = b"u";

/// What the keys of the rows of one kind begin with. A path follows.
pub fn kind_prefix(kind: impl AsRef<[u8]>) -> ShortBytes {
    let mut row = ShortBytes::new();
    row.push(ENTITY);
    ordered::text(&mut row, kind.as_ref());
    row
}

/// Whether `row` is the key of the row of an entity of this kind.
pub fn is_of_kind(row: &[u8], kind: &[u8]) -> bool {
    matches!(row, [ENTITY, rest @ ..] if ordered::starts_with_text(rest, kind))
}

/// The lineage of an entity: what its own path and the paths of its descendants begin with.
pub fn lineage(key: &Key) -> ShortBytes {
    let mut lineage = ShortBytes::new();
    lineage.push(KEY);
    ordered::elements(&mut lineage, key.path.get(1..).unwrap_or_default());
    lineage
}

/// The same among the entities of all groups, whose paths begin with their roots.
pub fn global_lineage(key: &Key) -> ShortBytes {
    let mut lineage = ShortBytes::new();
    lineage.push(KEY);
    ordered::elements(&mut lineage, &key.path);
    lineage
}

/// The lineage of the ancestor `depth` levels below the root, unless `path` is shorter.
pub fn lineage_at(path: &[u8], depth: u8) -> Option<&[u8]> {
    Some(&path[..=ordered::first_elements(path.get(1..)?, depth)?.len()])
}

/// The path of an entity, which is also its value in the order by `__key__`.
pub fn path(key: &Key) -> ShortBytes {
    let mut path = lineage(key);
    path.push(END);
    path
}

/// The key of an entity's row.
pub fn entity_row(key: &Key) -> ShortBytes {
    let mut row = kind_prefix(key.path.last().map_or(&[][..], |last| last.kind));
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

/// The [`kind_prefix`] that `row` begins with, if it has one.
pub fn kind_of_row(row: &[u8]) -> Option<&[u8]> {
    is_entity(row).then(|| split_entity_row(row).ok()).flatten().map(|(kind, _)| kind)
}

/// Whether `row` is the key of an entity's row.
pub fn is_entity(row: &[u8]) -> bool {
    row.first() == Some(&ENTITY)
}

/// Whether `row` is the key of one of the rows that most writes touch: the head, the first undo row and the root entity.
pub fn is_busy(row: &[u8]) -> bool {
    row == HEAD || row == UNDO || split_entity_row(row).is_ok_and(|(_, path)| path == [KEY, END])
}

/// Whether a row with this key is only ever made and deleted. An outcome is recorded once, and pages are numbered upwards.
pub fn is_never_replaced(row: &[u8]) -> bool {
    matches!(row.first(), Some(&(OUTCOME | RECENT)))
}

/// Whether the replicas of a group must agree on this row. Each has index rows and undo rows of its own.
pub fn is_replicated(row: &[u8]) -> bool {
    row.first() != Some(&INDEX) && !row.starts_with(UNDO)
}

/// What the keys of the rows of one index begin with.
pub fn index_prefix(number: u32) -> ShortBytes {
    let mut row = ShortBytes::new();
    row.push(INDEX);
    ordered::integer(&mut row, i64::from(number));
    row
}

/// What follows the [`index_prefix`] in the key of an index row.
pub fn past_index_prefix(row: &[u8]) -> Option<&[u8]> {
    let [INDEX, length @ 0x80..=0x88, rest @ ..] = row else { return None };
    rest.get(usize::from(length - 0x80)..)
}

/// What the keys of the rows of an index's outsized entities begin with. A path follows.
pub fn outsized_prefix(number: u32) -> ShortBytes {
    ShortBytes::join(&[&index_prefix(number), &[0]])
}

/// The key of an outcome's row. Outcomes sort by age, so the oldest are found without looking at the others.
pub fn outcome_row(begun: u64, id: &[u8]) -> ShortBytes {
    ShortBytes::join(&[&[OUTCOME], &begun.to_be_bytes(), id])
}

/// The stamp in the key of an outcome's row.
pub fn outcome_stamp(row: &[u8]) -> Result<u64, Corrupt> {
    let stamp = row.get(1..).and_then(<[u8]>::first_chunk).ok_or(Corrupt("the key of an outcome"))?;
    Ok(u64::from_be_bytes(*stamp))
}

/// The key of the record of a transaction over several groups.
pub fn record_row(txn: TxnId) -> Vec<u8> {
    [&[RECORD][..], &txn.0].concat()
}

/// The key of one of an intent's rows.
pub fn intent_row(number: u32) -> Vec<u8> {
    [&[INTENT][..], &number.to_be_bytes()].concat()
}

/// Whether a mutation of the entity with this row sends a letter.
pub fn is_letter(row: &[u8]) -> bool {
    row.get(1) == OUTBOX_KIND.first() && is_of_kind(row, OUTBOX_KIND)
}

/// The key of a receiver's mark for this sender.
pub fn mark_row(sender: GroupId) -> Vec<u8> {
    [&[MARK][..], &sender.0].concat()
}

/// The key of one of an intent's letters.
pub fn held_letter_row(number: u32) -> Vec<u8> {
    [&[HELD_LETTER][..], &number.to_be_bytes()].concat()
}

/// The key of a letter in the outbox.
pub fn outbox_row(receiver: GroupId, Position { version, place }: Position) -> Vec<u8> {
    [&[OUTBOX][..], &receiver.0, &version.to_be_bytes(), &place.to_be_bytes()].concat()
}

/// Undoes [`outbox_row`].
pub fn split_outbox_row(row: &[u8]) -> Result<(GroupId, Position), Corrupt> {
    let split = || {
        let (receiver, rest) = row.strip_prefix(&[OUTBOX])?.split_first_chunk()?;
        let (version, place) = rest.split_first_chunk()?;
        let (version, place) = (u64::from_be_bytes(*version), u32::from_be_bytes(place.try_into().ok()?));
        Some((GroupId(*receiver), Position { version, place }))
    };
    split().ok_or(Corrupt("the key of a queued message"))
}

/// The key of a page of recent changes.
pub fn recent_row(number: u64) -> Vec<u8> {
    [&[RECENT][..], &number.to_be_bytes()].concat()
}

/// The key of the full page of deletions that has this place in their ring.
pub fn deletions_row(place: u8) -> Vec<u8> {
    [DELETIONS, &[place]].concat()
}

/// The key of the full page of deletions that has this number, unless it lies in the ring.
pub fn listed_deletions_row(number: u64) -> Vec<u8> {
    [DELETIONS, &number.to_be_bytes()].concat()
}

/// Whether a mutation of the entity with this row orders the erasure of its group.
pub fn is_erasure(row: &[u8]) -> bool {
    row.get(1) == GROUP_KIND.as_bytes().first() && is_of_kind(row, GROUP_KIND.as_bytes())
}

/// The hash that stands for an entity's row among the results of a transaction's query, and in the record of deletions.
/// It is cryptographic, because clients choose the keys, and a collision is a false conflict.
pub fn row_hash(row: &[u8]) -> [u8; 8] {
    crate::codec::strong_hash(row)
}

/// The hash that stands for an entity's row, or for a kind's prefix, in a
/// [`Footprint`](quorate_protocol::Footprint). Nodes compare these, so the function is part of the format.
pub fn footprint(row: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(row) as u32
}
