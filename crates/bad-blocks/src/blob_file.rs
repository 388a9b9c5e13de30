//! Checks a blob file, for which RocksDB has no call of its own.
//!
//! A blob file is a header, records in the order of their keys, and a footer (`db/blob/blob_log_format.h`).
//! Nothing here changes a file, so a mistake in reading that format can only misplace the search for damage.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::Gap;
use crate::direct::{self, SECTOR};

const MAGIC: [u8; 4] = 0x0024_8f37_u32.to_le_bytes();
const FILE_HEADER: usize = 30;
const RECORD_HEADER: usize = 32;
const FOOTER: usize = 32;
/// A vote that is being synced waits behind one read of this size at most.
const READ_BYTES: usize = 256 << 10;

/// What is wrong with a blob file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlobDamage {
    /// The stretches in which records are bad or missing.
    pub gaps: Vec<Gap>,
    /// The keys of the good records, if the header or the footer is bad. RocksDB then reads none of them.
    pub stranded: Vec<Vec<u8>>,
}

/// Reads a whole blob file from the disk itself, past the kernel's cache, and checks every record.
/// `family` is the id of its column family. The result is `None` if the file is sound.
pub fn verify_blob_file(path: &Path, family: u32) -> io::Result<Option<BlobDamage>> {
    let file = direct::open(path)?;
    let length = file.metadata()?.len() as usize;
    direct::with_sectors(length, |bytes| {
        for (index, chunk) in bytes.chunks_mut(READ_BYTES).enumerate() {
            read_around_bad_sectors(&file, chunk, index * READ_BYTES, length);
        }
        Ok(examine(&bytes[..length], family))
    })
}

/// Whether a blob file lacks its header or its footer, as after a crash during its writing. RocksDB never deletes one without a footer.
pub fn is_unfinished_blob_file(path: &Path, family: u32) -> io::Result<bool> {
    Ok(!has_sound_frame(&direct::open(path)?, family)?)
}

/// Whether a blob file has the header and the footer without which RocksDB does not open it.
pub(crate) fn has_sound_frame(file: &File, family: u32) -> io::Result<bool> {
    let header = direct::read(file, 0, FILE_HEADER)?;
    let footer = direct::read(file, file.metadata()?.len().saturating_sub(FOOTER as u64), FOOTER)?;
    Ok((header.len(), footer.len()) == (FILE_HEADER, FOOTER)
        && is_header(&header, family)
        && is_footer(&footer))
}

/// Leaves zeros in place of each sector that the disk cannot give back.
fn read_around_bad_sectors(file: &File, chunk: &mut [u8], offset: usize, length: usize) {
    let wanted = chunk.len().min(length - offset);
    if file.read_at(chunk, offset as u64).is_ok_and(|read| read >= wanted) {
        return;
    }
    chunk.fill(0);
    if chunk.len() > SECTOR {
        for (index, sector) in chunk.chunks_mut(SECTOR).enumerate() {
            read_around_bad_sectors(file, sector, offset + index * SECTOR, length);
        }
    }
}

fn examine(bytes: &[u8], family: u32) -> Option<BlobDamage> {
    let has_footer = bytes.len() >= FILE_HEADER + FOOTER && is_footer(&bytes[bytes.len() - FOOTER..]);
    let end = if has_footer { bytes.len() - FOOTER } else { bytes.len() };
    let (mut gaps, mut keys, mut at, mut is_in_gap) = (Vec::new(), Vec::<&[u8]>::new(), FILE_HEADER, false);
    let gap = |keys: &[&[u8]], before: Option<&[u8]>| Gap {
        after: keys.last().map(|key| key.to_vec()),
        before: before.map(<[u8]>::to_vec),
        is_read_error: false,
    };
    while at < end {
        // After a bad record, the next good one may begin at any byte.
        let Some((key, size)) = record(&bytes[at..end]) else {
            (at, is_in_gap) = (at + 1, true);
            continue;
        };
        gaps.extend(std::mem::take(&mut is_in_gap).then(|| gap(&keys, Some(key))));
        keys.push(key);
        at += size;
    }
    gaps.extend((is_in_gap || !has_footer).then(|| gap(&keys, None)));
    let opens = has_footer && is_header(&bytes[..FILE_HEADER], family);
    let stranded = if opens { Vec::new() } else { keys.into_iter().map(<[u8]>::to_vec).collect() };
    (!opens || !gaps.is_empty()).then_some(BlobDamage { gaps, stranded })
}

/// The header has no checksum, so it is compared with all that RocksDB writes there: version 1, no expiry,
/// and either no compression or LZ4.
fn is_header(header: &[u8], family: u32) -> bool {
    let start = [MAGIC, 1u32.to_le_bytes(), family.to_le_bytes()];
    header[..12] == *start.as_flattened() && matches!(header[12..14], [0, 0 | 4]) && header[14..] == [0; 16]
}

fn is_footer(footer: &[u8]) -> bool {
    footer.starts_with(&MAGIC) && footer[FOOTER - 4..] == checksum(&footer[..FOOTER - 4])
}

/// The key and the size of the record that `bytes` begin with, if they begin with a good one.
fn record(bytes: &[u8]) -> Option<(&[u8], usize)> {
    let (header, rest) = bytes.split_first_chunk::<RECORD_HEADER>()?;
    let length = |at: usize| usize::try_from(u64::from_le_bytes(*header[at..].first_chunk()?)).ok();
    let body = rest.get(..length(0)?.checked_add(length(8)?)?)?;
    let is_good = header[24..28] == checksum(&header[..24]) && header[28..] == checksum(body);
    is_good.then_some((&body[..length(0)?], RECORD_HEADER + body.len()))
}

/// CRC-32C, scrambled as RocksDB stores it.
fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc_fast::crc32_iscsi(bytes).rotate_right(15).wrapping_add(0xa282_ead8).to_le_bytes()
}
