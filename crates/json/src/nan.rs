//! Keeps the sign and the payload of a NaN in an export, although Datastore's JSON has only one NaN.
//!
//! A value with any other has one more member, as in `{"doubleValue":"NaN","nanBits":"7ff8000000000001"}`. A tool that passes
//! over unknown members still reads a NaN.

use std::collections::BTreeMap;

use prost::Message;
use prost_reflect::{DynamicMessage, Value};
use serde_json::Value as Json;

use crate::{Error, Form, rounding};

const BITS: &str = "nanBits";
const PLAIN: u64 = 0x7ff8 << 48;

type Visit<'a> = dyn FnMut(&mut f64, &mut Json) -> Result<(), Error> + 'a;

impl Form {
    /// Does the same as [`Form::write_json`], and also writes the bits of each unusual NaN.
    pub fn write_exact_json(&self, encoded: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        let start = out.len();
        self.write_json(encoded, out)?;
        if !has(&out[start..], r#""doubleValue":"NaN""#) {
            return Ok(());
        }
        let mut json = parse(&out.split_off(start))?;
        each_nan(&mut DynamicMessage::decode(self.0.clone(), encoded)?, &mut json, &mut |nan, value| {
            if nan.to_bits() != PLAIN {
                value[BITS] = format!("{:016x}", nan.to_bits()).into();
            }
            Ok(())
        })?;
        Ok(serde_json::to_writer(out, &json)?)
    }

    /// Does the same as [`Form::to_protobuf`], and also takes what [`Form::write_exact_json`] has written.
    pub fn to_exact_protobuf(&self, json: &[u8]) -> Result<Vec<u8>, Error> {
        serde_json::from_slice::<crate::repeats::Unrepeated>(json)?;
        match self.to_protobuf(json) {
            Err(_) if has(json, BITS) => {}
            plain => return plain,
        }
        // A number that is parsed and written again would no longer show that it has been rounded.
        let mut json = parse(rounding::quote_rounded(json).as_deref().unwrap_or(json))?;
        let mut plain = json.clone();
        remove_bits(&mut plain);
        let mut message =
            DynamicMessage::decode(self.0.clone(), &self.to_protobuf(&serde_json::to_vec(&plain)?)?[..])?;
        each_nan(&mut message, &mut json, &mut |nan, value| {
            let Some(bits) = value.get(BITS).and_then(Json::as_str) else { return Ok(()) };
            let exact = u64::from_str_radix(bits, 16).ok().map(f64::from_bits).filter(|it| it.is_nan());
            *nan = exact.ok_or(Error::NanBits)?;
            Ok(())
        })?;
        Ok(message.encode_to_vec())
    }
}

/// The library's own tree takes a first member that is named `$serde_json::private::RawValue` for an instruction.
fn parse(json: &[u8]) -> serde_json::Result<Json> {
    #[derive(serde::Deserialize)]
    #[serde(untagged)]
    enum Tree {
        Object(BTreeMap<String, Tree>),
        Array(Vec<Tree>),
        Leaf(Json),
    }
    fn convert(tree: Tree) -> Json {
        match tree {
            Tree::Object(members) => members.into_iter().map(|(name, it)| (name, convert(it))).collect(),
            Tree::Array(values) => values.into_iter().map(convert).collect(),
            Tree::Leaf(leaf) => leaf,
        }
    }
    serde_json::from_slice(json).map(convert)
}

fn has(json: &[u8], text: &str) -> bool {
    str::from_utf8(json).is_ok_and(|json| json.contains(text))
}

/// The member stays beside anything but a NaN, and is then refused as unknown.
fn remove_bits(json: &mut Json) {
    match json {
        Json::Array(values) => values.iter_mut().for_each(remove_bits),
        Json::Object(members) => {
            if members.get("doubleValue").is_some_and(|it| it == "NaN") {
                members.retain(|name, value| name != BITS || !value.is_string());
            }
            members.values_mut().for_each(remove_bits);
        }
        _ => {}
    }
}

/// Visits each NaN of a message, with the object in the message's `json` that it is a member of.
fn each_nan(message: &mut DynamicMessage, json: &mut Json, visit: &mut Visit) -> Result<(), Error> {
    message.fields_mut().try_for_each(|(field, value)| match value {
        Value::F64(nan) if nan.is_nan() => visit(nan, json),
        _ => {
            let name = if json.get(field.name()).is_some() { field.name() } else { field.json_name() };
            each_nan_below(value, json.get_mut(name), visit)
        }
    })
}

fn each_nan_below(value: &mut Value, json: Option<&mut Json>, visit: &mut Visit) -> Result<(), Error> {
    match (value, json) {
        (Value::Message(message), Some(json)) => each_nan(message, json, visit),
        (Value::List(values), Some(json)) => values
            .iter_mut()
            .enumerate()
            .try_for_each(|(place, it)| each_nan_below(it, json.get_mut(place), visit)),
        (Value::Map(values), Some(json)) => values.iter_mut().try_for_each(|(name, it)| {
            each_nan_below(it, json.get_mut(name.as_str().unwrap_or_default()), visit)
        }),
        _ => Ok(()),
    }
}
