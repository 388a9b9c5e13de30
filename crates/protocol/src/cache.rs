//! A bounded cache of settled groups. It saves a load from disk, and remembers who uses each.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::group::Resting;
use crate::{GroupId, Seq};

/// Evicts by second chance: a group goes if it has not been used for one turn of the queue.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cache {
    groups: FxHashMap<GroupId, Cached>,
    queue: VecDeque<GroupId>,
}

#[derive(Clone, Debug)]
struct Cached {
    group: Resting,
    used: bool,
}

impl Cache {
    pub fn len(&self) -> usize {
        self.groups.len()
    }

    pub fn get(&self, id: GroupId) -> Option<&Resting> {
        self.groups.get(&id).map(|cached| &cached.group)
    }

    /// `used` is false for a group that no client here asked for, which then goes first.
    pub fn put(&mut self, id: GroupId, group: Resting, used: bool) {
        if let Some(cached) = self.groups.get_mut(&id) {
            *cached = Cached { group, used: used || cached.used };
        } else {
            self.groups.insert(id, Cached { group, used });
            self.queue.push_back(id);
        }
    }

    /// Looks at the `steps` oldest groups. One whose last write is not synced stays: a load could miss it.
    pub fn turn(&mut self, steps: usize, synced: Seq) {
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

    /// Takes a few steps only, so the cache may be over its size for a moment.
    pub fn shrink_to(&mut self, size: usize, synced: Seq) {
        for _ in 0..16 {
            if self.len() > size {
                self.turn(1, synced);
            }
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
