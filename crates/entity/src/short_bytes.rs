//! A byte string that needs no allocation while it is short.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

const INLINE_BYTES: usize = 46;

/// A growable byte string for the keys of rows, sort values and the like. Most of those fit in the value itself.
///
/// A `SmallVec` would do the same, but keys are built from many tiny pieces, and it takes three times as many
/// instructions to append one.
#[derive(Clone)]
pub struct ShortBytes(Storage);

#[derive(Clone)]
enum Storage {
    Inline { length: u8, bytes: [u8; INLINE_BYTES] },
    Heap(Vec<u8>),
}

impl ShortBytes {
    /// An empty string.
    #[inline]
    pub const fn new() -> ShortBytes {
        ShortBytes(Storage::Inline { length: 0, bytes: [0; INLINE_BYTES] })
    }

    /// The parts, joined end to end.
    pub fn join(parts: &[&[u8]]) -> ShortBytes {
        let mut joined = ShortBytes::new();
        parts.iter().for_each(|part| joined.append(part));
        joined
    }

    /// Adds one byte at the end.
    #[inline]
    pub fn push(&mut self, byte: u8) {
        self.append(&[byte]);
    }

    /// Adds bytes at the end.
    #[inline(always)]
    pub fn append(&mut self, more: &[u8]) {
        if let Storage::Inline { length, bytes } = &mut self.0
            && let Some(room) = bytes.get_mut(usize::from(*length)..usize::from(*length) + more.len())
        {
            *length = length.wrapping_add(more.len() as u8);
            room.copy_from_slice(more);
        } else {
            self.append_on_heap(more);
        }
    }

    #[inline(never)]
    fn append_on_heap(&mut self, more: &[u8]) {
        match &mut self.0 {
            Storage::Heap(bytes) => bytes.extend_from_slice(more),
            Storage::Inline { .. } => {
                let mut bytes = Vec::with_capacity((self.len() + more.len()).max(2 * INLINE_BYTES));
                bytes.extend_from_slice(self);
                bytes.extend_from_slice(more);
                self.0 = Storage::Heap(bytes);
            }
        }
    }

    /// Keeps only the first `kept` bytes.
    pub fn truncate(&mut self, kept: usize) {
        match &mut self.0 {
            Storage::Inline { length, .. } => *length = kept.min(usize::from(*length)) as u8,
            Storage::Heap(bytes) => bytes.truncate(kept),
        }
    }
}

impl Default for ShortBytes {
    fn default() -> ShortBytes {
        ShortBytes::new()
    }
}

impl From<&[u8]> for ShortBytes {
    #[inline]
    fn from(bytes: &[u8]) -> ShortBytes {
        let mut copy = ShortBytes::new();
        copy.append(bytes);
        copy
    }
}

impl Deref for ShortBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Storage::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Storage::Heap(bytes) => bytes,
        }
    }
}

impl DerefMut for ShortBytes {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Storage::Inline { length, bytes } => &mut bytes[..usize::from(*length)],
            Storage::Heap(bytes) => bytes,
        }
    }
}

impl Borrow<[u8]> for ShortBytes {
    fn borrow(&self) -> &[u8] {
        self
    }
}

// Strings are compared, hashed and shown by their bytes, wherever those are stored.

impl PartialEq for ShortBytes {
    #[inline]
    fn eq(&self, other: &ShortBytes) -> bool {
        **self == **other
    }
}

impl Eq for ShortBytes {}

impl PartialOrd for ShortBytes {
    #[inline]
    fn partial_cmp(&self, other: &ShortBytes) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for ShortBytes {
    #[inline]
    fn cmp(&self, other: &ShortBytes) -> Ordering {
        (**self).cmp(&**other)
    }
}

impl Hash for ShortBytes {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
    }
}

impl fmt::Debug for ShortBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        (**self).fmt(formatter)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_a_vector_does_on_both_sides_of_the_inline_limit() {
        let mut rng = fastrand::Rng::with_seed(0);
        for _ in 0..2000 {
            let (mut short, mut model) = (ShortBytes::new(), Vec::new());
            for _ in 0..8 {
                let most = rng.choice([3, 30, 300]).unwrap();
                let (more, kept) = (vec![rng.u8(..); rng.usize(..most)], rng.usize(..400));
                short.append(&more);
                short.truncate(kept);
                model.extend(more);
                model.truncate(kept);
                assert!(*short == *model && short == ShortBytes::from(&model[..]));
            }
        }
    }
}
