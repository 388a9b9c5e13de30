//! What a backup needs in order to follow a store: which groups have moved, and time to read their entries.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::MutexGuard;
use quorate_protocol::{GroupId, Shard};
use rustc_hash::FxHashSet;

use crate::Store;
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

    /// Has the vote log keep its entries for this long, even if it then takes more room than is its share.
    pub fn keep_log_for(&self, age: Duration) {
        self.parts.least_log_age_s.store(age.as_secs(), Relaxed);
    }

    /// The same for [`Store::retrace`]. The longer of the two counts.
    pub fn keep_log_to_retrace(&self, age: Duration) {
        self.parts.retraced_log_age_s.store(age.as_secs(), Relaxed);
    }

    fn memory_of_shard(&self, shard: Shard) -> MutexGuard<'_, Memory> {
        self.parts.memory(shard.partition(self.parts.format.partitions))
    }
}
