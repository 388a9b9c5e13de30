//! One increment's file: filling it, and reading its index and its blocks.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use quorate_protocol::{Digest, GroupId, Shard, Slot};
use quorate_storage::zstd;

use crate::format::{Appended, Footnote, Index, Listing, Piece};
use crate::garbage::Changes;
use crate::link::block_on;
use crate::seal::{self, Seal};
use crate::{Backup, Error, Result};

/// Reading one group reads a block of each increment that has it.
pub const BLOCK_BYTES: usize = 128 << 10;
/// A restore holds one block of entries from each increment since its base, so those are smaller.
const RUN_BLOCK_BYTES: usize = 32 << 10;
/// Far more than a block holds. It keeps a wrong length from taking all memory.
const MAX_BLOCK_BYTES: usize = 1 << 30;
/// Most indexes are shorter, and so take one request.
const FIRST_READ_BYTES: u64 = 32 << 10;
const READS_AT_ONCE: usize = 32;

pub fn folder(shard: Shard) -> String {
    format!("shards/{:05}", shard.0)
}

pub fn name(shard: Shard, number: u64) -> String {
    format!("{}/{number:010}", folder(shard))
}

/// A block's seal also depends on which of the rivals for the file's name has made it.
fn part(id: u64, block: usize) -> u64 {
    id.wrapping_add(block as u64)
}

/// Where a file has the random id of its chapter, encrypted or not.
const MARK: Range<usize> = seal::PREAMBLE_BYTES..seal::PREAMBLE_BYTES + 8;

/// The [mark](crate::Chain::mark) of a file that begins with these bytes.
pub fn mark_of(start: &[u8]) -> u64 {
    start.get(MARK).and_then(|it| it.try_into().ok()).map_or(0, u64::from_le_bytes)
}

impl Backup {
    /// Whether this process finds the increment that a writer has reported, with its [mark](crate::Chain::mark) unless that is zero.
    /// This does not block.
    pub async fn has_increment(&self, shard: Shard, number: u64, mark: u64) -> Result<bool> {
        let start = self.bucket.start_of(&name(shard, number), MARK.end as u64).await?;
        Ok(start.is_some_and(|it| mark == 0 || mark_of(&it) == mark))
    }
}

/// An increment while it is filled.
pub struct Filling {
    seal: Seal,
    is_zstd: bool,
    pub id: u64,
    open: Vec<u8>,
    blocks: Vec<Bytes>,
    pub listings: Vec<Listing>,
    /// Before compression.
    pub bytes: usize,
}

impl Filling {
    pub fn new(seal: Seal, is_zstd: bool) -> Filling {
        Filling {
            seal,
            is_zstd,
            id: rand::random(),
            open: Vec::new(),
            blocks: Vec::new(),
            listings: Vec::new(),
            bytes: 0,
        }
    }

    pub fn add(&mut self, group: GroupId, piece: &Piece, tip: Option<(Slot, Digest)>) {
        let (block, before) = (self.blocks.len() as u32, self.open.len());
        self.listings.pop_if(|last| {
            (last.group, last.block) == (group, block) && (tip.is_some() || last.tip.is_none())
        });
        self.listings.push(Listing { group, block, tip });
        postcard::to_io(&(group, piece), &mut self.open).expect("a piece is plain data");
        self.bytes += self.open.len() - before;
        if self.open.len() >= if matches!(piece, Piece::Run { .. }) { RUN_BLOCK_BYTES } else { BLOCK_BYTES } {
            self.close_block();
        }
    }

    fn close_block(&mut self) {
        if !self.open.is_empty() {
            let packed = match self.is_zstd {
                true => zstd::compress(&self.open),
                false => lz4_flex::block::compress_prepend_size(&self.open),
            };
            self.blocks.push(self.seal.close(part(self.id, self.blocks.len()), packed).into());
            self.open.clear();
        }
    }

    /// Completes the index, and returns the parts of the file.
    pub fn finish(
        mut self,
        index: &mut Index,
        newest: u64,
        footnote: &Footnote,
        changes: &Changes,
    ) -> Vec<Bytes> {
        self.close_block();
        (index.chapter.id, index.listings) = (self.id, self.listings);
        index.blocks = self.blocks.iter().map(|block| block.len() as u32).collect();
        let format = if self.is_zstd { seal::ZSTD_FORMAT } else { seal::FORMAT };
        [self.seal.begin_as(format, &(index, Some(newest), footnote, Some(changes))).into()]
            .into_iter()
            .chain(self.blocks)
            .collect()
    }
}

/// An increment whose index has been read.
pub struct Increment {
    pub name: String,
    pub number: u64,
    pub index: Index,
    /// As in [`Chain::newest`](crate::Chain::newest). Version 12 wrote none.
    pub newest: Option<u64>,
    pub footnote: Footnote,
    /// The first release of version 14 wrote none, nor did earlier ones.
    pub changes: Option<Changes>,
    /// As in [`Chain::mark`](crate::Chain::mark).
    pub mark: u64,
    /// Where each block begins, and then where the file ends.
    offsets: Vec<u64>,
}

