//! Lets a small store that is written hard gather as much young data as a large one does.
//!
//! The upper levels are sized in proportion to the data, so that a small store takes little room. But each compaction of level 0
//! rewrites the whole next level, so small levels rewrite a row far more often. While writes pour in and the disk has room,
//! the store is therefore laid out for a size that it may soon have. `journal/storage/young-data.md` has the figures.

use std::time::{Duration, Instant};

use crate::limits::{MIB, changed_bytes};

const WINDOW: Duration = Duration::from_secs(5);
/// A store begins to gather when it logs so much within a window, and goes on for as long as it logs an eighth of that.
const HARD_BYTES: u64 = 8 * MIB as u64;
/// The upper levels have their full size in a store of so many whole checkpoints.
const CHECKPOINTS_IN_A_LARGE_STORE: u64 = 16;
/// A store is planned to take at most one part in so many of the free room.
const PART_OF_ROOM: u64 = 2;

/// Follows how hard a store is written.
pub struct Gathering {
    /// When this window began, and where the log was then.
    window: (Instant, u64),
    pub is_on: bool,
}

impl Gathering {
    pub fn new(now: Instant, position: u64) -> Gathering {
        Gathering { window: (now, position), is_on: false }
    }

    /// Notes where the log is. Returns whether that has ended the gathering.
    pub fn note(&mut self, now: Instant, position: u64) -> bool {
        let (was_on, (began, first)) = (self.is_on, self.window);
        let is_hard = position - first >= if was_on { HARD_BYTES / 8 } else { HARD_BYTES };
        if is_hard || now - began >= WINDOW {
            (self.window, self.is_on) = ((now, position), is_hard);
        }
        was_on && !self.is_on
    }

    /// The size that a store with so much `live` data is laid out for.
    pub fn planned(&self, live: u64, cache_bytes: usize, free_bytes: u64) -> u64 {
        let large = CHECKPOINTS_IN_A_LARGE_STORE * changed_bytes(cache_bytes);
        // Changing a setting costs several syncs, so this moves in large steps.
        let roomy = 1 << (free_bytes / PART_OF_ROOM).max(1).ilog2();
        if self.is_on { live.max(large.min(roomy)) } else { live }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn a_store_gathers_from_a_burst_until_its_writes_die_down() {
        let (began, mut position) = (Instant::now(), 0);
        let mut gathering = Gathering::new(began, position);
        let seconds = [[1; 10], [4096; 10], [512; 10], [100; 10], [512; 10]];
        let (mut states, mut ends) = (Vec::new(), 0);
        for (second, kib) in (1..).zip(seconds.as_flattened()) {
            position += kib << 10;
            ends += u32::from(gathering.note(began + Duration::from_secs(second), position));
            states.extend((second % 10 == 0).then_some(gathering.is_on));
        }
        assert_eq!((states, ends), (vec![false, true, true, false, false], 1));
    }

    #[test]
    fn gathering_changes_nothing_for_a_large_store_or_on_a_full_disk() {
        let gathering = Gathering { is_on: true, ..Gathering::new(Instant::now(), 0) };
        let planned = |live, free| gathering.planned(live * GIB, 4 << 30, free * GIB) / GIB;
        assert_eq!(
            [planned(1, 100), planned(1, 5), planned(1, 2), planned(1, 0), planned(9, 100)],
            [4, 2, 1, 1, 9]
        );
    }
}
