//! What [`Page::rows`](quorate_protocol::Page::rows) holds: a format, a length, a checksum and an LZ4 block.
//!
//! Rows repeat their keys and their text compresses, so a small group packs to about the size of the
//! entries that it stands in for.

use bytes::Bytes;
use quorate_entity::RowChange;
use quorate_protocol::Digest;
use serde::{Deserialize, Serialize};

use crate::engine::layout;

/// The format of a page. Old logs hold pages, so this does not follow the version of the store.
const FORMAT: u32 = 11;
/// Far more than a page holds. It keeps a spoiled length from taking all memory.
const MAX_BYTES: usize = 64 << 20;

#[derive(Default, Serialize, Deserialize)]
pub struct Content<'a> {
    /// As in [`State`](layout::State).
    pub log_digest: u64,
    pub digest: Digest,
    #[serde(borrow)]
    pub rows: Vec<(&'a [u8], &'a [u8])>,
}

impl<'a> Content<'a> {
    pub fn changes(&self) -> impl Iterator<Item = RowChange<'a>> {
        self.rows.iter().map(|&(key, value)| (key, Some(value)))
    }

    pub fn pack(&self) -> Bytes {
        let plain = layout::encode(self);
        #[cfg(test)]
        crate::flips::before_checksum(b"page", &plain);
        let header = (FORMAT, plain.len(), layout::chain(0, &plain).to_le_bytes());
        [layout::encode(&header), lz4_flex::block::compress(&plain)].concat().into()
    }

    /// The rows are borrowed from `buffer`.
    pub fn unpack(packed: &[u8], buffer: &'a mut Vec<u8>) -> Option<Content<'a>> {
        let ((FORMAT, length @ ..=MAX_BYTES, checksum), block) = postcard::take_from_bytes(packed).ok()?
        else {
            return None;
        };
        *buffer = lz4_flex::block::decompress(block, length).ok()?;
        (layout::chain(0, buffer) == u64::from_le_bytes(checksum))
            .then(|| postcard::from_bytes(buffer).ok())?
    }
}
