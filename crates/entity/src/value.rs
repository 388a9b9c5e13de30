//! Datastore's rules and limits for values and entities.
//!
//! A value is checked while it is copied from the request into its *normal form*, which is how the log and
//! the rows hold it: keys have their partitions, times are whole microseconds, properties are in the order of
//! their names, and the bytes are those that `prost` would write.

use prost_types::Timestamp;

use crate::error::{refuse, require};
use crate::key::{check_name, is_reserved, shortened};
use crate::message::{Content, Entity, Irregular, Key, Nesting, Value, array_items, field, wire};
use crate::pb::value::ValueType;
use crate::{Invalid, Scope, pb, stored};

const MAX_ENTITY_BYTES: usize = 1_048_572;
const MAX_INDEXED_BYTES: usize = 1500;
const MAX_INDEXED_VALUES: usize = 20_000;
/// How many arrays and embedded entities a stored value may lie within.
pub(crate) const MAX_DEPTH: usize = 20;
/// The seconds that a timestamp may have: from the year 1 to the year 9999.
const SECONDS: std::ops::RangeInclusive<i64> = -62_135_596_800..=253_402_300_799;
/// The `meaning` that marks a value which came out of a projection.
const MEANING_INDEX_VALUE: i32 = 18;

/// Microseconds since 1970 as a protobuf timestamp.
pub fn timestamp(micros: u64) -> Timestamp {
    Timestamp { seconds: (micros / 1_000_000) as i64, nanos: (micros % 1_000_000) as i32 * 1000 }
}

/// A protobuf timestamp as microseconds since 1970.
pub(crate) fn micros(time: Timestamp) -> i64 {
    time.seconds.saturating_mul(1_000_000).saturating_add(i64::from(time.nanos / 1000))
}

/// An indexed value with no `meaning`.
pub(crate) fn plain(value: ValueType) -> pb::Value {
    pb::Value { value_type: Some(value), ..Default::default() }
}

/// Checks a value, and appends the fields of its normal form to `out`.
pub(crate) fn normalize(
    scope: Scope,
    value: Value,
    nesting: Nesting,
    out: &mut Vec<u8>,
) -> Result<(), Invalid> {
    let Some(content) = value.content else { refuse!("a value has no content: use null for none") };
    match content {
        Content::Null => wire::put_number(out, field::NULL, 0),
        Content::Boolean(flag) => wire::put_number(out, field::BOOLEAN, flag.into()),
        Content::Integer(number) => wire::put_number(out, field::INTEGER, number as u64),
        Content::Double(number) => wire::put_double(out, field::DOUBLE, number),
        Content::String(text) => wire::put_bytes(out, field::STRING, &[text]),
        Content::Blob(blob) => wire::put_bytes(out, field::BLOB, &[blob]),
        Content::Timestamp(time) => {
            nesting.inner()?;
            require!(
                SECONDS.contains(&time.seconds) && (0..1_000_000_000).contains(&time.nanos),
                "a timestamp is malformed, or outside the years 1 to 9999"
            );
            wire::put_timestamp(out, field::TIMESTAMP, Timestamp { nanos: time.nanos / 1000 * 1000, ..time });
        }
        Content::Point(point) => normalize_point(point, nesting, out)?,
        Content::Key(key) => {
            let mut key = Key::parse_within(key, nesting)?;
            scope.check_any(&mut key)?;
            require!(key.is_complete(), "the key {} is incomplete, so it cannot be a value", key.describe());
            key.put(out, field::KEY_VALUE);
        }
        Content::Entity(entity) => wire::put_message(out, field::ENTITY_VALUE, entity.len(), |out| {
            normalize_embedded(scope, entity, nesting.inner()?, out)
        })?,
        Content::Array(array) => {
            require!(!value.excluded, "an array cannot be excluded from indexes: exclude its values");
            wire::put_message(out, field::ARRAY, array.len(), |out| {
                normalize_array(scope, array, nesting.inner()?, out)
            })?;
        }
    }
    if value.meaning != 0 {
        wire::put_number(out, field::MEANING, i64::from(value.meaning) as u64);
    }
    if value.excluded {
        wire::put_number(out, field::EXCLUDED, 1);
    }
    Ok(())
}

#[inline(never)]
fn normalize_point(point: [f64; 2], nesting: Nesting, out: &mut Vec<u8>) -> Result<(), Invalid> {
    nesting.inner()?;
    require!(
        point[0].abs() <= 90.0 && point[1].abs() <= 180.0,
        "a point's latitude must be within 90 degrees, and its longitude within 180"
    );
    wire::put_message(out, field::POINT, 18, |out| {
        let nonzero = (1..).zip(point).filter(|(_, degrees)| *degrees != 0.0);
        nonzero.for_each(|(number, degrees)| wire::put_double(out, number, degrees));
        Ok(())
    })
}

