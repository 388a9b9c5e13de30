//! Leaving out of a page the rows that the receiver has already.
//!
//! Both sides cut their rows into *runs* of a few kilobytes. Whether a run ends with a row depends on that row alone, so copies
//! that differ in a few rows differ in a few runs. An *outline* is the hashes of the receiver's runs, and a *patch* is a page
//! in which the numbers of those stand for their rows. Nothing here is stored.

use std::collections::HashMap;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use quorate_entity::{Corrupt, strong_hash, validate_row};
use quorate_protocol::Page;
use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use super::export::{Bookmark, PAGE_BYTES};
use super::page::{self, Packer};
use crate::engine::layout;
use crate::{Result, View};

/// The mean size of a run of small rows. A run costs 16 bytes in the outline, and a row that differs costs about two runs.
const RUN_BYTES: u64 = 4 << 10;
/// A smaller state is sent whole, which saves a round trip.
const LARGE_BYTES: usize = 32 << 10;
/// The most rows that one patch stands for. A state that fits is installed by writing only the rows that differ.
pub const MAX_BYTES: usize = 12 << 20;
/// An outline reaches this many times as far as the last patch did, so little is read in vain where the copies have little in common.
const GROWTH: usize = 4;

/// Clients choose the rows, so the hash is cryptographic.
type Hash = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Outline {
    /// The key of the first row that it does not cover, if there is one.
    end: Option<Vec<u8>>,
    runs: Vec<Hash>,
}

#[derive(Serialize, Deserialize)]
struct Patch<'a> {
    /// Of the page that it stands for.
    checksum: u64,
    /// As [`Packer::header`] returns it.
    header: &'a [u8],
    #[serde(borrow)]
    pieces: Vec<Piece<'a>>,
}

#[derive(Serialize, Deserialize)]
enum Piece<'a> {
    /// Rows, as they are encoded in a page.
    Rows(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    /// The rows of these runs of the outline.
    Runs(Range<u32>),
}

fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> std::result::Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Rows, as they are encoded in a page, and cut into runs.
#[derive(Default)]
struct Runs {
    packer: Packer,
    /// Each run's place among the packed rows, and its hash.
    runs: Vec<(Range<usize>, Hash)>,
    /// The key of the first row that has been left out.
    next: Option<Vec<u8>>,
}

