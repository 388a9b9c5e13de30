//! Datastore's rules and limits for values and entities.

use prost::Message;
use prost_types::Timestamp;

use crate::error::{refuse, require};
use crate::key::{check_name, is_complete, is_reserved, shortened};
use crate::pb::value::ValueType;
use crate::{Invalid, Scope, describe, pb};

const MAX_ENTITY_BYTES: usize = 1_048_572;
const MAX_INDEXED_BYTES: usize = 1500;
const MAX_INDEXED_VALUES: usize = 20_000;
pub(crate) const MAX_DEPTH: usize = 20;
/// From the year 1 to the year 9999.
const SECONDS: std::ops::RangeInclusive<i64> = -62_135_596_800..=253_402_300_799;
/// Marks a value that came out of a projection.
const MEANING_INDEX_VALUE: i32 = 18;

/// Microseconds since 1970 as a protobuf timestamp.
pub fn timestamp(micros: u64) -> Timestamp {
    Timestamp { seconds: (micros / 1_000_000) as i64, nanos: (micros % 1_000_000) as i32 * 1000 }
}

pub(crate) fn micros(time: &Timestamp) -> i64 {
    time.seconds.saturating_mul(1_000_000).saturating_add(i64::from(time.nanos / 1000))
}

pub(crate) fn plain(value: ValueType) -> pb::Value {
    pb::Value { value_type: Some(value), ..Default::default() }
}

/// Checks the form of a value, fills in the partitions of its keys, and rounds its times.
pub(crate) fn normalize(scope: Scope, value: &mut pb::Value) -> Result<(), Invalid> {
    let Some(content) = &mut value.value_type else { refuse!("a value has no content: use null for none") };
    match content {
        ValueType::NullValue(null) => *null = 0,
        ValueType::TimestampValue(time) => {
            require!(
                SECONDS.contains(&time.seconds) && (0..1_000_000_000).contains(&time.nanos),
                "a timestamp is malformed, or outside the years 1 to 9999"
            );
            time.nanos -= time.nanos % 1000;
        }
        ValueType::GeoPointValue(point) => {
            require!(
                point.latitude.abs() <= 90.0 && point.longitude.abs() <= 180.0,
                "a point's latitude must be within 90 degrees, and its longitude within 180"
            );
        }
        ValueType::KeyValue(key) => {
            scope.check_any(key)?;
            require!(is_complete(key), "the key {} is incomplete, so it cannot be a value", describe(key));
        }
        ValueType::EntityValue(entity) => {
            if let Some(key) = entity.key.as_mut().filter(|key| !key.path.is_empty()) {
                scope.check_any(key)?;
            }
            normalize_properties(scope, entity)?;
        }
        ValueType::ArrayValue(array) => {
            require!(
                !value.exclude_from_indexes,
                "an array cannot be excluded from indexes: exclude its values"
            );
            for item in &mut array.values {
                require!(
                    !matches!(item.value_type, Some(ValueType::ArrayValue(_))),
                    "an array cannot hold an array"
                );
                normalize(scope, item)?;
            }
        }
        _ => {}
    }
    Ok(())
}

pub(crate) fn normalize_properties(scope: Scope, entity: &mut pb::Entity) -> Result<(), Invalid> {
    for (name, value) in &mut entity.properties {
        check_property_name(name)?;
        normalize(scope, value)?;
    }
    Ok(())
}

pub(crate) fn check_property_name(name: &str) -> Result<(), Invalid> {
    check_name("a property's name", name)?;
    require!(!is_reserved(name), "the property name {:?} is reserved", shortened(name));
    Ok(())
}

/// Checks an entity that is about to be stored, and encodes it. Masks and transforms can grow an
/// entity, so this runs again when they are applied.
pub(crate) fn encode_within_limits(entity: &pb::Entity) -> Result<Vec<u8>, Invalid> {
    let name = || entity.key.as_ref().map(describe).unwrap_or_default();
    let mut indexed = 0;
    for (property, value) in &entity.properties {
        indexed += count_indexed(value, true, 0).map_err(|problem| {
            Invalid::Argument(format!("the property {:?} of {} {problem}", shortened(property), name()))
        })?;
    }
    require!(
        indexed <= MAX_INDEXED_VALUES,
        "{} has {indexed} indexed values, and the most is {MAX_INDEXED_VALUES}: exclude some from indexes",
        name()
    );
    let encoded = entity.encode_to_vec();
    require!(
        encoded.len() <= MAX_ENTITY_BYTES,
        "{} has {} bytes, and the most is {MAX_ENTITY_BYTES}: split it, or keep large data in a blob store",
        name(),
        encoded.len()
    );
    Ok(encoded)
}

fn count_indexed(value: &pb::Value, indexed: bool, depth: usize) -> Result<usize, String> {
    let indexed = indexed && !value.exclude_from_indexes;
    let length = match &value.value_type {
        _ if value.meaning == MEANING_INDEX_VALUE => return Err("came from a projection".into()),
        Some(ValueType::ArrayValue(_) | ValueType::EntityValue(_)) if depth >= MAX_DEPTH => {
            return Err(format!("is nested more than {MAX_DEPTH} deep"));
        }
        Some(ValueType::ArrayValue(array)) => {
            return array.values.iter().map(|item| count_indexed(item, indexed, depth + 1)).sum();
        }
        Some(ValueType::EntityValue(entity)) => {
            return entity.properties.values().map(|inner| count_indexed(inner, indexed, depth + 1)).sum();
        }
        Some(ValueType::StringValue(string)) => string.len(),
        Some(ValueType::BlobValue(blob)) => blob.len(),
        _ => 0,
    };
    if indexed && length > MAX_INDEXED_BYTES {
        return Err(format!("is longer than {MAX_INDEXED_BYTES} bytes: exclude it from indexes"));
    }
    Ok(usize::from(indexed))
}
