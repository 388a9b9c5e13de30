//! Keeps a list of all of a shard's groups as short as the difference between two disks.
//!
//! The asker first takes *stock* of its own groups, and sends a *sketch* of that, which has one hash for a few neighbouring groups.
//! The peer leaves out the groups whose hash it can reproduce. The asker would have dropped just those from the whole list,
//! so this relies on no cursor, and on nothing about either disk's past.
//! Script: recovery/a_reboot_lists_only_what_differs

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::rules::Rule;
use crate::{AcceptorState, Ballot, GroupId, Head, Slot};

/// So many groups share a hash, on average. A sketch then takes a byte for each.
pub(crate) const GROUPS_PER_HASH: usize = 8;

/// How far a disk has got in one group. Neither figure ever falls while its process lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Standing {
    pub group: GroupId,
    pub applied: Slot,
    pub promise: Ballot,
}

impl Standing {
    pub fn of(group: GroupId, acceptor: AcceptorState, head: Head) -> Standing {
        Standing { group, applied: head.applied, promise: acceptor.promise }
    }

    fn hash(self, seed: u64) -> u64 {
        let Ballot { round, region, incarnation, roster } =
            if Rule::SketchesCoverPromises.is_off() { Ballot::default() } else { self.promise };
        let mut bytes = [0; 44];
        bytes[..16].copy_from_slice(&self.group.0);
        bytes[16..24].copy_from_slice(&self.applied.0.to_le_bytes());
        let words = [round, region.index() as u32, incarnation.counter, incarnation.nonce, roster.0];
        for (place, word) in bytes[24..].chunks_exact_mut(4).zip(words) {
            place.copy_from_slice(&word.to_le_bytes());
        }
        xxh3_64_with_seed(&bytes, seed)
    }
}

/// What this disk had of a run of groups, at some time in this life of its replica.
#[derive(Clone)]
pub(crate) struct Stock {
    pub from: GroupId,
    /// In order.
    pub groups: Vec<Standing>,
    /// The first group beyond the run, unless that goes to the end of the shard.
    pub next: Option<GroupId>,
}

impl fmt::Debug for Stock {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Stock of {} groups", self.groups.len())
    }
}

impl Stock {
    pub fn covers(&self, group: GroupId) -> bool {
        self.from <= group && self.next.is_none_or(|next| group < next)
    }

    /// The groups from that one on.
    pub fn rest(&self, from: GroupId) -> &[Standing] {
        &self.groups[self.groups.partition_point(|it| it.group < from)..]
    }

    pub fn get(&self, group: GroupId) -> Option<Standing> {
        self.rest(group).first().copied().filter(|it| it.group == group)
    }

    /// Sketches the groups from that one on, if there are any. Only so many share a hash, on average.
    pub fn sketch(&self, from: GroupId, per_hash: usize, seed: u64) -> Option<Sketch> {
        let groups = self.rest(from);
        let (first, last) = (prefix(groups.first()?.group), prefix(groups.last()?.group));
        let count = groups.len().div_ceil(per_hash.max(1));
        let width = ((last - first) / count as u64).saturating_add(1);
        let mut sketch = Sketch { seed, first, width, hashes: vec![[0; 8]; count], next: self.next };
        for group in groups {
            let place = sketch.place_of(group.group).min(count - 1);
            let sum = u64::from_le_bytes(sketch.hashes[place]).wrapping_add(group.hash(seed));
            sketch.hashes[place] = sum.to_le_bytes();
        }
        Some(sketch)
    }
}

fn prefix(group: GroupId) -> u64 {
    (u128::from_be_bytes(group.0) >> 64) as u64
}

/// Hashes of what a replica has applied and promised in a run of groups.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sketch {
    /// A random number that goes into every hash.
    seed: u64,
    /// The first hash is of the groups whose ids begin with these 64 bits, or with up to `width - 1` more. The others follow.
    first: u64,
    width: u64,
    /// Each is the sum of its groups' hashes.
    hashes: Vec<[u8; 8]>,
    /// The page is to end before this group.
    pub(crate) next: Option<GroupId>,
}

impl Sketch {
    /// Which hash covers the group. It may be none that the sketch has.
    pub(crate) fn place_of(&self, group: GroupId) -> usize {
        let place = prefix(group).checked_sub(self.first).and_then(|it| it.checked_div(self.width));
        place.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX)
    }

    /// Whether the sketch's owner has these very groups in that place, and has got exactly as far in each.
    pub(crate) fn matches(&self, place: usize, groups: impl Iterator<Item = Standing>) -> bool {
        let sum = groups.fold(0u64, |sum, it| sum.wrapping_add(it.hash(self.seed)));
        self.hashes.get(place) == Some(&sum.to_le_bytes())
    }
}
