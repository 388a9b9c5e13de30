//! Sharing out the disk, so that the folder stays under twice the live data.
//!
//! Deleted rows count as live until a compaction gets to them, and the estimate then falls. How far
//! it has fallen of late is how much of it may be garbage now. `journal/storage/disk-space.md` has the trials.

use std::collections::VecDeque;

use crate::Sizes;

/// The part of the log that a restart replays has a fixed limit too, but that alone would dwarf a small store's data.
const MIN_REPLAYED_BYTES: u64 = 32 << 20;
const MIN_DELETED_BYTES: u64 = 48 << 20;
const MAX_DELETED_BYTES: u64 = 512 << 20;
const SAMPLES: usize = 120;

#[derive(Clone, Default)]
pub struct Space {
    pub sizes: Sizes,
    /// As [`Usage::replaced_by_a_checkpoint`](crate::memory::usage::Usage::replaced_by_a_checkpoint).
    pub replaced_by_a_checkpoint: u64,
    /// Recent estimates of the live overflow rows, oldest first.
    estimates: VecDeque<u64>,
}

impl Space {
    pub fn note(&mut self, sizes: Sizes) {
        if self.estimates.len() == SAMPLES {
            self.estimates.pop_front();
        }
        self.estimates.push_back(sizes.live - sizes.records);
        self.sizes = sizes;
    }

    fn deepest_fall(&self) -> u64 {
        let step =
            |(highest, fall): (u64, u64), &live| (highest.max(live), fall.max(highest.saturating_sub(live)));
        self.estimates.iter().fold((0, 0), step).1
    }

    /// So much is being deleted that it pays to find the garbage sooner, at a cost in CPU.
    pub fn is_churning(&self) -> bool {
        self.deepest_fall() > self.sizes.live / 10
    }

    /// How much may be logged between two checkpoints.
    pub fn replayed_bytes(&self) -> u64 {
        (self.sizes.live / if self.is_churning() { 16 } else { 6 }).max(MIN_REPLAYED_BYTES)
    }

    /// How much deleted files may take while they are freed gently. Beyond that, the space matters
    /// more than the stall.
    pub fn deleted_bytes(&self) -> u64 {
        let share = if self.is_churning() { self.sizes.live / 32 } else { u64::MAX };
        share.clamp(MIN_DELETED_BYTES, MAX_DELETED_BYTES)
    }
}

/// What a log of `log` bytes may take for a peer that is behind, on a disk with so many bytes used and free. A quarter of the disk
/// stays free, for compactions and new data. On a disk that is fuller than that anyway, it still takes a small part of what is left.
pub fn room_for_log(log: u64, used: u64, free: u64) -> u64 {
    (log + free).saturating_sub((used + free) / 4).max((log + free) / 16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_for_peers_gives_way_as_the_data_grows() {
        let room = |data: u64, log: u64| room_for_log(log, data + log, 4000 - data - log);
        assert_eq!(
            [room(2000, 0), room(2000, 1500), room(2900, 1000), room(3500, 100)],
            [1000, 1000, 100, 31]
        );
    }
}
