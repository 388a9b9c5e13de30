//! Reading and writing a few protobuf fields without decoding or copying the rest.

use prost::encoding::{WireType, decode_key, decode_varint, encode_key, encode_varint};

pub enum Field<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

/// The fields of a message that has only varints, doubles and delimited fields, up to anything else.
pub fn fields(mut message: &[u8]) -> impl Iterator<Item = (u32, Field<'_>)> {
    std::iter::from_fn(move || {
        if message.is_empty() {
            return None;
        }
        let (tag, kind) = decode_key(&mut message).ok()?;
        if kind == WireType::SixtyFourBit {
            return Some((tag, Field::Number(u64::from_le_bytes(message.split_off(..8)?.try_into().ok()?))));
        }
        let number = decode_varint(&mut message).ok()?;
        match kind {
            WireType::Varint => Some((tag, Field::Number(number))),
            WireType::LengthDelimited => {
                Some((tag, Field::Bytes(message.split_off(..number.try_into().ok()?)?)))
            }
            _ => None,
        }
    })
}

/// Each delimited field with this tag.
pub fn delimited(message: &[u8], tag: u32) -> impl Iterator<Item = &[u8]> {
    fields(message).filter_map(move |field| match field {
        (found, Field::Bytes(bytes)) if found == tag => Some(bytes),
        _ => None,
    })
}

pub fn put_number(out: &mut Vec<u8>, tag: u32, number: u64) {
    encode_key(tag, WireType::Varint, out);
    encode_varint(number, out);
}

/// One delimited field, whose content is `parts` joined.
pub fn put_bytes(out: &mut Vec<u8>, tag: u32, parts: &[&[u8]]) {
    let length: usize = parts.iter().map(|part| part.len()).sum();
    out.reserve(length + 8);
    encode_key(tag, WireType::LengthDelimited, out);
    encode_varint(length as u64, out);
    for part in parts {
        out.extend_from_slice(part);
    }
}