impl Increment {
    /// Reads the index of an increment. `sizes` has the size of each file of the shard.
    pub async fn read(
        backup: &Backup,
        shard: Shard,
        number: u64,
        sizes: &BTreeMap<u64, u64>,
    ) -> Result<Increment> {
        let name = name(shard, number);
        let damaged = |problem| backup.bucket.unreadable(&name, problem);
        let size = *sizes.get(&number).ok_or_else(|| damaged("is missing"))?;
        let read = async |end: u64| match end.min(size) {
            0 => Ok::<_, Error>(Bytes::new()),
            end => Ok(backup.bucket.get_ranges(&name, &[Range { start: 0, end }]).await?.remove(0)),
        };
        let mut bytes = read(FIRST_READ_BYTES).await?;
        let end = seal::end_of_first_part(&bytes).map_err(damaged)?;
        if end > bytes.len() {
            bytes = read(end as u64).await?;
        }
        let (index, Appended(newest), Appended(footnote), Appended(changes)): (Index, _, _, _) =
            backup.seal(&name).first_part(&bytes).map_err(damaged)?;
        let mut offsets = vec![end as u64];
        index.blocks.iter().for_each(|&length| offsets.push(offsets[offsets.len() - 1] + u64::from(length)));
        match offsets[offsets.len() - 1] {
            written if written == size => Ok(Increment {
                name,
                number,
                index,
                newest,
                footnote,
                changes,
                mark: mark_of(&bytes),
                offsets,
            }),
            written => {
                Err(backup.bucket.damaged(&name, format!("has {size} bytes, and was written with {written}")))
            }
        }
    }

    /// Whether it begins a first sweep, and so says nothing of what has happened since the increment before.
    pub fn is_break(&self) -> bool {
        self.index.previous == 0
            || self.index.chapter.sweep.is_some_and(|it| it.is_first && it.base.first == self.number)
    }

    /// If it is a break, the time up to which the increments that end with `last` are complete. Version 12 let the time run on in a break.
    pub fn complete_before_break(&self, last: &Increment) -> u64 {
        if self.newest.is_some() { self } else { last }.index.chapter.time
    }

    /// Reads the indexes of these increments, in order.
    pub fn read_all(
        backup: &Backup,
        shard: Shard,
        numbers: impl Iterator<Item = u64>,
        sizes: &BTreeMap<u64, u64>,
    ) -> impl Iterator<Item = Result<Increment>> {
        let reading = stream::iter(numbers).map(move |number| Increment::read(backup, shard, number, sizes));
        let mut reading = reading.buffered(READS_AT_ONCE);
        std::iter::from_fn(move || block_on(reading.next()))
    }

    /// Hands these increments to `take` in order, until it returns false. Each must continue the one before, or be a break.
    pub fn read_each(
        backup: &Backup,
        shard: Shard,
        numbers: RangeInclusive<u64>,
        sizes: &BTreeMap<u64, u64>,
        mut take: impl FnMut(Increment) -> bool,
    ) -> Result<()> {
        let (mut reading, mut previous) = (Increment::read_all(backup, shard, numbers, sizes), None);
        while let Some(increment) = reading.next().transpose()? {
            if previous.replace(increment.index.chapter.id).is_some_and(|id| id != increment.index.previous)
                && !increment.is_break()
            {
                return Err(backup.bucket.damaged(&increment.name, "does not continue the file before it"));
            }
            if !take(increment) {
                break;
            }
        }
        Ok(())
    }

    pub fn range_of(&self, block: u32) -> Range<u64> {
        self.offsets[block as usize]..self.offsets[block as usize + 1]
    }

    /// The pieces in the bytes of one of its blocks.
    pub fn decode(&self, backup: &Backup, block: u32, sealed: &[u8]) -> Result<Vec<(GroupId, Piece)>> {
        let damaged = |problem| backup.bucket.unreadable(&self.name, problem);
        let packed = backup
            .seal(&self.name)
            .open(part(self.index.chapter.id, block as usize), sealed)
            .map_err(damaged)?;
        // No seal covers a file's format, so the block itself decides. As the length of an LZ4 block, zstd's first bytes would mean 4 GB.
        let plain = match zstd::is_frame(&packed) {
            true => zstd::decompress(&packed, MAX_BLOCK_BYTES),
            false => lz4_flex::block::decompress_size_prepended(&packed).ok(),
        };
        let plain = plain.ok_or_else(|| damaged(seal::BROKEN))?;
        let (mut rest, mut pieces) = (&plain[..], Vec::new());
        while !rest.is_empty() {
            let (piece, after) = postcard::take_from_bytes(rest).map_err(|_| damaged(seal::NEWER))?;
            pieces.push(piece);
            rest = after;
        }
        Ok(pieces)
    }
}
