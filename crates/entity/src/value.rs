//! Datastore's rules for values.
//!
//! A value is checked while it is copied from the request into its *normal form*, which is how the log and
//! the rows hold it: keys have their partitions, times are whole microseconds, properties are in the order of
//! their names, and the bytes are those that `prost` would write.

use prost_types::Timestamp;

use crate::error::{refuse, require};
use crate::key::{check_name, is_reserved, shortened};
use crate::message::{Content, Entity, Key, Nesting, Value, array_items, field, wire};
use crate::pb::value::ValueType;
use crate::{Invalid, Scope, pb, stored};

/// The seconds that a timestamp may have: from the year 1 to the year 9999.
pub const SECONDS: std::ops::RangeInclusive<i64> = -62_135_596_800..=253_402_300_799;
/// The `meaning` that marks a value which came out of a projection.
pub(crate) const MEANING_INDEX_VALUE: i32 = 18;
/// The `meaning` of a vector, which is the one array that is excluded from indexes as a whole.
pub const MEANING_VECTOR: i32 = 31;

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
            require!(
                !value.excluded || value.meaning == MEANING_VECTOR,
                "an array cannot be excluded from indexes: exclude its values"
            );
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

/// A stored value as a projection returns it. Datastore's indexes hold a timestamp as an integer of microseconds.
pub(crate) fn as_projected(value: &mut pb::Value) {
    if let Some(ValueType::TimestampValue(time)) = value.value_type {
        *value = pb::Value { meaning: MEANING_INDEX_VALUE, ..plain(ValueType::IntegerValue(micros(time))) };
    }
}
