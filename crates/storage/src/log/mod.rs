//! Recently applied entries, from which peers catch up.
//!
//! All groups' entries go on one tape, which has no index: a group's state holds a [`Trail`] to its
//! newest ones, and each of those a trail to the ones before. A record is the entry's checksum, its
//! length, that trail, and the entry.
//!
//! A peer that finds an entry missing fetches the group's state instead, so the tape is never synced
//! or repaired. After a crash a trail may lead anywhere. But a checksum covers the format, the group
//! and the slot, and a slot only ever has one entry: a record that passes is the right one.

mod tape;

use std::path::Path;

use quorate_protocol::{Entry, GroupId, Slot};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::layout::{self, State};
use tape::Tape;

/// A trail leads to the last slot that is a multiple of each of these.
const STRIDES: [u64; 4] = [1, 16, 256, 4096];
const HEADER_BYTES: usize = 8 * (2 + STRIDES.len());

/// Places on the tape, one for each stride. Nothing is at zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail([u64; STRIDES.len()]);

pub(crate) struct Log {
    pub tape: Tape,
}

impl Log {
    pub fn open(path: &Path) -> Result<Log> {
        Ok(Log { tape: Tape::open(path)? })
    }

    /// `trail` leads to the slots before this one. Returns that which leads to this one too.
    pub fn append(&self, group: GroupId, slot: Slot, trail: Trail, encoded: &[u8]) -> Trail {
        let mut record = Vec::with_capacity(HEADER_BYTES + encoded.len());
        let header = [checksum(group, slot, encoded), encoded.len() as u64].into_iter().chain(trail.0);
        header.for_each(|word| record.extend(word.to_le_bytes()));
        record.extend_from_slice(encoded);
        let place = self.tape.append(record.into()).unwrap_or(0);
        Trail(std::array::from_fn(|n| if slot.0.is_multiple_of(STRIDES[n]) { place } else { trail.0[n] }))
    }

    /// The entries that are kept, from `last` downwards.
    pub fn newest(&self, group: GroupId, state: State, last: Slot) -> impl Iterator<Item = (Slot, Entry)> {
        let last = last.min(state.head.applied);
        let mut place = self.find(state, last);
        (1..=last.0).rev().map(Slot).map_while(move |slot| {
            let (expected, length, trail) = self.header(place?)?;
            let encoded = self.tape.read(place?.checked_add(HEADER_BYTES as u64)?, length)?;
            place = Some(trail.0[0]);
            (checksum(group, slot, &encoded) == expected).then_some(())?;
            Some((slot, postcard::from_bytes(&encoded).ok()?))
        })
    }

    /// Takes the longest strides that do not pass the slot.
    fn find(&self, state: State, wanted: Slot) -> Option<u64> {
        let (mut last, mut trail) = (state.head.applied.0, state.trail);
        loop {
            let steps = STRIDES.into_iter().map(|stride| last - last % stride).zip(trail.0);
            let (slot, place) = steps.rev().find(|&(slot, place)| slot >= wanted.0 && place != 0)?;
            if slot == wanted.0 {
                return Some(place);
            }
            (last, trail) = (slot - 1, self.header(place)?.2);
        }
    }

    fn header(&self, place: u64) -> Option<(u64, u64, Trail)> {
        let header = self.tape.read(place, HEADER_BYTES as u64)?;
        let word = |n: usize| u64::from_le_bytes(header.as_chunks().0[n]);
        Some((word(0), word(1), Trail(std::array::from_fn(|n| word(2 + n)))))
    }
}

fn checksum(group: GroupId, slot: Slot, encoded: &[u8]) -> u64 {
    layout::chain(layout::chain(layout::VERSION.into(), &layout::slot_key(group, slot)), encoded)
}
