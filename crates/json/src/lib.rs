//! Converts Datastore's messages between protobuf and the JSON form that Datastore's own REST API uses.
//!
//! ```
//! let form = quorate_json::Form::of("Value").unwrap();
//! let encoded = form.to_protobuf(br#"{ "integer_value": 7 }"#)?;
//! let mut json = Vec::new();
//! form.write_json(&encoded, &mut json)?;
//! assert_eq!(json, br#"{"integerValue":"7"}"#);
//! # Ok::<(), quorate_json::Error>(())
//! ```

#![warn(missing_docs)]

mod nan;
mod pieces;
mod repeats;
mod rounding;
#[cfg(test)]
mod tests;

use prost::Message;
use prost_reflect::{DescriptorPool, DynamicMessage, MessageDescriptor};

thread_local! {
    /// The library counts a reference to this for every field that it looks at, so threads that shared it would mostly wait
    /// for that count.
    static DESCRIPTORS: DescriptorPool =
        DescriptorPool::decode(&include_bytes!("../datastore.fds")[..]).expect("the descriptors are valid");
}

/// Why some bytes are not the message that they should be.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// They are not its JSON form. An unknown field counts as an error too.
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    /// They give an integer in a way that would change its value.
    #[error(
        "a number would be rounded to become an integer. Write a whole number of 64 bits, without a decimal point or an exponent"
    )]
    Rounded,
    /// They give the bits of a NaN wrongly.
    #[error("nanBits must be the 16 hexadecimal digits of a NaN")]
    NanBits,
    /// They are not its protobuf form.
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
}

/// The two forms of one type of message. It is cheap to make, and slow to share among threads.
pub struct Form(MessageDescriptor);

impl Form {
    /// The message of this name in Datastore's API or its admin API, such as `Entity`.
    pub fn of(name: &str) -> Option<Form> {
        let find =
            |package| DESCRIPTORS.with(|all| all.get_message_by_name(&format!("google.{package}.{name}")));
        ["datastore.v1", "datastore.admin.v1", "longrunning"].into_iter().find_map(find).map(Form)
    }

    /// Appends the JSON of an encoded message to `out`. It has no line break, and is the same for equal messages.
    pub fn write_json(&self, encoded: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        pieces::write(&self.0, encoded, pieces::PIECE_BYTES, out)
    }

    /// Encodes the message that `json` stands for. That takes about as much memory as [`weight`] says.
    pub fn to_protobuf(&self, json: &[u8]) -> Result<Vec<u8>, Error> {
        let encoded = self.encode_with_nulls(json)?;
        // The library takes a double from a string too, but an integer only from its exact digits.
        match rounding::quote_rounded(json) {
            Some(quoted) => self.encode_with_nulls(&quoted).map_err(|_| Error::Rounded),
            None => Ok(encoded),
        }
    }

    fn encode_with_nulls(&self, json: &[u8]) -> Result<Vec<u8>, Error> {
        self.encode(json).or_else(|why| match spell_out_nulls(json) {
            spelled if spelled.len() > json.len() => self.encode(&spelled),
            _ => Err(why),
        })
    }

    fn encode(&self, json: &[u8]) -> Result<Vec<u8>, Error> {
        let mut parser = serde_json::Deserializer::from_slice(json);
        let message = DynamicMessage::deserialize(self.0.clone(), &mut parser)?;
        parser.end()?;
        Ok(message.encode_to_vec())
    }
}

/// Replaces each `"nullValue": 0`. Google's generated clients send every enum as a number, but the library takes none for this one.
fn spell_out_nulls(json: &[u8]) -> Vec<u8> {
    // No string has such an ending, since its quotes would be escaped.
    let is_of_null = |before: &[u8]| {
        let name = before.trim_ascii_end().strip_suffix(b":").unwrap_or_default().trim_ascii_end();
        name.ends_with(br#""nullValue""#) || name.ends_with(br#""null_value""#)
    };
    let mut spelled = Vec::with_capacity(json.len());
    for &byte in json {
        match byte {
            b'0' if is_of_null(&spelled) => spelled.extend_from_slice(b"null"),
            _ => spelled.push(byte),
        }
    }
    spelled
}

/// About how many bytes of memory it takes to parse `json`. Finding that out takes none, and little time.
pub fn weight(json: &[u8]) -> usize {
    let (mut weight, mut is_in_string, mut bytes) = (2 * json.len(), false, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            // A message's fields are in a tree, whose smallest node has room for eleven.
            b'{' if !is_in_string => weight += 700,
            b',' if !is_in_string => weight += 100,
            _ => {}
        }
    }
    weight
}
