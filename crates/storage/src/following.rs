//! What a backup needs in order to follow a store: which groups have moved, and a log that keeps their entries.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::MutexGuard;
use quorate_protocol::{GroupId, Shard};
use rustc_hash::FxHashSet;

use crate::Store;
use crate::maintenance::KEPT_IF_NEEDED_FOR;
use crate::memory::Memory;

impl Store {
    /// The groups of a shard whose states may have changed since the last call. It is `None` if that is not known: at
    /// the first call, and after the shard has been deleted.
    pub fn take_moved(&self, shard: Shard) -> Option<FxHashSet<GroupId>> {
        self.memory_of_shard(shard).moved.insert(shard, FxHashSet::default())
    }

    /// Whether the shard has stayed in this store since the last [`Store::take_moved`].
    pub fn is_followed(&self, shard: Shard) -> bool {
        self.memory_of_shard(shard).moved.contains_key(&shard)
    }

    /// Stops noting which groups of the shard move.
    pub fn unfollow(&self, shard: Shard) {
        self.memory_of_shard(shard).moved.remove(&shard);
    }

    /// The position in the vote log up to which all has been written so far.
    pub fn log_position(&self) -> u64 {
        self.parts.log.synced()
    }

    /// Has the vote log keep what it has from this [position](Store::log_position) on, or with `None` keep nothing for a backup.
    /// The backup then counts as a peer that is away, so the log gives way only if the disk is short of room, or after a week.
    pub fn keep_log_for_backup(&self, from: Option<u64>) {
        let from = from.map(|from| from.max(self.parts.log.segments.start()));
        *self.parts.backup_needs_log_from.lock() = from;
    }

    /// Whether the log still keeps all that it had when [`Store::keep_log_for_backup`] was last called.
    pub fn keeps_log_for_backup(&self) -> bool {
        let Some(from) = *self.parts.backup_needs_log_from.lock() else { return false };
        let segments = self.parts.log.segments.reaching(from);
        segments.first().is_none_or(|first| first.start <= from && first.age() < KEPT_IF_NEEDED_FOR)
    }

    /// The bytes of the log that give way as the data grows. It never waits for the disk.
    pub fn spare_log_bytes(&self) -> u64 {
        crate::room::spare_log_bytes(&self.parts)
    }

    /// Why the log keeps deleted data for longer than [`Store::erase_within`] allows, if it does. It never blocks.
    pub fn erasure_held_up(&self) -> Option<String> {
        self.parts.erasure_held_up.lock().clone()
    }

    /// Has the vote log keep its entries for this long, for [`Store::retrace`], even if it then takes more room than is its share.
    pub fn keep_log_to_retrace(&self, age: Duration) {
        self.parts.retraced_log_age_s.store(age.as_secs(), Relaxed);
    }

    fn memory_of_shard(&self, shard: Shard) -> MutexGuard<'_, Memory> {
        self.parts.memory(shard.partition(self.parts.format.partitions))
    }
}
