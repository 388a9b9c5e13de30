//! What decoding a message would take, found without decoding it. The log holds each property to such a weight, so the
//! numbers here are among the rules of [`Format::Six`](crate::Format::Six).

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

use crate::message::{field, wire};

/// The most memory that decoding one mutation, or any other request, may take.
pub const MAX_DECODED_BYTES: usize = 64 << 20;
/// No byte weighs as much as 8 KiB, so a message of up to this length is light enough.
pub const SURELY_LIGHT_BYTES: usize = MAX_DECODED_BYTES >> 13;
/// A property of this weight fits in a mutation, beside the longest key and a mask that names it.
const MAX_PROPERTY_WEIGHT: usize = MAX_DECODED_BYTES - (256 << 10);
/// An entity's properties are in a tree, whose smallest node has room for eleven.
pub const ENTITY_WEIGHT: usize = 1400;
/// Protobuf's own limit.
const MAX_NESTING: usize = 100;

/// What any string or message weighs, beside its content.
const FIELD_WEIGHT: usize = 160;

const NUMBER_WEIGHT: usize = 8;

/// Takes one field: its number, and its content if it is a string or a message. `None` if it is malformed.
#[inline]
pub fn next_field<'a>(message: &mut &'a [u8]) -> Option<(u32, Option<&'a [u8]>)> {
    // Most fields are strings or messages whose number and length take one byte each.
    if let [key @ 0x08..0x80, length @ ..0x80, rest @ ..] = *message
        && key & 7 == WireType::LengthDelimited as u8
    {
        let content;
        (content, *message) = rest.split_at_checked(usize::from(*length))?;
        return Some((u32::from(key >> 3), Some(content)));
    }
    next_other_field(message)
}

fn next_other_field<'a>(message: &mut &'a [u8]) -> Option<(u32, Option<&'a [u8]>)> {
    match decode_key(message).ok()? {
        (number, WireType::LengthDelimited) => {
            let length = decode_varint(message).ok()?.try_into().ok()?;
            Some((number, Some(message.split_off(..length)?)))
        }
        // Datastore's messages have no groups, and skipping one could take long.
        (_, WireType::StartGroup) => None,
        (number, wire_type) => {
            skip_field(wire_type, number, message, DecodeContext::default()).ok().map(|()| (number, None))
        }
    }
}

/// The types of some protobuf messages.
pub trait Weighed: Copy {
    /// What a message of this length weighs, beyond any other message and beside its fields.
    fn own_weight(self, length: usize) -> usize;

    /// What the field with this number holds.
    fn inner(self, number: u32) -> Option<Self>;

    /// Whether decoding and checking `message` would take more than about `most` bytes of memory, or
    /// nanoseconds. Finding that out takes a small part of that time. A malformed message counts as too heavy.
    fn outweighs(self, message: &[u8], mut most: usize) -> bool {
        self.weigh(message, 0, &mut most).is_none()
    }

    /// Takes the weight of `message` from `left`, and returns `None` if that is not enough.
    fn weigh(self, mut message: &[u8], depth: usize, left: &mut usize) -> Option<()> {
        *left = left
            .checked_sub(FIELD_WEIGHT + self.own_weight(message.len()))
            .filter(|_| depth <= MAX_NESTING)?;
        while !message.is_empty() {
            match next_field(&mut message)? {
                (number, Some(content)) => match self.inner(number) {
                    Some(part) => part.weigh(content, depth + 1, left)?,
                    None => *left = left.checked_sub(FIELD_WEIGHT + content.len())?,
                },
                (_, None) => *left = left.checked_sub(NUMBER_WEIGHT)?,
            }
        }
        Some(())
    }
}

/// The messages of which a stored entity is made.
#[derive(Clone, Copy)]
pub enum Data {
    /// An `Entity`.
    Entity,
    /// An entry of its properties.
    Property,
    /// A `Value`.
    Value,
    /// An `ArrayValue`.
    Array,
    /// A `Key`.
    Key,
}

impl Weighed for Data {
    fn own_weight(self, _: usize) -> usize {
        match self {
            Data::Entity => ENTITY_WEIGHT,
            // Its partition is filled in, and its group is hashed.
            Data::Key => 600,
            _ => 0,
        }
    }

    fn inner(self, number: u32) -> Option<Data> {
        Some(match (self, number) {
            (Data::Value, 6) => Data::Entity,
            (Data::Entity, 1) | (Data::Value, 5) => Data::Key,
            (Data::Value, 9) => Data::Array,
            (Data::Property, 2) | (Data::Array, 1) => Data::Value,
            (Data::Entity, 3) => Data::Property,
            _ => return None,
        })
    }
}

/// The weight of an encoded entity's heaviest property.
fn heaviest_property(entity: &[u8]) -> usize {
    let weight = |property| {
        let mut left = usize::MAX;
        Data::Property.weigh(property, 0, &mut left);
        usize::MAX - left
    };
    wire::delimited(entity, field::PROPERTIES).map(weight).max().unwrap_or(0)
}

/// Whether masks and transforms have given an entity a property that no mutation could carry, so that no import or restore could put
/// it back. One that is no heavier than what the entity was `made_of` has not grown.
pub(crate) fn has_outgrown_a_mutation(entity: &[u8], made_of: [&[u8]; 2]) -> bool {
    let weight = if entity.len() > SURELY_LIGHT_BYTES { heaviest_property(entity) } else { 0 };
    weight > MAX_PROPERTY_WEIGHT && made_of.into_iter().all(|part| weight > heaviest_property(part))
}
