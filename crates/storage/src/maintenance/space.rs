//! Sharing out the disk among the log, and the files that are being deleted.

use crate::Sizes;

/// The part of the log that a restart replays has a fixed limit too, but that alone would dwarf a small store's data.
const MIN_REPLAYED_BYTES: u64 = 32 << 20;
const MIN_DELETED_BYTES: u64 = 512 << 20;
const MAX_DELETED_BYTES: u64 = 4 << 30;
/// Many times what the log and the checkpoints write while compactions give their room back.
pub const MAX_LEFT_BYTES: u64 = 1 << 30;
const SMALL_DISK_FREE_BYTES: u64 = 512 << 20;

#[derive(Clone, Default)]
pub struct Space {
    pub sizes: Sizes,
    /// The live bytes that the store is [laid out](crate::engine::gathering) for.
    pub planned: u64,
}

impl Space {
    /// How much may be logged between two checkpoints.
    pub fn replayed_bytes(&self) -> u64 {
        (self.planned / 6).max(MIN_REPLAYED_BYTES)
    }

    /// How much deleted files may take while they are freed gently. Beyond that, the space matters
    /// more than the stall.
    pub fn deleted_bytes(&self) -> u64 {
        (self.sizes.live / 256).clamp(MIN_DELETED_BYTES, MAX_DELETED_BYTES)
    }
}

/// What a log of `log` bytes may take on a disk with so many bytes used and free. A quarter of the disk stays free, for compactions
/// and new data, or a third of a small one. On a disk that is fuller than that anyway, it still takes a small part of what is left.
pub fn room_for_log(log: u64, used: u64, free: u64) -> u64 {
    let size = used + free;
    (log + free).saturating_sub((size / 4).max(SMALL_DISK_FREE_BYTES.min(size / 3))).max((log + free) / 16)
}

/// What compactions leave of the room that is `free`, or that is `lent` for the moment. They may always use most of it, since nothing
/// else can free any. All that is `unmerged` may have to go in one compaction, so they may use twice as much as that too.
pub fn left_by_compactions(free: u64, lent: impl FnOnce() -> u64, unmerged: u64) -> u64 {
    if free / 4 >= MAX_LEFT_BYTES {
        return MAX_LEFT_BYTES;
    }
    let room = free + lent();
    (room / 4).min(room.saturating_sub(2 * unmerged)).min(MAX_LEFT_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_for_peers_gives_way_as_the_data_grows() {
        let room = |data: u64, log: u64| {
            room_for_log(log << 30, (data + log) << 30, (4000 - data - log) << 30) >> 30
        };
        assert_eq!(
            [room(2000, 0), room(2000, 1500), room(2900, 1000), room(3500, 100)],
            [1000, 1000, 100, 31]
        );
        assert_eq!(room_for_log(0, 300 << 20, 600 << 20), 300 << 20);
    }

    #[test]
    fn compactions_leave_a_quarter_of_the_room_that_they_found_unless_they_need_it() {
        assert_eq!(
            [(400, 0), (100, 300), (4, 0)].map(|(free, taken)| left_by_compactions(free, || taken, 0)),
            [100, 100, 1]
        );
        assert_eq!(left_by_compactions(400 << 30, || unreachable!(), 0), MAX_LEFT_BYTES);
        assert_eq!([150, 180, 300].map(|unmerged| left_by_compactions(400, || 0, unmerged)), [100, 40, 0]);
    }
}