impl Runs {
    /// Reads from the row `from` on, until `is_full` holds for a row. That is also shown the hash and the size of each run, with the row that follows it.
    fn read(
        view: &View,
        from: &[u8],
        mut is_full: impl FnMut(&[u8], usize, Option<(&Hash, usize)>) -> bool,
    ) -> Result<Runs> {
        let (mut it, mut has_ended) = (Runs::default(), false);
        view.scan_from(from, &mut |key, value| {
            let ended = it.runs.last().filter(|_| has_ended).map(|(place, hash)| (hash, place.len()));
            let bytes = it.packer.rows().len();
            if bytes > 0 && is_full(key, bytes + key.len() + value.len(), ended) {
                it.next = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            it.packer.add(key, value);
            has_ended = xxh3_64(key) % RUN_BYTES < (key.len() + value.len()) as u64;
            if has_ended {
                it.end_run();
            }
            ControlFlow::Continue(())
        })?;
        it.end_run();
        Ok(it)
    }

    fn end_run(&mut self) {
        let place = self.runs.last().map_or(0, |(last, _)| last.end)..self.packer.rows().len();
        if !place.is_empty() {
            self.runs.push((place.clone(), strong_hash(&self.packer.rows()[place])));
        }
    }
}

/// Whether a patch is worth asking for.
pub fn is_large(view: &View) -> Result<bool> {
    let mut bytes = 0;
    view.scan_from(&[], &mut |key, value| {
        bytes += key.len() + value.len();
        if bytes > LARGE_BYTES { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok(bytes > LARGE_BYTES)
}

fn bookmark(from: Option<&Bytes>) -> (Bookmark<'_>, usize) {
    from.and_then(|from| postcard::from_bytes(from).ok()).unwrap_or_default()
}

/// The outline of the receiver's rows for the page that begins at `from`.
pub fn outline(view: &View, from: Option<&Bytes>) -> Result<Bytes> {
    let (Bookmark { row, .. }, last_bytes) = bookmark(from);
    let most = if from.is_some() { last_bytes.saturating_mul(GROWTH).min(MAX_BYTES) } else { MAX_BYTES };
    let Runs { runs, next, .. } = Runs::read(view, row, |_, bytes, _| bytes > most)?;
    Ok(layout::encode(&Outline { end: next, runs: runs.into_iter().map(|(_, hash)| hash).collect() }).into())
}

/// The patch for the page that begins at the row `from`, the size of that page's rows, and the key at which the next begins.
/// An outline that is garbage has no runs.
pub fn make(view: &View, from: &[u8], outline: &[u8]) -> Result<(Vec<u8>, usize, Option<Vec<u8>>)> {
    let Outline { end, runs } =
        postcard::from_bytes(outline).unwrap_or(Outline { end: None, runs: Vec::new() });
    let numbers: HashMap<Hash, u32> = runs.into_iter().zip(0..).collect();
    let mut left_out = 0;
    let Runs { packer, runs, next } = Runs::read(view, from, |key, bytes, ended| {
        left_out += ended.filter(|(hash, _)| numbers.contains_key(*hash)).map_or(0, |(_, bytes)| bytes);
        bytes > MAX_BYTES || bytes - left_out > PAGE_BYTES || end.as_deref().is_some_and(|end| key >= end)
    })?;
    let mut pieces = Vec::new();
    for (place, hash) in runs {
        match (numbers.get(&hash), pieces.last_mut()) {
            (Some(&number), Some(Piece::Runs(last))) if last.end == number => last.end += 1,
            (Some(&number), _) => pieces.push(Piece::Runs(number..number + 1)),
            (None, _) => pieces.push(Piece::Rows(&packer.rows()[place])),
        }
    }
    let header = packer.header(view.record().state);
    let checksum = page::checksum(&[&header, packer.rows()].concat());
    Ok((layout::encode(&Patch { checksum, header: &header, pieces }), packer.rows().len(), next))
}

/// The page that a patch stands for. It is `None` if the patch is garbage, or the view lacks some of the rows that it leaves out.
pub fn complete(view: &View, outline: &[u8], patch: &Page) -> Result<Option<Page>> {
    let (Ok(Outline { end, runs: hashes }), Some(plain)) =
        (postcard::from_bytes(outline), page::open(&patch.rows))
    else {
        return Ok(None);
    };
    let Ok(Patch { checksum, header, pieces }) = postcard::from_bytes(&plain) else { return Ok(None) };
    let Runs { packer, runs, .. } =
        Runs::read(view, bookmark(patch.from.as_ref()).0.row, |key, bytes, _| {
            bytes > 2 * MAX_BYTES || end.as_deref().is_some_and(|end| key >= end)
        })?;
    let own: HashMap<Hash, &[u8]> =
        runs.into_iter().map(|(place, hash)| (hash, &packer.rows()[place])).collect();
    let mut whole = Vec::with_capacity(packer.rows().len() + plain.len());
    whole.extend_from_slice(header);
    let filled = pieces.into_iter().try_for_each(|piece| {
        match piece {
            Piece::Rows(rows) => whole.extend_from_slice(vet(rows).ok().map(|()| rows)?),
            Piece::Runs(Range { start, end }) => {
                for hash in hashes.get(start as usize..end as usize)? {
                    whole.extend_from_slice(own.get(hash)?);
                }
            }
        }
        (whole.len() <= 2 * MAX_BYTES).then_some(())
    });
    // The sender's checksum goes on covering the rows, so a bit that flips here fails the install.
    let is_whole = filled.is_some() && page::checksum(&whole) == checksum && page::is_header(header, &whole);
    Ok(is_whole.then(|| Page { rows: page::close(&whole, checksum, page::Format::Lz4), ..patch.clone() }))
}

/// Does for a patch's own rows what [`validate_page`](super::validate_page) does for a page.
fn vet(mut rows: &[u8]) -> std::result::Result<(), Corrupt> {
    while !rows.is_empty() {
        let ((key, value), rest) = postcard::take_from_bytes(rows).map_err(|_| Corrupt("a patch"))?;
        validate_row(key, value)?;
        rows = rest;
    }
    Ok(())
}
