//! Bounding the work in progress, so that no project can fill a limit that others need.
//! What does not fit is refused at once, if that is cheap.

use std::collections::hash_map::Entry;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_protocol::Tenant;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A project may hold this many times what is still free. One project therefore gets three quarters of a
/// limit at most, and however many projects take all that they can, some room is left for one more.
const HELD_PER_FREE: usize = 3;

/// Limits the number of requests in progress, and their bytes.
pub struct Gate {
    most: Load,
    held: Mutex<Held>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Load {
    requests: usize,
    bytes: usize,
}

#[derive(Default)]
struct Held {
    all: Load,
    by_tenant: FxHashMap<Tenant, Load>,
}

/// One admitted request. Dropping it makes room for another.
pub struct Permit {
    gate: Arc<Gate>,
    tenant: Tenant,
    load: Load,
}

impl Load {
    fn add(&mut self, other: Load) {
        *self = Load { requests: self.requests + other.requests, bytes: self.bytes + other.bytes };
    }

    fn remove(&mut self, other: Load) {
        *self = Load { requests: self.requests - other.requests, bytes: self.bytes - other.bytes };
    }
}

impl Gate {
    pub fn new(most_requests: usize, most_bytes: usize) -> Arc<Gate> {
        Arc::new(Gate { most: Load { requests: most_requests, bytes: most_bytes }, held: Mutex::default() })
    }

    /// A gate at which one project may have `requests` in progress. The room for the others comes on top of that.
    pub fn for_each_project(requests: usize, most_bytes: usize) -> Arc<Gate> {
        Gate::new(requests + requests.div_ceil(HELD_PER_FREE), most_bytes)
    }

    /// A request of any size fits while no bytes are held, so that none is refused for ever.
    pub fn admit(self: &Arc<Self>, tenant: Tenant, bytes: usize) -> Option<Permit> {
        let load = Load { requests: 1, bytes };
        self.take(tenant, Load::default(), load, HELD_PER_FREE).then(|| Permit {
            gate: self.clone(),
            tenant,
            load,
        })
    }

    /// Adds `more` for a request that holds `has` already, unless its project would then hold more than
    /// `per_free` times what is free.
    fn take(&self, tenant: Tenant, has: Load, more: Load, per_free: usize) -> bool {
        let Held { all, by_tenant } = &mut *self.held.lock();
        let own = by_tenant.get(&tenant).copied().unwrap_or_default();
        let fits = |part: fn(Load) -> usize| {
            let left = part(self.most).checked_sub(part(*all) + part(more));
            let is_fair = left.is_some_and(|left| part(own) <= left.saturating_mul(per_free));
            part(more) == 0 || part(*all) == part(has) || is_fair
        };
        let fits = fits(|load| load.requests) && fits(|load| load.bytes);
        if fits {
            all.add(more);
            by_tenant.entry(tenant).or_default().add(more);
        }
        fits
    }

    pub fn in_progress(&self) -> usize {
        self.held.lock().all.requests
    }
}

impl Permit {
    /// Counts more bytes that the request has come to hold. Returns whether they fit.
    pub fn grow(&mut self, bytes: usize) -> bool {
        self.take(Load { requests: 0, bytes }, HELD_PER_FREE)
    }

    /// For a request that has `parts` to do, such as one for each group. Returns how many it may do at once,
    /// and counts each of those as a request. They leave room for the project's ordinary requests.
    pub fn widen(&mut self, parts: usize) -> usize {
        let mut more = parts.min(self.gate.most.requests / 4).saturating_sub(1);
        while more > 0 && !self.take(Load { requests: more, bytes: 0 }, 1) {
            more /= 4;
        }
        1 + more
    }

    fn take(&mut self, more: Load, per_free: usize) -> bool {
        let fits = self.gate.take(self.tenant, self.load, more, per_free);
        if fits {
            self.load.add(more);
        }
        fits
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut held = self.gate.held.lock();
        held.all.remove(self.load);
        if let Entry::Occupied(mut own) = held.by_tenant.entry(self.tenant) {
            own.get_mut().remove(self.load);
            if *own.get() == Load::default() {
                own.remove();
            }
        }
    }
}

/// For what is in memory already, and dear to send again. It waits for room, in order: first for room in its
/// project's part of the gate, and only then in the whole. So it never waits behind another project's backlog.
pub struct WaitingGate {
    most_per_tenant: u32,
    patience: Duration,
    room: Arc<Semaphore>,
    tenants: Mutex<FxHashMap<Tenant, Weak<Semaphore>>>,
}

/// What a [`WaitingGate`] has given. Dropping it makes room for another.
pub struct Room {
    _permits: [OwnedSemaphorePermit; 2],
}

impl WaitingGate {
    pub fn new(most: u32, most_per_tenant: u32, patience: Duration) -> WaitingGate {
        let room = Arc::new(Semaphore::new(most as usize));
        WaitingGate { most_per_tenant, patience, room, tenants: Mutex::default() }
    }