#[inline(never)]
fn normalize_embedded(
    scope: Scope,
    entity: &[u8],
    nesting: Nesting,
    out: &mut Vec<u8>,
) -> Result<(), Invalid> {
    let entity = Entity::parse(entity)?;
    if let Some(key) = entity.key {
        let mut key = Key::parse_within(key, nesting)?;
        if !key.path.is_empty() {
            scope.check_any(&mut key)?;
        }
        key.put(out, field::KEY);
    }
    normalize_properties(scope, &entity, nesting, out)
}

#[inline(never)]
fn normalize_array(scope: Scope, array: &[u8], nesting: Nesting, out: &mut Vec<u8>) -> Result<(), Invalid> {
    for encoded in array_items(array) {
        let encoded = encoded?;
        let item = Value::parse(encoded)?;
        require!(!matches!(item.content, Some(Content::Array(_))), "an array cannot hold an array");
        wire::put_message(out, field::ITEMS, encoded.len(), |out| {
            normalize(scope, item, nesting.inner()?, out)
        })?;
    }
    Ok(())
}

/// Checks the properties of an entity, and appends their normal forms to `out`.
pub(crate) fn normalize_properties(
    scope: Scope,
    entity: &Entity,
    nesting: Nesting,
    out: &mut Vec<u8>,
) -> Result<(), Invalid> {
    for &(name, encoded) in &entity.properties {
        check_property_name(name)?;
        // The value lies within an entry of the map of properties.
        let (value, nesting) = (Value::parse(encoded)?, nesting.inner()?.inner()?);
        stored::put_property(out, name, encoded.len(), |out| normalize(scope, value, nesting, out))?;
    }
    Ok(())
}

/// Checks the name of a property that is to be written.
pub(crate) fn check_property_name(name: &[u8]) -> Result<(), Invalid> {
    check_name("a property's name", name)?;
    require!(!is_reserved(name), "the property name {:?} is reserved", shortened(name));
    Ok(())
}

/// Why a value cannot be stored.
enum Flaw {
    Irregular,
    FromProjection,
    TooDeep,
    TooLongToIndex,
}

impl From<Irregular> for Flaw {
    fn from(Irregular: Irregular) -> Flaw {
        Flaw::Irregular
    }
}

/// Checks an entity in normal form that is about to be stored. Masks and transforms can grow an entity, so
/// this runs again when they are applied. The outer error means that the bytes are damaged.
pub(crate) fn check_limits(entity: &[u8]) -> Result<Result<(), Invalid>, Irregular> {
    let refuse = |why| Ok(Err(Invalid::Argument(why)));
    let (name, mut indexed) = (|| stored::describe(entity), 0);
    for (property, value) in stored::properties(entity) {
        let problem = match count_indexed(value, true, 0) {
            Ok(count) => {
                indexed += count;
                continue;
            }
            Err(Flaw::Irregular) => return Err(Irregular),
            Err(Flaw::FromProjection) => "came from a projection".to_owned(),
            Err(Flaw::TooDeep) => format!("is nested more than {MAX_DEPTH} deep"),
            Err(Flaw::TooLongToIndex) => {
                format!("is longer than {MAX_INDEXED_BYTES} bytes: exclude it from indexes")
            }
        };
        return refuse(format!("the property {:?} of {} {problem}", shortened(property), name()));
    }
    if indexed > MAX_INDEXED_VALUES {
        return refuse(format!(
            "{} has {indexed} indexed values, and the most is {MAX_INDEXED_VALUES}: exclude some from indexes",
            name()
        ));
    }
    if entity.len() > MAX_ENTITY_BYTES {
        return refuse(format!(
            "{} has {} bytes, and the most is {MAX_ENTITY_BYTES}: split it, or keep large data in a blob store",
            name(),
            entity.len()
        ));
    }
    Ok(Ok(()))
}

/// Counts the indexed values within an encoded `Value`. `indexed` is false inside an excluded one.
fn count_indexed(value: &[u8], indexed: bool, depth: usize) -> Result<usize, Flaw> {
    let value = Value::parse(value)?;
    let indexed = indexed && !value.excluded;
    match value.content {
        _ if value.meaning == MEANING_INDEX_VALUE => Err(Flaw::FromProjection),
        Some(Content::Array(_) | Content::Entity(_)) if depth >= MAX_DEPTH => Err(Flaw::TooDeep),
        Some(Content::Array(array)) => {
            array_items(array).map(|item| count_indexed(item?, indexed, depth + 1)).sum()
        }
        Some(Content::Entity(entity)) => {
            stored::properties(entity).map(|(_, inner)| count_indexed(inner, indexed, depth + 1)).sum()
        }
        Some(Content::String(bytes) | Content::Blob(bytes)) if indexed && bytes.len() > MAX_INDEXED_BYTES => {
            Err(Flaw::TooLongToIndex)
        }
        _ => Ok(usize::from(indexed)),
    }
}
