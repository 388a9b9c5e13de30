//! How far compaction is behind, and what follows from that.
//!
//! What waits in the upper levels hides garbage, and makes the next compactions larger. So the further behind compaction is, the
//! more it is favoured. First its [pace](super::pace) rises, then installs slow down, and at last checkpoints wait for it, which
//! holds up applies and so clients. They wait only for the sake of room, so never while the disk has plenty.
//! `journal/storage/a-bound-on-the-backlog.md` has the figures.

use super::layout::Family;
use super::settings::{self, COMPACTIONS_IN_A_DISK};
use super::tuning::buffer;
use super::{Engine, Sizes};

/// Levels are compacted a table at a time, so they exceed their sizes by a little even if compaction keeps up.
const MAX_UNEVEN_BYTES: u64 = 1 << 30;
/// Compaction is never urgent while less than this waits for it, unless the disk or the tables are small.
const MIN_URGENT_BYTES: u64 = 256 << 20;
const MIN_URGENT_TABLES: u64 = 16;
/// Checkpoints wait once one part in so many of the data waits too, beyond what makes compaction urgent.
const OVERDUE_PART: u64 = 64;
/// But they never wait for less than one part in so many of the disk's free room.
const PART_OF_ROOM: u64 = 8;

/// The limits on [`Sizes::unmerged`].
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// So much waits although compaction keeps up.
    usual: u64,
    least_urgent: u64,
    /// With more than this, checkpoints wait.
    pub most: u64,
}

impl Backlog {
    /// Those of a store with so much live data, on a disk of that size, of which so much is free.
    pub fn of(live: u64, cache_bytes: usize, disk_bytes: u64, free_bytes: u64) -> Backlog {
        let upper = settings::upper_bytes(Family::Rows, live, cache_bytes, disk_bytes);
        let usual = upper + (live / 64).min(MAX_UNEVEN_BYTES);
        let least_urgent = MIN_URGENT_BYTES
            .min(MIN_URGENT_TABLES * buffer(cache_bytes) as u64)
            .min(disk_bytes / COMPACTIONS_IN_A_DISK);
        let overdue = least_urgent.max(2 * usual) + live / OVERDUE_PART;
        Backlog { usual, least_urgent, most: overdue.max(free_bytes / PART_OF_ROOM) }
    }

    /// How far compaction is from being late, which it is when a level 0 has twice as many tables as it should, or when twice
    /// as many bytes wait for it as usually do.
    pub(crate) fn slack(
        &self,
        engine: &Engine,
        &Sizes { live, unmerged, .. }: &Sizes,
        cache_bytes: usize,
    ) -> f64 {
        let by_tables = Family::KEYED_BY_GROUP.map(|family| {
            engine.newest_tables(family) as f64 / settings::awaited_tables(family, live, cache_bytes) as f64
        });
        let slack = 2.0 - by_tables.into_iter().fold(unmerged as f64 / self.usual as f64, f64::max);
        if unmerged > self.least_urgent { slack } else { slack.max(0.0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 6831.
    #[test]
    fn checkpoints_wait_only_for_a_backlog_that_the_disk_would_feel() {
        const GIB: u64 = 1 << 30;
        let most = |live, disk, free| Backlog::of(live * GIB, 256 << 20, disk * GIB, free * GIB).most;
        assert!(most(1, 4000, 3990) > 400 * GIB);
        // A disk that is filled as docs/operations.md advises keeps its margin, and a nearly full one has the least bound.
        assert!(most(3000, 4000, 1000) < 3000 * GIB / 20);
        assert!(most(3900, 4000, 100) < 3900 * GIB / 60);
    }
}
