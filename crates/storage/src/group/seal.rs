//! The checksum that an overflow row carries from the moment that it is made.
//!
//! RocksDB's checksums begin when a table is written and end when a block is read, but a row spends most of its
//! time in memory before and after that. So each value is *sealed*: it ends with a checksum of itself and of its key.
//! It keeps that seal in memory, in the tables and in the cache, and every read checks it.
//!
//! A checksum says nothing of a bit that has flipped before it was taken. So whatever is made from other rows is [made twice](twice).

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Error, Result};

/// How much longer a seal makes a value.
pub const BYTES: usize = 8;

/// What follows the value of this row.
pub fn of(key: &[u8], value: &[u8]) -> [u8; BYTES] {
    xxh3_64_with_seed(value, xxh3_64(key)).to_le_bytes()
}

/// The value without its seal, unless either has changed, or the key has.
pub fn open<'a>(key: &[u8], sealed: &'a [u8]) -> Option<&'a [u8]> {
    let (value, seal) = sealed.split_last_chunk()?;
    (*seal == of(key, value)).then_some(value)
}

/// What `make` returns twice in a row. It must work from what has a checksum, and return what has one. A bit that flips in
/// between spoils only one attempt, and with it two comparisons.
///
/// Attempts are compared by a hash of their checksums and a few numbers. A quick hash is enough, since it shows any change to one of those.
pub fn twice<T: Hash>(mut make: impl FnMut() -> Result<T>) -> Result<T> {
    let mut last = None;
    for _ in 0..4 {
        let made = make();
        let Ok(value) = &made else { return made };
        let hash = FxBuildHasher.hash_one(value);
        if last.replace(hash) == Some(hash) {
            return made;
        }
    }
    Err(broken())
}

/// The error for rows that have failed a check.
pub fn broken() -> Error {
    Error::GroupDamaged("a row no longer matches its checksum, so this machine's memory may be faulty".into())
}
