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

use std::sync::LazyLock;

use prost::Message;
use prost_reflect::{DescriptorPool, DynamicMessage, MessageDescriptor};

static DESCRIPTORS: LazyLock<DescriptorPool> = LazyLock::new(|| {
    DescriptorPool::decode(&include_bytes!("../datastore.fds")[..]).expect("the descriptors are valid")
});

/// Why some bytes are not the message that they should be.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// They are not its JSON form. An unknown field counts as an error too.
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    /// They are not its protobuf form.
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
}

/// The two forms of one type of message.
#[derive(Clone)]
pub struct Form(MessageDescriptor);

impl Form {
    /// The message of this name in the package `google.datastore.v1`, such as `Entity`.
    pub fn of(name: &str) -> Option<Form> {
        DESCRIPTORS.get_message_by_name(&format!("google.datastore.v1.{name}")).map(Form)
    }

    /// Appends the JSON of an encoded message to `out`. It has no line break, and is the same for equal messages.
    pub fn write_json(&self, encoded: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        // The library keeps a map in a random order, and a JSON value sorts it.
        let sorted = serde_json::to_value(DynamicMessage::decode(self.0.clone(), encoded)?)?;
        Ok(serde_json::to_writer(out, &sorted)?)
    }

    /// Encodes the message that `json` stands for.
    pub fn to_protobuf(&self, json: &[u8]) -> Result<Vec<u8>, Error> {
        let mut parser = serde_json::Deserializer::from_slice(json);
        let message = DynamicMessage::deserialize(self.0.clone(), &mut parser)?;
        parser.end()?;
        Ok(message.encode_to_vec())
    }
}
