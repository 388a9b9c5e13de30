//! One overflow row as memory holds it, and sorted runs of such rows.
//!
//! Values are [sealed](seal), and are checked by whoever reads them. Keys are checked here, because a key that has
//! changed in memory misleads searches: its own row, or others, would seem not to be there. A search that one key
//! has misled ends right beside that key, since it turns the same way at every later step. So each search checks
//! the keys on both sides of where it ends.

use std::hash::{Hash, Hasher};

use bytes::Bytes;
use quorate_entity::RowChange;

use crate::Result;
use crate::engine::layout;
use crate::group::seal;

/// What the allocator and a few versions of a run take for each row.
const OVERHEAD_BYTES: usize = 160;

/// A key with its sealed value, or with none if there is no such row.
#[derive(Clone)]
pub struct Row {
    bytes: Bytes,
    key_length: usize,
    /// Of the key, and of both lengths.
    checksum: u64,
}

impl Row {
    /// `bytes` are the key and then the sealed value, if there is one.
    pub fn new(key: &[u8], bytes: Bytes) -> Row {
        Row { key_length: key.len(), checksum: layout::chain(bytes.len() as u64, key), bytes }
    }

    /// A copy of what the tables have under a key.
    pub fn copied(key: &[u8], sealed: &[u8]) -> Row {
        Row::new(key, [key, sealed].concat().into())
    }

    /// Prefetches its key and its value.
    pub fn prefetch(&self) {
        quorate_protocol::prefetch(&self.bytes[..]);
    }

    /// Its key, unchecked.
    pub fn key(&self) -> &[u8] {
        self.bytes.get(..self.key_length).unwrap_or_default()
    }

    /// Its key and its sealed value, unchecked.
    pub fn as_change(&self) -> RowChange<'_> {
        (self.key(), self.bytes.get(self.key_length..).filter(|sealed| !sealed.is_empty()))
    }

    pub fn has_sound_key(&self) -> bool {
        self.checksum == layout::chain(self.bytes.len() as u64, self.key())
    }

    /// Checks its key and its value.
    pub fn is_sound(&self) -> bool {
        let (key, sealed) = self.as_change();
        self.has_sound_key() && sealed.is_none_or(|sealed| seal::open(key, sealed).is_some())
    }

    /// Its value, unless that fails its check.
    pub fn open(&self) -> Result<Option<Bytes>> {
        let (key, sealed) = self.as_change();
        let open = |sealed| seal::open(key, sealed).ok_or_else(seal::broken);
        sealed.map(|sealed| Ok(self.bytes.slice_ref(open(sealed)?))).transpose()
    }

    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        OVERHEAD_BYTES + self.bytes.len()
    }
}

/// The two checksums stand for all of it.
impl Hash for Row {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let seal = self.as_change().1.and_then(<[u8]>::last_chunk).copied().unwrap_or_default();
        hasher.write_u128(u128::from(self.checksum) << 64 | u128::from(u64::from_le_bytes(seal)));
    }
}

/// How many of the rows of a run have lower keys than this. It fails if a changed key may have misled the search.
pub fn place(run: &[Row], key: &[u8]) -> Result<usize> {
    let place = run.partition_point(|row| row.key() < key);
    let beside = &run[place.saturating_sub(1)..run.len().min(place + 1)];
    beside.iter().all(Row::has_sound_key).then_some(place).ok_or_else(seal::broken)
}

/// The row of a run that has this key.
pub fn find<'a>(run: &'a [Row], key: &[u8]) -> Result<Option<&'a Row>> {
    Ok(run.get(place(run, key)?).filter(|row| row.key() == key))
}
