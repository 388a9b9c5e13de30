//! Recently applied entries, from which peers catch up.
//!
//! All groups' entries go on one tape, which has no index: a group's state holds a [`Trail`] to its
//! newest ones, and each of those a trail to the ones before. A record is a header and the entry.
//! The header has that trail, and the group's digest before the entry, so the tape is also the history
//! that replicas compare when they differ. It holds only entries that this node has executed itself.
//!
//! A peer that finds an entry missing fetches the group's state instead, so the tape is never synced
//! or repaired. After a crash a trail may lead anywhere. But a checksum covers the format, the group
//! and the slot, and a slot only ever has one entry: a record that passes is the right one.

mod tape;

use std::path::Path;

use quorate_protocol::{Digest, Entry, GroupId, Slot};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::layout::{self, State};
use tape::Tape;

/// A trail leads to the last slot that is a multiple of each of these.
const STRIDES: [u64; 4] = [1, 16, 256, 4096];
const HEADER_BYTES: usize = 8 * (4 + STRIDES.len());

/// Places on the tape, one for each stride. Nothing is at zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail([u64; STRIDES.len()]);

struct Header {
    entry_checksum: u64,
    length: u64,
    digest_before: Digest,
    /// The digest has a checksum of its own, so that it can be trusted without reading the entry.
    digest_checksum: u64,
    trail: Trail,
}

pub(crate) struct Log {
    pub tape: Tape,
}

impl Log {
    pub fn open(path: &Path) -> Result<Log> {
        Ok(Log { tape: Tape::open(path)? })
    }

    /// `trail` leads to the slots before this one. Returns that which leads to this one too.
    pub fn append(&self, group: GroupId, slot: Slot, trail: Trail, before: Digest, encoded: &[u8]) -> Trail {
        let mut record = Vec::with_capacity(HEADER_BYTES + encoded.len());
        let entry = [checksum(group, slot, encoded), encoded.len() as u64];
        let digest = [u64::from_le_bytes(before.0), checksum(group, slot, &before.0)];
        let header = entry.into_iter().chain(digest).chain(trail.0);
        header.for_each(|word| record.extend(word.to_le_bytes()));
        record.extend_from_slice(encoded);
        let place = self.tape.append(record.into()).unwrap_or(0);
        Trail(std::array::from_fn(|n| if slot.0.is_multiple_of(STRIDES[n]) { place } else { trail.0[n] }))
    }

    /// The entries that are kept, from `last` downwards.
    pub fn newest(&self, group: GroupId, state: State, last: Slot) -> impl Iterator<Item = (Slot, Entry)> {
        self.headers(state, last.min(state.head.applied)).map_while(move |(slot, place, header)| {
            let encoded = self.tape.read(place.checked_add(HEADER_BYTES as u64)?, header.length)?;
            (checksum(group, slot, &encoded) == header.entry_checksum).then_some(())?;
            Some((slot, postcard::from_bytes(&encoded).ok()?))
        })
    }

    /// The digests that are kept: that after `last`, and then after each slot before it.
    pub fn digests(&self, group: GroupId, state: State, last: Slot) -> impl Iterator<Item = Digest> {
        let applied = state.head.applied;
        let logged = (last <= applied).then_some(last).into_iter();
        let logged = logged.flat_map(move |last| self.headers(state, last.next().min(applied)));
        let logged = logged.map_while(move |(slot, _, Header { digest_before, digest_checksum, .. })| {
            (checksum(group, slot, &digest_before.0) == digest_checksum).then_some(digest_before)
        });
        (last == applied).then_some(state.digest).into_iter().chain(logged)
    }

    /// The slot, the place and the header of each record, from `last` downwards.
    fn headers(&self, state: State, last: Slot) -> impl Iterator<Item = (Slot, u64, Header)> {
        let mut next = self.find(state, last);
        (1..=last.0).rev().map(Slot).map_while(move |slot| {
            let (place, header) = (next?, self.header(next?)?);
            next = Some(header.trail.0[0]);
            Some((slot, place, header))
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
            (last, trail) = (slot - 1, self.header(place)?.trail);
        }
    }

    fn header(&self, place: u64) -> Option<Header> {
        let header = self.tape.read(place, HEADER_BYTES as u64)?;
        let word = |n: usize| u64::from_le_bytes(header.as_chunks().0[n]);
        Some(Header {
            entry_checksum: word(0),
            length: word(1),
            digest_before: Digest(word(2).to_le_bytes()),
            digest_checksum: word(3),
            trail: Trail(std::array::from_fn(|n| word(4 + n))),
        })
    }
}

fn checksum(group: GroupId, slot: Slot, encoded: &[u8]) -> u64 {
    layout::chain(layout::chain(layout::VERSION.into(), &layout::slot_key(group, slot)), encoded)
}
