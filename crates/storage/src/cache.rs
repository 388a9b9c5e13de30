//! The fronts of recently used groups, and the locks that keep them the same as the disk's.
//!
//! Groups share a lock, and a count of changes, by stripe. The count is odd from before a front
//! changes on disk until it has changed here. So a reader that sees one even count before and after
//! it looks knows that the cache, the disk and any snapshot that it took all agreed meanwhile.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::{Mutex, MutexGuard};
use quick_cache::Weighter;
use quorate_protocol::GroupId;

use crate::Result;
use crate::front::Front;

const STRIPES: usize = 4096;
/// What the cache and the allocator take for each front, beside its rows.
const OVERHEAD_BYTES: usize = 400;
const USUAL_BYTES: usize = 1200;

pub struct Fronts {
    cached: quick_cache::sync::Cache<GroupId, Front, BySize>,
    stripes: Box<[Stripe]>,
    /// The groups in which a long apply is under way.
    reserved: Mutex<Vec<GroupId>>,
}

#[derive(Default)]
struct Stripe {
    lock: Mutex<()>,
    changes: AtomicU64,
}

#[derive(Clone)]
struct BySize;

impl Weighter<GroupId, Front> for BySize {
    fn weight(&self, _: &GroupId, front: &Front) -> u64 {
        (OVERHEAD_BYTES + front.size()) as u64
    }
}

impl Fronts {
    pub fn new(bytes: usize) -> Fronts {
        Fronts {
            cached: quick_cache::sync::Cache::with_weighter(bytes / USUAL_BYTES + 1, bytes as u64, BySize),
            stripes: (0..STRIPES).map(|_| Stripe::default()).collect(),
            reserved: Mutex::default(),
        }
    }

    fn stripe(&self, group: GroupId) -> &Stripe {
        &self.stripes[stripe_of(group)]
    }

    /// Whoever changes a group's rows or state holds this.
    pub fn lock(&self, group: GroupId) -> MutexGuard<'_, ()> {
        self.stripe(group).lock.lock()
    }

    /// Keeps the indexer out of a group without holding its lock. The protocol keeps everything else out.
    pub fn reserve(&self, group: GroupId) -> Reserved<'_> {
        let _exclusive = self.lock(group);
        self.reserved.lock().push(group);
        Reserved { fronts: self, group }
    }

    /// [`Fronts::lock`], unless the group is reserved.
    pub fn lock_unreserved(&self, group: GroupId) -> Option<MutexGuard<'_, ()>> {
        let exclusive = self.lock(group);
        (!self.reserved.lock().contains(&group)).then_some(exclusive)
    }

    /// Takes each stripe once, and in the order that [`Fronts::forget`] does, so that none waits in a circle.
    pub fn lock_each<'a>(&'a self, groups: &'a [GroupId]) -> Locked<'a> {
        let stripes: BTreeSet<_> = groups.iter().copied().map(stripe_of).collect();
        let stripes =
            stripes.into_iter().map(|index| (&self.stripes[index], self.stripes[index].lock.lock()));
        Locked { fronts: self, groups, stripes: stripes.collect() }
    }

    pub fn watch(&self, group: GroupId) -> Watch<'_> {
        Watch { fronts: self, group, changes: self.stripe(group).changes.load(SeqCst) }
    }

    /// `commit` puts `front` on disk. The caller holds the group's lock.
    pub fn change(&self, group: GroupId, front: Front, commit: impl FnOnce() -> Result<()>) -> Result<()> {
        let changes = &self.stripe(group).changes;
        changes.fetch_add(1, SeqCst);
        let committed = commit();
        match committed {
            Ok(()) => self.cached.insert(group, front),
            Err(_) => drop(self.cached.remove(&group)),
        }
        changes.fetch_add(1, SeqCst);
        committed
    }

    /// `commit` deletes the groups that are `gone`. It runs with every lock held, or a writer could
    /// put back what it read before.
    pub fn forget(&self, gone: impl Fn(GroupId) -> bool, commit: impl FnOnce() -> Result<()>) -> Result<()> {
        let _exclusive: Vec<_> = self.stripes.iter().map(|stripe| stripe.lock.lock()).collect();
        let count = || self.stripes.iter().for_each(|stripe| _ = stripe.changes.fetch_add(1, SeqCst));
        count();
        let committed = commit();
        self.cached.retain(|&group, _| !gone(group));
        count();
        committed
    }

    pub fn bytes(&self) -> u64 {
        self.cached.weight()
    }
}

fn stripe_of(group: GroupId) -> usize {
    usize::from(u16::from_le_bytes([group.0[14], group.0[15]])) % STRIPES
}

/// Ends a group's reservation when it is dropped.
pub struct Reserved<'a> {
    fronts: &'a Fronts,
    group: GroupId,
}

impl Drop for Reserved<'_> {
    fn drop(&mut self) {
        self.fronts.reserved.lock().retain(|&group| group != self.group);
    }
}

/// The locks of several groups.
pub struct Locked<'a> {
    fronts: &'a Fronts,
    groups: &'a [GroupId],
    stripes: Vec<(&'a Stripe, MutexGuard<'a, ()>)>,
}

impl Locked<'_> {
    /// `commit` puts new fronts of the groups on disk. `kept` is those, in order, or none of them.
    pub fn change(self, kept: Vec<Front>, commit: impl FnOnce() -> Result<()>) -> Result<()> {
        let count = || self.stripes.iter().for_each(|(stripe, _)| _ = stripe.changes.fetch_add(1, SeqCst));
        count();
        let committed = commit();
        let mut kept = kept.into_iter().filter(|_| committed.is_ok());
        for &group in self.groups {
            match kept.next() {
                Some(front) => self.fronts.cached.insert(group, front),
                None => drop(self.fronts.cached.remove(&group)),
            }
        }
        count();
        committed
    }
}

/// One reader's look at one group.
pub struct Watch<'a> {
    fronts: &'a Fronts,
    group: GroupId,
    changes: u64,
}

impl Watch<'_> {
    /// No change of the group has been under way since the watch began.
    pub fn is_calm(&self) -> bool {
        self.changes.is_multiple_of(2) && self.fronts.stripe(self.group).changes.load(SeqCst) == self.changes
    }

    pub fn cached(&self) -> Option<Front> {
        self.fronts.cached.get(&self.group).filter(|_| self.is_calm())
    }

    /// Keeps a front that was read during the watch, unless it may be out of date. Never waits.
    pub fn offer(&self, front: &Front) {
        if let Some(_exclusive) = self.fronts.stripe(self.group).lock.try_lock()
            && self.is_calm()
        {
            self.fronts.cached.insert(self.group, front.clone());
        }
    }
}
