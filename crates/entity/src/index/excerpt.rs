//! Excerpts. An index row holds a large entity's key and short indexed values, so that sums, filters and projections
//! need not read the rest. An excerpt has the form of an entity's row, so the same code reads both.

use bytes::Bytes;

use crate::Corrupt;
use crate::indexed::Outline;
use crate::stored::{self, Stored};

/// A longer value is left out.
const MAX_VALUE_BYTES: usize = 128;
/// The encoded `Value` that stands for one that is left out: a null with meaning 18, which no entity can have.
const LEFT_OUT: &[u8] = &[0x58, 0, 0x70, 18];

/// The excerpt of the entity in a row.
pub fn of(row: &[u8]) -> Result<Bytes, Corrupt> {
    let stored = Stored::parse(row)?;
    let mut excerpt = stored::key_only(stored.encoded_key()?);
    for (name, value) in stored::properties(stored.entity).filter(|(_, value)| !Outline::of(value).excluded) {
        stored::copy_property(
            &mut excerpt,
            name,
            if value.len() <= MAX_VALUE_BYTES { value } else { LEFT_OUT },
        );
    }
    stored.with_entity(&excerpt)
}

/// Whether an excerpt has all the indexed values that its entity has under these names.
pub fn has_all<'a>(excerpt: &[u8], names: impl Iterator<Item = &'a str> + Clone) -> Result<bool, Corrupt> {
    let leads_into =
        |name: &str, property| matches!(name.as_bytes().strip_prefix(property), Some([] | [b'.', ..]));
    let mut left_out =
        stored::properties(Stored::parse(excerpt)?.entity).filter(|(_, value)| *value == LEFT_OUT);
    Ok(!left_out.any(|(property, _)| names.clone().any(|name| leads_into(name, property))))
}
