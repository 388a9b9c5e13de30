//! A bounded cache of idle groups. It saves a load from disk, and remembers which regions use each group.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::group::IdleGroup;
use crate::{GroupId, Seq};

/// The cache evicts by second chance: a group is dropped if it has not been used during one sweep of the
/// queue.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cache {
    groups: FxHashMap<GroupId, Cached>,
    queue: VecDeque<GroupId>,
}

#[derive(Clone, Debug)]
struct Cached {
    group: IdleGroup,
    used: bool,
}

impl Cache {
    pub fn len(&self) -> usize {
        self.groups.len()
    }

    /// Finds a group. `used` is as for [`Cache::put`].
    pub fn get_mut(&mut self, id: GroupId, used: bool) -> Option<&mut IdleGroup> {
        let cached = self.groups.get_mut(&id)?;
        cached.used |= used;
        Some(&mut cached.group)
    }

    /// Stores a group. `used` is false if no client of this node asked for it, and it is then evicted first.
    pub fn put(&mut self, id: GroupId, &group: &IdleGroup, used: bool) {
        if let Some(cached) = self.groups.get_mut(&id) {
            *cached = Cached { group, used: used || cached.used };
        } else {
            self.groups.insert(id, Cached { group, used });
            self.queue.push_back(id);
        }
    }

    /// Considers the `steps` oldest groups for eviction. A group whose last write is not synced stays,
    /// because a load from the disk could miss that write.
    pub fn sweep(&mut self, steps: usize, synced: Seq) {
        for _ in 0..steps {
            let Some(id) = self.queue.pop_front() else { return };
            let Some(cached) = self.groups.get_mut(&id) else { continue };
            if std::mem::take(&mut cached.used) || cached.group.written() > synced {
                self.queue.push_back(id);
            } else {
                self.groups.remove(&id);
            }
        }
    }

    /// Evicts groups while there are more than `size`. It takes only a few steps, so the cache may stay too
    /// large for a moment.
    pub fn shrink_to(&mut self, size: usize, synced: Seq) {
        for _ in 0..16 {
            if self.len() <= size {
                return;
            }
            self.sweep(1, synced);
        }
    }

    pub fn remove(&mut self, id: GroupId) {
        self.groups.remove(&id);
    }

    pub fn retain(&mut self, keep: impl Fn(GroupId) -> bool) {
        self.groups.retain(|&id, _| keep(id));
        self.queue.retain(|&id| keep(id));
    }
}
