//! The limits on one entity. Masks and transforms meet them inside the log, so they are part of its format.

use serde::{Deserialize, Serialize};

use crate::key::shortened;
use crate::message::{Content, Irregular, Key, Value, array_items, field, wire};
use crate::stored;
use crate::value::MEANING_INDEX_VALUE;
use crate::write::Format;

/// The size of an entity, as Datastore counts it or as it is encoded, whichever is less.
const MAX_ENTITY_BYTES: usize = 1_048_572;
/// Small values take several times as much in protobuf as Datastore counts, and an entity must fit in a reply.
pub const MAX_ENCODED_ENTITY_BYTES: usize = 3 << 20;
const MAX_INDEXED_BYTES: usize = 1500;
const MAX_INDEXED_VALUES: usize = 20_000;
/// How many embedded entities a stored value may lie within.
pub(crate) const MAX_DEPTH: usize = 20;
/// Protobuf libraries decode 100 nested messages. A query's reply and a key at the bottom leave this many, of which
/// an embedded entity takes three, and an array two.
const MAX_MESSAGES: usize = 92;
/// What Datastore counts for an entity, beside its key and its properties.
const ENTITY_OVERHEAD_BYTES: usize = 32;

/// Why an entity cannot be stored. Outcomes hold it, so variants are only ever added.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Excess {
    /// The property with this name has this flaw.
    Property(Vec<u8>, Flaw),
    /// The entity has so many indexed values.
    IndexedValues(usize),
    /// The entity has so many bytes.
    Bytes(usize),
    /// The entity's encoding has so many bytes.
    EncodedBytes(usize),
}

/// Why a value cannot be stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Flaw {
    /// It has the meaning of a projected value.
    FromProjection,
    /// It lies within more than [`MAX_DEPTH`] levels.
    TooDeep,
    /// It is indexed, and longer than [`MAX_INDEXED_BYTES`].
    TooLongToIndex,
    /// It lies within more than [`MAX_MESSAGES`].
    TooDeepToDecode,
}

impl Excess {
    /// Says what is wrong with the entity that has this `name`. See [`Refusal`](crate::write::Refusal) before rewording.
    pub fn describe(&self, name: &str) -> String {
        match self {
            Excess::Property(property, flaw) => {
                let problem = match flaw {
                    Flaw::FromProjection => "came from a projection".to_owned(),
                    Flaw::TooDeep => format!("is nested more than {MAX_DEPTH} deep"),
                    Flaw::TooLongToIndex => format!("is longer than {MAX_INDEXED_BYTES} bytes: exclude it from indexes"),
                    Flaw::TooDeepToDecode => {
                        "is nested too deeply for clients to decode: at most 18 levels can each be an array of entities".into()
                    }
                };
                format!("the property {:?} of {name} {problem}", shortened(property))
            }
            Excess::IndexedValues(count) => format!(
                "{name} has {count} indexed values, and the most is {MAX_INDEXED_VALUES}: exclude some from indexes"
            ),
            Excess::Bytes(bytes) => format!(
                "{name} has {bytes} bytes, and the most is {MAX_ENTITY_BYTES}: split it, or keep large data in a blob store"
            ),
            Excess::EncodedBytes(bytes) => format!(
                "{name} takes {bytes} bytes in protobuf, and the most is {MAX_ENCODED_ENTITY_BYTES}: pack its small values into a blob"
            ),
        }
    }
}

/// Checks an entity in normal form that is about to be stored. Masks and transforms can grow an entity, so
/// this runs again when they are applied. The outer error means that the bytes are damaged.
pub(crate) fn check(entity: &[u8], format: Format) -> Result<Result<(), Excess>, Irregular> {
    let mut indexed = 0;
    for (property, value) in stored::properties(entity) {
        match count_indexed(value, true, Depth { entities: 0, arrays: 0, format }) {
            Ok(count) => indexed += count,
            Err(flaw) => return Ok(Err(Excess::Property(property.into(), flaw.ok_or(Irregular)?))),
        }
    }
    let bytes = match entity.len() {
        encoded if encoded <= MAX_ENTITY_BYTES || format == Format::Four => encoded,
        encoded => encoded.min(ENTITY_OVERHEAD_BYTES + size_of_entity(entity)?),
    };
    Ok(match entity.len() {
        _ if indexed > MAX_INDEXED_VALUES => Err(Excess::IndexedValues(indexed)),
        _ if bytes > MAX_ENTITY_BYTES => Err(Excess::Bytes(bytes)),
        encoded if encoded > MAX_ENCODED_ENTITY_BYTES => Err(Excess::EncodedBytes(encoded)),
        _ => Ok(()),
    })
}

/// What a value lies within.
#[derive(Clone, Copy)]
struct Depth {
    entities: usize,
    arrays: usize,
    format: Format,
}

impl Depth {
    fn checked(self) -> Result<Depth, Flaw> {
        let Depth { entities, arrays, format } = self;
        match entities + if format == Format::Four { arrays } else { 0 } {
            levels if levels > MAX_DEPTH => Err(Flaw::TooDeep),
            _ if 3 * entities + 2 * arrays > MAX_MESSAGES => Err(Flaw::TooDeepToDecode),
            _ => Ok(self),
        }
    }
}

/// Counts the indexed values within an encoded `Value`. `indexed` is false inside an excluded one. It fails with no
/// flaw if the bytes are irregular.
fn count_indexed(value: &[u8], indexed: bool, depth: Depth) -> Result<usize, Option<Flaw>> {
    let value = Value::parse(value).or(Err(None))?;
    let indexed = indexed && !value.excluded;
    match value.content {
        _ if value.meaning == MEANING_INDEX_VALUE => Err(Some(Flaw::FromProjection)),
        Some(Content::Array(array)) => {
            let depth = Depth { arrays: depth.arrays + 1, ..depth }.checked()?;
            array_items(array).map(|item| count_indexed(item.or(Err(None))?, indexed, depth)).sum()
        }
        Some(Content::Entity(entity)) => {
            let depth = Depth { entities: depth.entities + 1, ..depth }.checked()?;
            stored::properties(entity).map(|(_, inner)| count_indexed(inner, indexed, depth)).sum()
        }
        Some(Content::String(bytes) | Content::Blob(bytes)) if indexed && bytes.len() > MAX_INDEXED_BYTES => {
            Err(Some(Flaw::TooLongToIndex))
        }
        _ => Ok(usize::from(indexed)),
    }
}

/// The bytes that Datastore counts for the key and the properties of an encoded `Entity`.
fn size_of_entity(entity: &[u8]) -> Result<usize, Irregular> {
    let key = wire::delimited(entity, field::KEY).map(|key| Ok(Key::parse(key)?.counted_size()));
    key.chain(stored::properties(entity).map(|(name, value)| Ok(name.len() + 1 + size_of_value(value)?)))
        .sum()
}

fn size_of_value(value: &[u8]) -> Result<usize, Irregular> {
    Ok(match Value::parse(value)?.content.ok_or(Irregular)? {
        Content::Null | Content::Boolean(_) => 1,
        Content::Integer(_) | Content::Double(_) | Content::Timestamp(_) => 8,
        Content::Point(_) => 16,
        Content::String(text) => text.len() + 1,
        Content::Blob(blob) => blob.len(),
        Content::Key(key) => Key::parse(key)?.counted_size(),
        Content::Entity(entity) => size_of_entity(entity)?,
        Content::Array(array) => return array_items(array).map(|item| size_of_value(item?)).sum(),
    })
}
