//! The encoding of this crate's own records: one byte that names the format, and then postcard.

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use xxhash_rust::xxh3::xxh3_64;

use crate::Corrupt;

/// Encodes `content` after its `format`. The result takes one allocation of exactly its size.
pub fn encode(format: u8, content: &impl Serialize) -> Bytes {
    with_encoded(&(format, content), Bytes::copy_from_slice)
}

/// Decodes what [`encode`] made. `what` names the record in the error.
pub fn decode<'a, T: Deserialize<'a>>(format: u8, bytes: &'a [u8], what: &'static str) -> Result<T, Corrupt> {
    let content = bytes.strip_prefix(&[format]).ok_or(Corrupt(what))?;
    postcard::from_bytes(content).map_err(|_| Corrupt(what))
}

/// Shows `take` the postcard encoding of `content`, which lies on the stack unless it is long.
pub fn with_encoded<T>(content: &impl Serialize, take: impl FnOnce(&[u8]) -> T) -> T {
    match postcard::to_slice(content, &mut [0; 512]) {
        Ok(encoded) => take(encoded),
        Err(_) => take(&encode_long(content)),
    }
}

/// A checksum of `content`, for what has to wait in memory. It is the same at every node.
pub fn checksum(content: &impl Serialize) -> u64 {
    with_encoded(content, xxh3_64)
}

/// A hash for telling apart things whose bytes clients choose. A [`checksum`] will not do for that, because it is easy to
/// find two inputs with the same one (bugs 833 and 961).
pub fn strong_hash<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Measuring it first costs less than letting a buffer grow.
fn encode_long(content: &impl Serialize) -> Vec<u8> {
    let size = postcard::experimental::serialized_size(content).unwrap_or(0);
    postcard::to_io(content, Vec::with_capacity(size)).expect("a vector takes any value")
}

/// Serializes a byte string with one copy. By default serde would write it byte by byte.
pub fn as_bytes<S: Serializer>(bytes: &impl AsRef<[u8]>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes.as_ref())
}
