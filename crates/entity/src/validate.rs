//! Validating bytes that this replica has not written itself: a peer's rows, and the entities in the log.
//!
//! An entity that reads or indexes could not use would stop every replica that stored it, so none may
//! reach a row.

use crate::head::Head;
use crate::message::{Content, Irregular, Key, Nesting, Value, array_items, field, wire};
use crate::stored::{self, Stored};
use crate::{Corrupt, Outcome, index, layout};

/// Checks that reads and writes could make sense of a row. Every row that they write passes.
///
/// It sees one row alone, so it cannot tell whether an index agrees with the entities.
pub fn validate_row(key: &[u8], value: &[u8]) -> Result<(), Corrupt> {
    match key {
        layout::HEAD => Head::decode(value).map(drop),
        [layout::ENTITY, ..] => layout::split_entity_row(key).and_then(|_| validate_entity_row(value)),
        [layout::INDEX, ..] => match index::Row::parse(value)? {
            row if row.path_length > key.len() => Err(Corrupt("an index row")),
            row => row.covered.map_or(Ok(()), validate_entity_row),
        },
        [layout::OUTCOME, ..] => {
            layout::outcome_stamp(key).and_then(|_| Outcome::decode_stored(value).map(drop))
        }
        _ if key.starts_with(layout::DELETIONS) => crate::write::DeletionPage::decode(value).map(drop),
        [layout::RECENT, ..] => crate::write::decode_page(value).map(drop),
        [layout::RECORD, ..] => crate::Record::decode(value).map(drop),
        [layout::INTENT, ..] => {
            let (row, entity) = crate::write::decode_revision(value)?;
            layout::split_entity_row(row).and_then(|_| entity.map_or(Ok(()), validate_entity_row))
        }
        [layout::MARK, ..] => crate::Position::of_mark(value).map(drop),
        [layout::HELD_LETTER, ..] => validate_letter(value),
        [layout::OUTBOX, ..] => layout::split_outbox_row(key).and_then(|_| validate_letter(value)),
        // Only the store reads these, and it checks them then.
        _ if key.starts_with(layout::UNDO) => Ok(()),
        _ => Err(Corrupt("the key of a row")),
    }
}

fn validate_letter(letter: &[u8]) -> Result<(), Corrupt> {
    crate::queue::Letter::open(letter)?;
    is_valid_entity(letter).then_some(()).ok_or(stored::DAMAGED)
}

fn validate_entity_row(row: &[u8]) -> Result<(), Corrupt> {
    let stored = Stored::parse(row)?;
    stored.created()?;
    is_valid_entity(stored.entity).then_some(()).ok_or(stored::DAMAGED)
}

/// Whether an encoded `Entity` can be stored: it is regular throughout, it begins with a key, its
/// properties have names that rise, and all of its values have content. Every entity in normal form passes.
pub(crate) fn is_valid_entity(entity: &[u8]) -> bool {
    validate_entity(entity, Nesting::OUTERMOST) == Ok(true)
}

/// Whether an encoded `Value` could be part of an entity that passes [`is_valid_entity`].
pub(crate) fn is_valid_value(value: &[u8]) -> bool {
    validate_value(value, Nesting::OUTERMOST).is_ok()
}

/// Returns whether the entity has a key.
fn validate_entity(mut entity: &[u8], nesting: Nesting) -> Result<bool, Irregular> {
    let key = match entity.first() {
        Some(first) if u32::from(first >> 3) == field::KEY => {
            Some(wire::take_delimited(&mut entity, field::KEY).ok_or(Irregular)?)
        }
        _ => None,
    };
    key.map_or(Ok(()), |key| Key::parse_within(key, nesting).map(drop))?;
    let mut last_name = &[][..];
    while !entity.is_empty() {
        let (name, value) = stored::take_property(&mut entity).ok_or(Irregular)?;
        if !last_name.iter().lt(name) {
            return Err(Irregular);
        }
        last_name = wire::utf8(name)?;
        validate_value(value, nesting.inner()?.inner()?)?;
    }
    Ok(key.is_some())
}

fn validate_value(value: &[u8], nesting: Nesting) -> Result<(), Irregular> {
    match Value::parse(value)?.content.ok_or(Irregular)? {
        Content::Timestamp(_) | Content::Point(_) => nesting.inner().map(drop),
        Content::Key(key) => Key::parse_within(key, nesting).map(drop),
        Content::Entity(entity) => validate_entity(entity, nesting.inner()?).map(drop),
        Content::Array(array) => {
            let nesting = nesting.inner()?;
            array_items(array).try_for_each(|item| validate_value(item?, nesting.inner()?))
        }
        _ => Ok(()),
    }
}
