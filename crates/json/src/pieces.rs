//! Writes a large message as JSON a piece at a time. The library's form of a message can take 300 times its encoded size.

use std::borrow::Cow;
use std::collections::BTreeMap;

use prost::decode_length_delimiter;
use prost::encoding::{DecodeContext, decode_key, skip_field};
use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, MessageDescriptor};

use crate::Error;

/// The library is given no more than this at once, apart from single strings.
pub const PIECE_BYTES: usize = 16 << 10;

/// Appends the JSON of a message that this program has encoded, and which therefore nests to a limited depth.
pub fn write(form: &MessageDescriptor, encoded: &[u8], most: usize, out: &mut Vec<u8>) -> Result<(), Error> {
    // Protobuf's own types have forms of their own, and are small.
    if encoded.len() <= most || form.package_name() == "google.protobuf" {
        return Ok(serde_json::to_writer(out, &whole(form, encoded)?)?);
    }
    let (mut plain, mut nested) = (Vec::new(), BTreeMap::<u32, Vec<&[u8]>>::new());
    for_each_field(encoded, |number, field, mut value| {
        match form.get_field(number).map(|it| it.kind()) {
            Some(Kind::Message(_)) => {
                decode_length_delimiter(&mut value)?;
                nested.entry(number).or_default().push(value)
            }
            _ => plain.extend_from_slice(field),
        }
        Ok(())
    })?;
    let mut members = BTreeMap::new();
    for (name, value) in whole(form, &plain)?.as_object().into_iter().flatten() {
        members.insert(name.clone(), serde_json::to_vec(value)?);
    }
    for (number, parts) in nested {
        let field = form.get_field(number).expect("it was found before");
        members.insert(field.json_name().to_owned(), nested_field(&field, &parts, most)?);
    }
    write_object(members, out)
}

/// The library keeps a map in a random order, and a JSON value sorts it.
fn whole(form: &MessageDescriptor, encoded: &[u8]) -> Result<serde_json::Value, Error> {
    Ok(serde_json::to_value(DynamicMessage::decode(form.clone(), encoded)?)?)
}

/// The JSON of a field of messages, which has come in these `parts`.
fn nested_field(field: &FieldDescriptor, parts: &[&[u8]], most: usize) -> Result<Vec<u8>, Error> {
    let (Kind::Message(form), mut out) = (field.kind(), Vec::new()) else {
        unreachable!("it holds messages")
    };
    if field.is_map() {
        let Kind::Message(of_values) = form.map_entry_value_field().kind() else {
            unreachable!("all of Datastore's maps hold messages")
        };
        let mut members = BTreeMap::new();
        for entry in parts {
            let (mut name_and_value, mut json): ([&[u8]; 2], _) = Default::default();
            for_each_field(entry, |number, _, mut content| {
                decode_length_delimiter(&mut content)?;
                name_and_value[usize::from(number != 1)] = content;
                Ok(())
            })?;
            write(&of_values, name_and_value[1], most, &mut json)?;
            members.insert(String::from_utf8_lossy(name_and_value[0]).into_owned(), json);
        }
        write_object(members, &mut out)?;
    } else if field.is_list() {
        for part in parts {
            out.push(if out.is_empty() { b'[' } else { b',' });
            write(&form, part, most, &mut out)?;
        }
        out.push(b']');
    } else {
        // Protobuf merges the parts of a single message.
        let merged = if let [only] = parts { Cow::Borrowed(*only) } else { parts.concat().into() };
        write(&form, &merged, most, &mut out)?;
    }
    Ok(out)
}

fn write_object(members: BTreeMap<String, Vec<u8>>, out: &mut Vec<u8>) -> Result<(), Error> {
    out.push(b'{');
    for (place, (name, json)) in members.into_iter().enumerate() {
        out.extend((place > 0).then_some(b','));
        serde_json::to_writer(&mut *out, &name)?;
        out.push(b':');
        out.extend(json);
    }
    out.push(b'}');
    Ok(())
}

/// Visits each field's number, all its bytes, and those after its key.
fn for_each_field<'a>(
    mut message: &'a [u8],
    mut visit: impl FnMut(u32, &'a [u8], &'a [u8]) -> Result<(), Error>,
) -> Result<(), Error> {
    while !message.is_empty() {
        let field = message;
        let (number, wire_type) = decode_key(&mut message)?;
        let value = message;
        skip_field(wire_type, number, &mut message, DecodeContext::default())?;
        visit(number, &field[..field.len() - message.len()], &value[..value.len() - message.len()])?;
    }
    Ok(())
}
