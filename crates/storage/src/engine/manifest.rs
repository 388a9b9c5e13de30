//! A look at RocksDB's manifest before RocksDB reads it.
//!
//! RocksDB reads a record's type before it verifies the record's checksum, and some of the types that damage can
//! produce make it loop for ever. A node would then never start, and so never be repaired.

use std::fs;
use std::path::Path;

use crate::{Error, Result};

/// The manifest consists of blocks of this size, and no record crosses from one into the next.
const BLOCK_BYTES: usize = 32 << 10;
/// A record begins with its checksum in four bytes, its length in two, and its type in one.
const HEADER_BYTES: usize = 7;
/// The types up to this one are padding, a whole record, and the three kinds of fragment.
const LAST_TYPE: u8 = 4;

/// Whether a file of a store is a manifest.
pub fn is_manifest(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"MANIFEST-"))
}

/// The part of a manifest before the first record whose type no manifest has. That is all of a sound one.
pub fn readable_part(manifest: &[u8]) -> &[u8] {
    for (number, block) in manifest.chunks(BLOCK_BYTES).enumerate() {
        let mut at = 0;
        while let Some(&[.., low, high, kind]) = block.get(at..at + HEADER_BYTES) {
            if kind > LAST_TYPE {
                return &manifest[..number * BLOCK_BYTES + at];
            }
            at += HEADER_BYTES + usize::from(u16::from_le_bytes([low, high]));
        }
    }
    manifest
}

/// Refuses the store in `folder` if its present manifest has such a record. RocksDB reports all other faults,
/// among them a file that is missing or cannot be read.
pub fn check(folder: &Path) -> Result<()> {
    let name = fs::read_to_string(folder.join("CURRENT")).unwrap_or_default();
    let path = folder.join(name.trim_end());
    let manifest = is_manifest(&path).then(|| fs::read(&path).ok()).flatten().unwrap_or_default();
    let readable = readable_part(&manifest).len();
    if readable < manifest.len() {
        return Err(Error::Damaged(format!("{} has a spoiled record at byte {readable}", path.display())));
    }
    Ok(())
}
