//! What [`Page::rows`](quorate_protocol::Page::rows) holds: a format, a length, a checksum and the compressed rows.
//!
//! Rows repeat their keys and their text compresses, so a small group packs to about the size of the
//! entries that it stands in for.

use bytes::Bytes;
use quorate_entity::RowChange;
use quorate_protocol::Digest;
use serde::{Deserialize, Serialize};

use crate::engine::layout::{self, State};
use crate::zstd;

/// The format of a page, as its first byte. Old logs hold pages, so this does not follow the version of the store.
#[derive(Clone, Copy)]
pub enum Format {
    /// Every release reads it, and it is the quicker to make. So it is also that of pages which stay on their node.
    Lz4 = 11,
    /// Mail takes a third less. It needs version 14.
    Zstd = 14,
}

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
        close(&plain, checksum(&plain), Format::Lz4)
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
pub fn close(plain: &[u8], checksum: u64, format: Format) -> Bytes {
    let header = (format as u32, plain.len(), checksum.to_le_bytes());
    let block = match format {
        Format::Lz4 => lz4_flex::block::compress(plain),
        Format::Zstd => zstd::compress(plain),
    };
    [layout::encode(&header), block].concat().into()
}

/// The bytes that were given to [`close`], unless they have changed.
pub fn open(packed: &[u8]) -> Option<Vec<u8>> {
    let ((format, length @ ..=MAX_BYTES, checksum), block) =
        postcard::take_from_bytes::<(u32, _, _)>(packed).ok()?
    else {
        return None;
    };
    let plain = match [Format::Lz4, Format::Zstd].into_iter().find(|&it| it as u32 == format)? {
        Format::Lz4 => lz4_flex::block::decompress(block, length).ok()?,
        Format::Zstd => zstd::decompress(block, length)?,
    };
    (layout::chain(0, &plain) == u64::from_le_bytes(checksum)).then_some(plain)
}
