//! The records of a file in LevelDB's log format, which Datastore's managed export has.
//!
//! Such a file consists of blocks. A record is cut into *fragments*, each of which lies within one block and has a header of its own.
//! No checksum ties a fragment to its neighbours, so a block that is zeroed or repeated would join the halves of two records.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::io::Read;

use anyhow::{Result, bail, ensure};

const BLOCK_BYTES: usize = 32 << 10;
/// A checksum, a length and a type.
pub const HEADER_BYTES: usize = 7;
/// Far more than the largest entity takes.
const MAX_RECORD_BYTES: usize = 32 << 20;
// The types of fragments.
const WHOLE: u8 = 1;
const FIRST: u8 = 2;
const MIDDLE: u8 = 3;
const LAST: u8 = 4;

/// Whether a file that begins with these bytes has records. No text has such a byte.
pub fn is_log(start: &[u8]) -> bool {
    matches!(start.get(HEADER_BYTES - 1), Some(&(WHOLE | FIRST)))
}

/// What a header has for a fragment's type and content.
fn checksum(fragment: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(fragment).rotate_right(15).wrapping_add(0xa282_ead8)
}

pub struct Records<'a> {
    input: Box<dyn Read + 'a>,
    block: Vec<u8>,
    /// How much of the block has been read.
    used: usize,
    number: u64,
    /// How many blocks have been read.
    blocks: u64,
    /// The last block that has had each hash.
    seen: HashMap<u64, u64>,
    /// How many blocks before this one an equal one has come.
    repeats: Option<u64>,
    /// Some zeros have stood in place of a header.
    is_padded: bool,
}