    /// Whether some request is waiting for room.
    pub fn is_full(&self) -> bool {
        let is_full = |room: &Semaphore| room.available_permits() == 0;
        is_full(&self.room) || self.tenants.lock().values().filter_map(Weak::upgrade).any(|own| is_full(&own))
    }

    /// A request that is larger than its project's part has that part to itself.
    pub async fn admit(&self, tenant: Tenant, amount: usize) -> Option<Room> {
        self.admit_after(tenant, amount, async {}).await
    }

    /// The same, but waits for `turn` too, at a point where only its own project waits behind it.
    pub async fn admit_after(
        &self,
        tenant: Tenant,
        amount: usize,
        turn: impl Future<Output = ()>,
    ) -> Option<Room> {
        let amount = amount.min(self.most_per_tenant as usize) as u32;
        let room = async {
            let own = self.part_of(tenant).acquire_many_owned(amount).await.ok()?;
            turn.await;
            Some(Room { _permits: [own, self.room.clone().acquire_many_owned(amount).await.ok()?] })
        };
        tokio::time::timeout(self.patience, room).await.ok()?
    }

    fn part_of(&self, tenant: Tenant) -> Arc<Semaphore> {
        let mut tenants = self.tenants.lock();
        tenants.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            if tenants.len() == tenants.capacity() {
                tenants.retain(|_, part| part.strong_count() > 0);
            }
            let part = Arc::new(Semaphore::new(self.most_per_tenant as usize));
            tenants.insert(tenant, Arc::downgrade(&part));
            part
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const GREEDY: Tenant = Tenant(1);
    const MODEST: Tenant = Tenant(2);

    #[tokio::test]
    async fn what_does_not_fit_waits_for_room_and_lets_other_projects_by() {
        let gate = WaitingGate::new(130, 100, Duration::from_secs(3600));
        let (first, mut oversized) = (gate.admit(GREEDY, 60).await, Box::pin(gate.admit(GREEDY, 1000)));
        assert!((&mut oversized).now_or_never().is_none() && gate.is_full());
        let beside = gate.admit(MODEST, 30).now_or_never();
        assert!(matches!(beside, Some(Some(_))));
        drop(first);
        assert!(oversized.await.is_some());
    }

    #[test]
    fn both_limits_hold_and_a_refusal_leaves_nothing_behind() {
        let gate = Gate::new(2, 100);
        let first = gate.admit(Tenant(1), 60).unwrap();
        assert!(gate.admit(Tenant(2), 60).is_none());
        let second = gate.admit(Tenant(2), 40).unwrap();
        assert!(gate.admit(Tenant(3), 0).is_none());
        drop((first, second));
        assert!(gate.admit(Tenant(1), 1000).is_some());
        assert_eq!((gate.in_progress(), gate.held.lock().by_tenant.len()), (0, 0));
    }

    #[test]
    fn one_project_cannot_fill_either_limit() {
        for bytes in [0, 50] {
            let gate = Gate::new(100, 1000);
            let fill = |tenant| std::iter::from_fn(|| gate.admit(tenant, bytes)).collect::<Vec<_>>();
            let (greedy, modest) = (fill(GREEDY), fill(MODEST));
            assert_eq!([greedy.len(), modest.len()], if bytes == 0 { [75, 19] } else { [15, 4] });
        }
    }

    #[test]
    fn one_project_gets_all_the_requests_that_are_configured_and_another_still_gets_in() {
        for most in [1, 4, 100, 8192] {
            let gate = Gate::for_each_project(most, 0);
            let greedy: Vec<_> = std::iter::from_fn(|| gate.admit(GREEDY, 0)).collect();
            assert!(greedy.len() == most && gate.admit(MODEST, 0).is_some(), "{most}");
        }
    }

    #[test]
    fn wide_requests_narrow_before_ordinary_ones_are_refused() {
        let gate = Gate::new(1000, 1000);
        let mut permits: Vec<_> = (0..100).map(|_| gate.admit(GREEDY, 0).unwrap()).collect();
        let widths: Vec<_> = permits.iter_mut().map(|permit| permit.widen(100)).collect();
        assert_eq!((widths[0], widths[99]), (100, 1));
        assert!(gate.admit(GREEDY, 0).is_some());
    }
}
