//! The newest steps of a group, which lie in its record instead of rows of their own.
//!
//! Nearly every step is confirmed within a round trip, and is then dropped without anything else being touched. One that
//! a checkpoint meets is saved with the record. They become chunks only for whoever [reads them](super::with_rows),
//! or when they grow too large.

use std::hash::{Hash, Hasher};

use bytes::Bytes;
use quorate_protocol::Slot;

use crate::Result;
use crate::group::seal;

/// Each apply copies the steps that it keeps, and a checkpoint may write them all.
const MAX_BYTES: usize = 64 << 10;
/// A step's last slot and its length.
const HEADER_BYTES: usize = 12;

/// Encoded steps, the oldest first. Each has a header before it and a [seal] after it.
#[derive(Clone, Debug, Default)]
pub struct RecentSteps(pub Bytes);

impl RecentSteps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes the oldest, and returns its last slot and its encoding.
    pub(super) fn pop(&mut self) -> Result<Option<(Slot, Bytes)>> {
        if self.is_empty() {
            return Ok(None);
        }
        let open = || {
            let (header, rest) = self.0.split_first_chunk::<HEADER_BYTES>()?;
            let (last, length) = (header.first_chunk()?, u32::from_le_bytes(*header.last_chunk()?));
            let step = seal::open(header, rest.get(..length as usize + seal::BYTES)?)?;
            Some((Slot(u64::from_le_bytes(*last)), self.0.slice_ref(step)))
        };
        let (last, step) = open().ok_or_else(seal::broken)?;
        self.0 = self.0.slice(HEADER_BYTES + step.len() + seal::BYTES..);
        Ok(Some((last, step)))
    }

    /// Those that go beyond a slot.
    pub fn after(&self, confirmed: Slot) -> Result<RecentSteps> {
        let mut kept = self.clone();
        loop {
            let mut rest = kept.clone();
            if rest.pop()?.is_none_or(|(last, _)| last > confirmed) {
                return Ok(kept);
            }
            kept = rest;
        }
    }

    /// Whether so many more bytes would fit.
    pub(super) fn has_room_for(&self, bytes: usize) -> bool {
        self.0.len() + bytes <= MAX_BYTES
    }

    /// These and one more, unless that is too much.
    pub(super) fn with(&self, last: Slot, step: &impl serde::Serialize) -> Option<RecentSteps> {
        let length =
            postcard::experimental::serialized_size(step).ok().filter(|&it| self.has_room_for(it))?;
        let mut all = Vec::with_capacity(self.0.len() + HEADER_BYTES + length + seal::BYTES);
        all.extend_from_slice(&self.0);
        all.extend_from_slice(&last.0.to_le_bytes());
        all.extend_from_slice(&(length as u32).to_le_bytes());
        all.resize(all.len() + length, 0);
        let (header, room) = all[self.0.len()..].split_at_mut(HEADER_BYTES);
        let step = postcard::to_slice(step, room).expect("the step was measured");
        #[cfg(test)]
        crate::flips::before_checksum(quorate_entity::UNDO_ROW, step);
        let seal = seal::of(header, step);
        all.extend_from_slice(&seal);
        Some(RecentSteps(all.into()))
    }
}

/// The seal of the newest stands for them. The others have been copied with the seals that they had.
impl Hash for RecentSteps {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.0.len(), self.0.last_chunk::<{ seal::BYTES }>()).hash(hasher);
    }
}