impl<'a> Records<'a> {
    pub fn new(input: impl Read + 'a) -> Records<'a> {
        let (block, used, number, blocks, seen, repeats, is_padded) = Default::default();
        Records { input: Box::new(input), block, used, number, blocks, seen, repeats, is_padded }
    }

    /// Returns false at the end of the file.
    fn next_block(&mut self) -> Result<bool> {
        self.is_padded |= self.block.len() - self.used >= HEADER_BYTES;
        self.block.clear();
        (self.used, self.blocks) = (0, self.blocks + 1);
        self.input.by_ref().take(BLOCK_BYTES as u64).read_to_end(&mut self.block)?;
        let hash = self.seen.hasher().hash_one(&self.block);
        self.repeats = self.seen.insert(hash, self.blocks).map(|earlier| self.blocks - earlier);
        Ok(!self.block.is_empty())
    }

    /// The next records, each with its number, up to about so many bytes.
    pub fn take(&mut self, mut bytes: usize) -> Result<Vec<(u64, Vec<u8>)>> {
        let mut records = Vec::new();
        while bytes > 0
            && let Some(record) = self.next()?
        {
            bytes = bytes.saturating_sub(record.len() + HEADER_BYTES);
            records.push((self.number, record));
        }
        Ok(records)
    }

    fn next(&mut self) -> Result<Option<Vec<u8>>> {
        self.number += 1;
        let (mut record, number) = (None::<Vec<u8>>, self.number);
        loop {
            let rest = &self.block[self.used..];
            // Writers put zeros where no header fits into a block, and at the end of the file.
            if rest.iter().all(|&byte| byte == 0) {
                if !self.next_block()? {
                    ensure!(record.is_none(), "the file ends within record {number}");
                    return Ok(None);
                }
                continue;
            }
            ensure!(!self.is_padded, "zeros stand in place of record {number}, or of a part of it");
            let end = rest
                .get(4..6)
                .map(|length| HEADER_BYTES + usize::from(u16::from_le_bytes([length[0], length[1]])));
            let Some(fragment) = end.and_then(|end| rest.get(..end)) else {
                bail!("record {number} is cut short or damaged")
            };
            let (header, content) = fragment.split_at(HEADER_BYTES);
            ensure!(
                header[..4] == checksum(&fragment[HEADER_BYTES - 1..]).to_le_bytes(),
                "record {number} fails its checksum"
            );
            self.used += fragment.len();
            let kind = header[HEADER_BYTES - 1];
            // Only blocks within a long value can be equal, since each record has a key of its own.
            let is_repeated = matches!((kind, self.repeats), (WHOLE, Some(_)) | (FIRST, Some(1)));
            ensure!(!is_repeated, "record {number} lies in a block that the file has twice");
            match (kind, &mut record) {
                (WHOLE | FIRST, None) => record = Some(content.into()),
                (MIDDLE | LAST, Some(begun)) if begun.len() < MAX_RECORD_BYTES => begun.extend(content),
                _ => bail!("record {number} lacks a part, or is longer than any entity"),
            }
            if matches!(kind, WHOLE | LAST) {
                return Ok(record);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file that has these records.
    fn log(records: &[Vec<u8>]) -> Vec<u8> {
        let mut file = Vec::new();
        for record in records {
            let (mut rest, mut is_first) = (&record[..], true);
            while is_first || !rest.is_empty() {
                let room = BLOCK_BYTES - file.len() % BLOCK_BYTES;
                let Some(room) = room.checked_sub(HEADER_BYTES) else {
                    file.resize(file.len() + room, 0);
                    continue;
                };
                let part;
                (part, rest) = rest.split_at(room.min(rest.len()));
                let kind =
                    [[MIDDLE, LAST], [FIRST, WHOLE]][usize::from(is_first)][usize::from(rest.is_empty())];
                let fragment = [&[kind], part].concat();
                file.extend(
                    [&checksum(&fragment).to_le_bytes()[..], &(part.len() as u16).to_le_bytes(), &fragment]
                        .concat(),
                );
                is_first = false;
            }
        }
        file
    }

    fn read(file: &[u8]) -> Result<Vec<Vec<u8>>> {
        Ok(Records::new(file).take(usize::MAX)?.into_iter().map(|(_, record)| record).collect())
    }

    #[test]
    fn records_are_read_wherever_a_block_ends() {
        for first in BLOCK_BYTES - 20..BLOCK_BYTES {
            let records = [vec![1; first], vec![0; 3 * BLOCK_BYTES], vec![2; 5]];
            let padded = [log(&records), vec![0; 2 * BLOCK_BYTES]].concat();
            assert!(is_log(&padded) && read(&padded).unwrap() == records, "{first}");
        }
        // The checksum is that of LevelDB.
        assert_eq!(read(&[0xb8, 0x6d, 0x44, 0x4e, 1, 0, WHOLE, b'3']).unwrap(), [b"3"]);
    }

    /// Bug 9359. What a file alone cannot show must at least change the counts that a folder has.
    #[test]
    fn a_block_that_is_zeroed_doubled_or_cut_out_is_an_error_or_changes_the_counts() {
        let counts = |records: &[Vec<u8>]| (records.len(), records.concat().len());
        for seed in 0..30 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let most = [300, BLOCK_BYTES, 4 * BLOCK_BYTES][seed as usize % 3];
            let mut records = Vec::new();
            while counts(&records).1 < 6 * BLOCK_BYTES {
                let mut record = vec![0; rng.usize(20..most)];
                rng.fill(&mut record);
                records.push(record);
            }
            let file = log(&records);
            let blocks = Vec::from_iter(file.chunks(BLOCK_BYTES));
            for (place, &block) in blocks[..blocks.len() - 1].iter().enumerate() {
                let with =
                    |new: &[&[u8]]| read(&[&blocks[..place], new, &blocks[place + 1..]].concat().concat());
                let is_seen = |new| with(new).ok().is_none_or(|found| counts(&found) != counts(&records));
                let hole = rng.usize(..BLOCK_BYTES - 20);
                assert!(with(&[&[0; BLOCK_BYTES]]).is_err(), "seed {seed}, block {place}");
                assert!(with(&[&block[..hole], &vec![0; BLOCK_BYTES - hole]]).is_err());
                let (doubled, is_within_a_record) = ([block, block], block[HEADER_BYTES - 1] == MIDDLE);
                assert!(with(&doubled).is_err() || is_within_a_record, "seed {seed}, block {place}");
                assert!(is_seen(&doubled) && is_seen(&[]), "seed {seed}, block {place}");
            }
        }
    }

    #[test]
    fn a_flipped_bit_or_a_cut_within_a_record_is_an_error() {
        let file = log(&[vec![7; BLOCK_BYTES + 9]]);
        for place in (0..20).chain(BLOCK_BYTES - 5..file.len()) {
            let mut spoiled = file.clone();
            spoiled[place] ^= 4;
            assert!(read(&spoiled).is_err() && read(&file[..place.max(1)]).is_err(), "{place}");
        }
    }
}
