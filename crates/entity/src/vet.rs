//! Looking at rows that this replica has not written itself.

use bytes::Bytes;

use crate::head::Head;
use crate::stored::{self, Stored};
use crate::{Corrupt, Outcome, index, layout};

/// Whether reads and writes could make sense of a row. All that they write passes.
///
/// It sees one row alone, so not whether an index agrees with the entities.
pub fn vet_row(key: &[u8], value: &[u8]) -> Result<(), Corrupt> {
    match key {
        layout::HEAD => Head::decode(value).map(drop),
        [layout::ENTITY, ..] => layout::split_entity_row(key).and_then(|_| vet_entity(value)),
        [layout::INDEX, ..] => match index::Row::parse(value)? {
            row if row.path_length > key.len() => Err(Corrupt("an index row")),
            row => row.covered.map_or(Ok(()), vet_entity),
        },
        [layout::OUTCOME, ..] => layout::outcome_stamp(key).and_then(|_| Outcome::decode(value).map(drop)),
        [layout::RECENT, ..] => crate::write::decode_page(value).map(drop),
        _ => Err(Corrupt("the key of a row")),
    }
}

fn vet_entity(row: &[u8]) -> Result<(), Corrupt> {
    let stored = Stored::parse(row)?;
    stored.created()?;
    stored::is_readable(&Bytes::copy_from_slice(stored.entity)).then_some(()).ok_or(stored::DAMAGED)
}
