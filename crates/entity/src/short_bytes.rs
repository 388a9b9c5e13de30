//! A byte string that needs no allocation while it is short.

use std::borrow::Borrow;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// A growable byte string for the keys of rows, sort values and the like. Most of those fit in the value itself.
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShortBytes(SmallVec<[u8; 48]>);

impl ShortBytes {
    /// An empty string.
    pub const fn new() -> ShortBytes {
        ShortBytes(SmallVec::new_const())
    }

    /// The parts, joined end to end.
    pub fn join(parts: &[&[u8]]) -> ShortBytes {
        let mut joined = ShortBytes::new();
        parts.iter().for_each(|part| joined.append(part));
        joined
    }

    /// Adds one byte at the end.
    pub fn push(&mut self, byte: u8) {
        self.0.push(byte);
    }

    /// Adds bytes at the end.
    pub fn append(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    /// Keeps only the first `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        self.0.truncate(length);
    }
}

impl From<&[u8]> for ShortBytes {
    fn from(bytes: &[u8]) -> ShortBytes {
        ShortBytes(SmallVec::from_slice(bytes))
    }
}

// The derived implementation would copy one byte at a time.
impl Clone for ShortBytes {
    fn clone(&self) -> ShortBytes {
        self[..].into()
    }
}

impl Deref for ShortBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for ShortBytes {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl Borrow<[u8]> for ShortBytes {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl Serialize for ShortBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for ShortBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<ShortBytes, D::Error> {
        <&[u8]>::deserialize(deserializer).map(ShortBytes::from)
    }
}
