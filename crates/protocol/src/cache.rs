//! A bounded cache of idle groups. It saves a load from disk, and remembers which regions use each group, even after it has
//! evicted that. Script: placement/what_was_learnt_outlasts_an_eviction

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::context::Env;
use crate::group::{Habits, IdleGroup};
use crate::split_map::SplitMap;
use crate::{GroupId, Seq};

/// The habits of at least this many evicted groups are kept, however small the cache.
const LEAST_HABITS: usize = 4096;

/// The cache evicts by second chance: a group is dropped if it has not been used during one sweep of the
/// queue.
#[derive(Clone, Debug)]
pub(crate) struct Cache {
    groups: SplitMap<Cached>,
    queue: VecDeque<GroupId>,
    /// The groups that have only caught up. They are not in the queue, and each leaves once that batch is synced.
    passing: VecDeque<(Seq, GroupId)>,
    /// The habits of the evicted groups whose placement may yet change. The older half is dropped when the newer is full.
    habits: [FxHashMap<GroupId, Habits>; 2],
}

#[derive(Clone, Debug)]
struct Cached {
    group: IdleGroup,
    used: bool,
}

impl Cache {
    /// An empty cache for so many groups.
    pub fn new(groups: usize) -> Cache {
        let (queue, passing, habits) = Default::default();
        Cache { groups: SplitMap::new(groups), queue, passing, habits }
    }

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

    /// Stores a group that has only caught up. Millions of those must not push out the groups that are in use.
    /// Script: catch_up/groups_that_only_catch_up_push_no_others_out
    pub fn put_in_passing(&mut self, id: GroupId, &group: &IdleGroup) {
        if self.groups.get_mut(&id).is_some() {
            return self.put(id, &group, false);
        }
        self.groups.insert(id, Cached { group, used: false });
        self.passing.push_back((group.written(), id));
    }

    /// Considers the `steps` oldest groups for eviction. A group whose last write is not synced stays,
    /// because a load from the disk could miss that write.
    pub fn sweep(&mut self, steps: usize, env: &Env) {
        for _ in 0..steps {
            let Some(id) = self.queue.pop_front() else { return };
            if !self.evict_if_unused(id, env) {
                self.queue.push_back(id);
            }
        }
    }

    /// Returns whether the group has gone.
    fn evict_if_unused(&mut self, id: GroupId, env: &Env) -> bool {
        let Some(cached) = self.groups.get_mut(&id) else { return true };
        if std::mem::take(&mut cached.used) || cached.group.written() > env.writer.synced() {
            return false;
        }
        if let Some(habits) = cached.group.habits(env.me.region) {
            if self.habits[0].len() >= env.settings.cached_groups.max(LEAST_HABITS) {
                self.habits.swap(0, 1);
                self.habits[0].clear();
            }
            self.habits[0].insert(id, habits);
        }
        self.groups.remove(&id);
        true
    }

    /// What had been learnt of a group that is being loaded again.
    pub fn take_habits(&mut self, id: GroupId) -> Habits {
        let [newer, older] = self.habits.each_mut().map(|half| half.remove(&id));
        newer.or(older).unwrap_or_default()
    }

    /// Evicts groups while there are too many. It takes only a few steps, so the cache may stay too
    /// large for a moment.
    pub fn shrink(&mut self, env: &Env) {
        for _ in 0..16 {
            match self.passing.pop_front_if(|(written, _)| *written <= env.writer.synced()) {
                Some((_, id)) if self.evict_if_unused(id, env) => {}
                Some((_, id)) => self.queue.push_back(id),
                None if self.len() <= env.settings.cached_groups + self.passing.len() => return,
                None => self.sweep(1, env),
            }
        }
    }

    pub fn remove(&mut self, id: GroupId) {
        self.groups.remove(&id);
    }

    pub fn retain(&mut self, keep: impl Fn(GroupId) -> bool) {
        self.groups.retain(&keep);
        self.queue.retain(|&id| keep(id));
        self.passing.retain(|&(_, id)| keep(id));
    }
}
