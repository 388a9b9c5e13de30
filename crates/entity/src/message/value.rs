//! Views of a `Value` and of an `Entity`.

use prost_types::Timestamp;
use smallvec::SmallVec;

use super::Irregular;
use super::wire::{self, Field, take_field, utf8};

/// The numbers of the fields of `Value`, `ArrayValue` and `Entity`.
pub mod field {
    #![allow(missing_docs, reason = "each constant has the name of its field")]

    pub const BOOLEAN: u32 = 1;
    pub const INTEGER: u32 = 2;
    pub const DOUBLE: u32 = 3;
    pub const KEY_VALUE: u32 = 5;
    pub const ENTITY_VALUE: u32 = 6;
    pub const POINT: u32 = 8;
    pub const ARRAY: u32 = 9;
    pub const TIMESTAMP: u32 = 10;
    pub const NULL: u32 = 11;
    pub const MEANING: u32 = 14;
    pub const STRING: u32 = 17;
    pub const BLOB: u32 = 18;
    pub const EXCLUDED: u32 = 19;

    pub const ITEMS: u32 = 1;

    pub const KEY: u32 = 1;
    pub const PROPERTIES: u32 = 3;
    // Protobuf encodes each entry of a map as a message with these two fields.
    pub const PROPERTY_NAME: u32 = 1;
    pub const PROPERTY_VALUE: u32 = 2;
}

/// One value. The keys, entities and arrays that it holds are still encoded, and have not been looked at.
#[derive(Clone, Copy, Debug, Default)]
pub struct Value<'a> {
    /// Only an invalid value has none.
    pub content: Option<Content<'a>>,
    /// A number that old clients use to tell types apart.
    pub meaning: i32,
    /// The value is excluded from indexes, with all that it holds.
    pub excluded: bool,
}

/// The type of a value, and what it holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Content<'a> {
    /// The null value.
    Null,
    /// True or false.
    Boolean(bool),
    /// A whole number.
    Integer(i64),
    /// A floating-point number.
    Double(f64),
    /// A time, which may be out of range.
    Timestamp(Timestamp),
    /// An encoded `Key`.
    Key(&'a [u8]),
    /// Text in UTF-8.
    String(&'a [u8]),
    /// Any bytes.
    Blob(&'a [u8]),
    /// A latitude and a longitude.
    Point([f64; 2]),
    /// An encoded `Entity`.
    Entity(&'a [u8]),
    /// An encoded `ArrayValue`.
    Array(&'a [u8]),
}

impl<'a> Value<'a> {
    /// Reads an encoded `Value`.
    pub fn parse(mut encoded: &'a [u8]) -> Result<Value<'a>, Irregular> {
        let mut value = Value::default();
        while let Some(field) = take_field(&mut encoded)? {
            let content = match field {
                (field::MEANING, Field::Number(meaning)) => {
                    value.meaning = meaning as i32;
                    continue;
                }
                (field::EXCLUDED, Field::Number(flag)) => {
                    value.excluded = flag != 0;
                    continue;
                }
                _ if value.content.is_some() => return Err(Irregular),
                (field::NULL, Field::Number(_)) => Content::Null,
                (field::BOOLEAN, Field::Number(flag)) => Content::Boolean(flag != 0),
                (field::INTEGER, Field::Number(number)) => Content::Integer(number as i64),
                (field::DOUBLE, Field::Double(number)) => Content::Double(number),
                (field::TIMESTAMP, Field::Bytes(time)) => Content::Timestamp(wire::timestamp(time)?),
                (field::KEY_VALUE, Field::Bytes(key)) => Content::Key(key),
                (field::STRING, Field::Bytes(text)) => Content::String(utf8(text)?),
                (field::BLOB, Field::Bytes(blob)) => Content::Blob(blob),
                (field::POINT, Field::Bytes(point)) => Content::Point(parse_point(point)?),
                (field::ENTITY_VALUE, Field::Bytes(entity)) => Content::Entity(entity),
                (field::ARRAY, Field::Bytes(array)) => Content::Array(array),
                _ => return Err(Irregular),
            };
            value.content = Some(content);
        }
        Ok(value)
    }
}

#[inline(never)]
fn parse_point(mut encoded: &[u8]) -> Result<[f64; 2], Irregular> {
    let mut point = [0.0; 2];
    while let Some(field) = take_field(&mut encoded)? {
        let (number @ (1 | 2), Field::Double(degrees)) = field else { return Err(Irregular) };
        point[number as usize - 1] = degrees;
    }
    Ok(point)
}

/// The encoded values of an encoded `ArrayValue`. The caller must stop at the first error.
pub fn array_items(mut array: &[u8]) -> impl Iterator<Item = Result<&[u8], Irregular>> {
    std::iter::from_fn(move || match take_field(&mut array) {
        Ok(None) => None,
        Ok(Some((field::ITEMS, Field::Bytes(item)))) => Some(Ok(item)),
        _ => Some(Err(Irregular)),
    })
}

/// The name and the encoded `Value` of a property.
pub type Property<'a> = (&'a [u8], &'a [u8]);

/// An entity whose key and values are still encoded, and have not been looked at.
#[derive(Debug, Default)]
pub struct Entity<'a> {
    /// An encoded `Key`. An embedded entity need not have one.
    pub key: Option<&'a [u8]>,
    /// The properties, in the order of the names, which all differ.
    pub properties: SmallVec<[Property<'a>; 8]>,
}

impl<'a> Entity<'a> {
    /// Reads an encoded `Entity`, whose properties may come in any order.
    pub fn parse(mut encoded: &'a [u8]) -> Result<Entity<'a>, Irregular> {
        let mut entity = Entity::default();
        while let Some(field) = take_field(&mut encoded)? {
            match field {
                (field::KEY, Field::Bytes(key)) if entity.key.is_none() => entity.key = Some(key),
                (field::PROPERTIES, Field::Bytes(property)) => {
                    entity.properties.push(parse_property(property)?)
                }
                _ => return Err(Irregular),
            }
        }
        if !entity.has_rising_names() {
            entity.properties.sort_unstable_by_key(|(name, _)| *name);
            if !entity.has_rising_names() {
                return Err(Irregular);
            }
        }
        Ok(entity)
    }

    fn has_rising_names(&self) -> bool {
        self.properties.is_sorted_by(|(earlier, _), (later, _)| earlier.iter().lt(*later))
    }
}

/// A name or a value that is left out is empty.
#[inline]
fn parse_property(mut encoded: &[u8]) -> Result<Property<'_>, Irregular> {
    let (mut name, mut value) = (&[][..], None);
    while let Some(field) = take_field(&mut encoded)? {
        match field {
            (field::PROPERTY_NAME, Field::Bytes(text)) => name = utf8(text)?,
            (field::PROPERTY_VALUE, Field::Bytes(encoded)) if value.is_none() => value = Some(encoded),
            _ => return Err(Irregular),
        }
    }
    Ok((name, value.unwrap_or_default()))
}
