//! What [`Page::rows`](quorate_protocol::Page::rows) holds: a format, a length, a checksum and an LZ4 block.
//!
//! Rows repeat their keys and their text compresses, so a small group packs to about the size of the
//! entries that it stands in for.

use bytes::Bytes;
use quorate_entity::RowChange;
use quorate_protocol::Digest;
use serde::{Deserialize, Serialize};

use crate::engine::layout::{self, State};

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
        close(&plain, checksum(&plain))
    }

    /// The rows are borrowed from `buffer`.
    pub fn unpack(packed: &[u8], buffer: &'a mut Vec<u8>) -> Option<Content<'a>> {
        *buffer = open(packed)?;
        postcard::from_bytes(buffer).ok()
    }
}

/// Encodes a [`Content`] a row at a time. Postcard would copy each row byte by byte.
#[derive(Default)]
pub struct Packer {
    rows: Vec<u8>,
    count: usize,
}

impl Packer {
    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        for part in [key, value] {
            let mut length = [0; 10];
            self.rows
                .extend_from_slice(postcard::to_slice(&part.len(), &mut length).expect("a number is short"));
            self.rows.extend_from_slice(part);
        }
        self.count += 1;
    }

    /// The encoding of the rows so far.
    pub fn rows(&self) -> &[u8] {
        &self.rows
    }

    /// What comes before the rows.
    pub fn header(&self, State { log_digest, digest, .. }: State) -> Vec<u8> {
        layout::encode(&(log_digest, digest, self.count))
    }
}

/// Whether `plain` is a [`Content`] whose rows begin just after `header`.
pub fn is_header(header: &[u8], plain: &[u8]) -> bool {
    matches!(postcard::take_from_bytes::<(u64, Digest, usize)>(header), Ok((_, [])))
        && matches!(postcard::take_from_bytes::<Content>(plain), Ok((_, [])))
}

pub fn checksum(plain: &[u8]) -> u64 {
    #[cfg(test)]
    crate::flips::before_checksum(b"page", plain);
    layout::chain(0, plain)
}

/// Compresses bytes that have that checksum.
pub fn close(plain: &[u8], checksum: u64) -> Bytes {
    let header = (FORMAT, plain.len(), checksum.to_le_bytes());
    [layout::encode(&header), lz4_flex::block::compress(plain)].concat().into()
}

/// The bytes that were given to [`close`], unless they have changed.
pub fn open(packed: &[u8]) -> Option<Vec<u8>> {
    let ((FORMAT, length @ ..=MAX_BYTES, checksum), block) = postcard::take_from_bytes(packed).ok()? else {
        return None;
    };
    let plain = lz4_flex::block::decompress(block, length).ok()?;
    (layout::chain(0, &plain) == u64::from_le_bytes(checksum)).then_some(plain)
}
