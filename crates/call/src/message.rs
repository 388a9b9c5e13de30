//! An encoded reply, as `datastore` builds it and `server` sends it.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The bytes that gRPC puts before each message. They say whether it is compressed, and how long it is.
pub const HEADER: usize = 5;

/// An encoded reply, with room in front for the frame header so that it need not be copied.
pub struct Message(Vec<u8>);

impl Message {
    /// The reply that `write` appends, which should take about `capacity` bytes.
    pub fn build(capacity: usize, write: impl FnOnce(&mut Vec<u8>)) -> Message {
        let mut framed = Vec::with_capacity(HEADER + capacity);
        framed.extend_from_slice(&[0; HEADER]);
        Message(framed).edited(write)
    }

    /// The reply that `edit` makes of this one, which begins after [`HEADER`] bytes.
    pub fn edited(self, edit: impl FnOnce(&mut Vec<u8>)) -> Message {
        let Message(mut framed) = self;
        edit(&mut framed);
        let length = (framed.len() - HEADER) as u32;
        framed[1..HEADER].copy_from_slice(&length.to_be_bytes());
        Message(framed)
    }

    /// A copy of an encoded reply.
    pub fn copied(reply: &[u8]) -> Message {
        Message::build(reply.len(), |out| out.extend_from_slice(reply))
    }

    /// Encodes a reply.
    pub fn of(reply: &impl prost::Message) -> Message {
        Message::build(reply.encoded_len(), |out| reply.encode_raw(out))
    }

    /// The reply without its header.
    pub fn bytes(&self) -> &[u8] {
        &self.0[HEADER..]
    }

    /// The reply with its header, as gRPC sends it.
    pub fn into_framed(self) -> Vec<u8> {
        self.0
    }
}

impl Default for Message {
    fn default() -> Message {
        Message::copied(&[])
    }
}

/// It travels as a byte string, without its header.
impl Serialize for Message {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.bytes())
    }
}

impl<'de> Deserialize<'de> for Message {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Message, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Message::copied)
    }
}

/// The number of `transaction`, in all three responses.
const TRANSACTION_FIELD: u32 = 5;

/// The message that holds an encoded response, and the id of the transaction that the read has begun, if it has begun
/// one.
pub fn splice(body: &[u8], begun: Option<&bytes::Bytes>) -> Message {
    Message::build(body.len() + begun.map_or(0, |name| name.len() + 2), |out| {
        out.extend_from_slice(body);
        if let Some(name) = begun {
            prost::encoding::bytes::encode(TRANSACTION_FIELD, name, out);
        }
    })
}
