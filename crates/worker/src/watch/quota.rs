//! How many groups may be watched at a node.

use std::sync::Arc;

use parking_lot::Mutex;
use quorate_protocol::Tenant;
use rustc_hash::FxHashMap;

/// Counts watched groups: all, and those of each project.
#[derive(Clone, Default)]
pub struct WatchQuota(Arc<Mutex<(usize, FxHashMap<Tenant, usize>)>>);

/// A part of a [`WatchQuota`], which is given back when this is dropped.
pub struct WatchShare {
    quota: WatchQuota,
    tenant: Tenant,
    groups: usize,
}

impl WatchQuota {
    /// The most groups of all projects together.
    pub const IN_ALL: usize = 4_000_000;
    /// The most groups of one project.
    pub const OF_PROJECT: usize = WatchQuota::IN_ALL / 2;

    /// Takes room for so many groups, if there is any.
    pub fn take(&self, tenant: Tenant, groups: usize) -> Option<WatchShare> {
        let (all, projects) = &mut *self.0.lock();
        let own = projects.get(&tenant).unwrap_or(&0) + groups;
        (*all + groups <= WatchQuota::IN_ALL && own <= WatchQuota::OF_PROJECT).then(|| {
            *all += groups;
            projects.insert(tenant, own);
            WatchShare { quota: self.clone(), tenant, groups }
        })
    }
}

impl Drop for WatchShare {
    fn drop(&mut self) {
        let (all, projects) = &mut *self.quota.0.lock();
        *all -= self.groups;
        let left = projects.remove(&self.tenant).unwrap_or(0) - self.groups;
        projects.extend((left > 0).then_some((self.tenant, left)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_project_gets_half_and_what_is_dropped_is_free_again() {
        let quota = WatchQuota::default();
        let first = quota.take(Tenant(1), WatchQuota::OF_PROJECT);
        assert!(first.is_some() && quota.take(Tenant(1), 1).is_none());
        let second = quota.take(Tenant(2), WatchQuota::OF_PROJECT);
        assert!(second.is_some() && quota.take(Tenant(3), 1).is_none());
        drop(first);
        assert!(quota.take(Tenant(1), WatchQuota::OF_PROJECT).is_some());
    }
}
