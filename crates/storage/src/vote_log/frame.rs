//! Frames, which are the unit in which the vote log is written and synced.
//!
//! A frame begins at a block boundary, and consists of a header and then records. It is padded with zeros to
//! the next boundary, so that writing the next frame cannot tear a block that has been synced.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::record::Position;

/// The largest unit in which a disk is assumed to write. Direct I/O needs the same alignment.
pub const BLOCK: u64 = 4096;
/// The three fields of a [`Header`], and their checksum.
pub const HEADER_BYTES: u64 = 32;

/// The beginning of a frame.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    /// Names the run of the store that wrote the frame.
    pub run: u64,
    /// The size of the records.
    pub length: u64,
    checksum: u64,
}

impl Header {
    /// The header for a frame that holds `body`.
    pub fn new(run: u64, body: &[u8]) -> Header {
        Header { run, length: body.len() as u64, checksum: xxh3_64_with_seed(body, run) }
    }

    /// Whether `body` is what was written behind this header.
    pub fn covers(&self, body: &[u8]) -> bool {
        xxh3_64_with_seed(body, self.run) == self.checksum
    }

    /// The header's own checksum depends on the store's `salt` and on the frame's position. So nothing can pass
    /// for a header that was left in a recycled segment, is from another store, or lies inside a client's entity.
    pub fn encode(&self, salt: u64, at: Position) -> [u8; HEADER_BYTES as usize] {
        let mut words = [self.run, self.length, self.checksum, 0].map(u64::to_le_bytes);
        words[3] = at.checksum(salt, words[..3].as_flattened()).to_le_bytes();
        words.as_flattened().try_into().expect("a header has four words")
    }

    /// The header that `bytes` begin with, if one was written there for that position.
    pub fn decode(bytes: &[u8], salt: u64, at: Position) -> Option<Header> {
        let bytes: &[u8; HEADER_BYTES as usize] = bytes.first_chunk()?;
        let [run, length, checksum] = std::array::from_fn(|n| u64::from_le_bytes(bytes.as_chunks().0[n]));
        Some(Header { run, length, checksum }).filter(|header| header.encode(salt, at) == *bytes)
    }
}

/// Memory that begins at a block boundary, as direct I/O needs.
#[derive(Default)]
pub struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// A buffer that has grown beyond this is given back when a smaller one will do.
    const MAX_KEPT_BYTES: usize = 4 << 20;

    /// Returns `length` bytes. They are zeros, or whatever an earlier call left there.
    pub fn take(&mut self, length: usize) -> &mut [u8] {
        let needed = length + BLOCK as usize;
        if self.0.len() < needed || self.0.len() > Self::MAX_KEPT_BYTES.max(4 * needed) {
            self.0 = vec![0; needed + needed / 4];
        }
        let start = self.0.as_ptr().align_offset(BLOCK as usize);
        &mut self.0[start..][..length]
    }
}
