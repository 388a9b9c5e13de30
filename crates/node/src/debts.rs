//! How much time each project has lately taken with expensive requests.
//!
//! A low priority protects the cores, but not the disk, the links or the threads that send large replies.
//! So while several projects use a node, each may spend only a share of its time on expensive work. A
//! project that has the node to itself is not limited. journal/expensive-reads.md has the measurements.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::Tenant;
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};

use crate::beat::Beat;

/// A project is held to its share for this long after any other has used the node.
const SHARED_FOR: Duration = Duration::from_secs(3);
/// A project that waits looks this often whether the node is still shared.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Only the first of many that wake together may go on, so they wake at different times, and less often.
const SPREAD: Duration = Duration::from_millis(100);

/// A project may use this part of the node's threads for each kind of expensive work, but of four at least.
const SHARE_OF_THREADS: f64 = 1.0 / 32.0;
/// While the cores are at ease, work is charged at this rate.
const DISCOUNT: f64 = 0.25;
/// A project may use this part of the time for each kind of work that writes to the store.
const SHARE_OF_STORE: f64 = 0.25;

/// Which projects are using this node, and how much of it each may have.
#[derive(Default)]
pub struct Neighbours {
    beat: Arc<Beat>,
    threads: usize,
    /// The last two projects that were seen, each with the time. The later one comes first.
    latest: Mutex<[Option<(Tenant, Instant)>; 2]>,
}

impl Neighbours {
    /// For a node that serves requests on this many threads.
    pub fn new(beat: Arc<Beat>, threads: usize) -> Arc<Neighbours> {
        Arc::new(Neighbours { beat, threads, ..Neighbours::default() })
    }

    /// Takes note of a project's request, or of its commit that has arrived from another region.
    pub fn note(&self, tenant: Tenant) {
        self.note_at(tenant, Instant::now());
    }

    fn note_at(&self, tenant: Tenant, now: Instant) {
        if tenant != Tenant::default() {
            let [last, previous] = &mut *self.latest.lock();
            if let Some(other) = last.replace((tenant, now)).filter(|&(other, _)| other != tenant) {
                *previous = Some(other);
            }
        }
    }

    /// Whether any project but this one has used the node lately. When this one last did so must not matter,
    /// because a project whose work is all waiting for its share sends nothing new.
    pub fn has_others(&self, tenant: Tenant) -> bool {
        let latest = *self.latest.lock();
        latest.into_iter().flatten().any(|(other, seen)| other != tenant && seen.elapsed() < SHARED_FOR)
    }
}

/// What a kind of work takes away from other projects.
#[derive(Clone, Copy)]
pub enum Resource {
    /// The work runs at a low priority, so a project may have more of it when there are more cores, or idle ones.
    Cores,
    /// Every vote waits while something else is written to the store, however many cores are idle.
    Store,
}

/// An account for each project, for one kind of work. It is a token bucket that may be overdrawn.
pub struct Debts {
    neighbours: Arc<Neighbours>,
    resource: Resource,
    /// The seconds of work that a project may take in each second.
    share: f64,
    /// How far a project may be ahead of its share before it has to wait.
    grace: Duration,
    /// For each project, when its share will have covered all that it has taken.
    paid_until: Mutex<FxHashMap<Tenant, Instant>>,
}

impl Debts {
    /// A project may take `burst` of work at once, and then its share.
    pub fn new(neighbours: Arc<Neighbours>, resource: Resource, burst: Duration) -> Debts {
        let share = match resource {
            Resource::Cores => SHARE_OF_THREADS * neighbours.threads.max(4) as f64,
            Resource::Store => SHARE_OF_STORE,
        };
        Debts { neighbours, resource, share, grace: burst.div_f64(share), paid_until: Mutex::default() }
    }

    /// Counts work that was done for a project. The cluster's own work is free.
    pub fn charge(&self, tenant: Tenant, work: Duration) {
        if tenant == Tenant::default() || !self.neighbours.has_others(tenant) {
            return;
        }
        let work = match self.resource {
            Resource::Cores => work.mul_f64((DISCOUNT + 2.0 * self.neighbours.beat.pressure()).min(1.0)),
            Resource::Store => work,
        };
        let (now, mut accounts) = (Instant::now(), self.paid_until.lock());
        if accounts.len() == accounts.capacity() {
            accounts.retain(|_, paid_until| *paid_until > now);
        }
        let paid_until = accounts.entry(tenant).or_insert(now);
        *paid_until = now.max(*paid_until) + work.div_f64(self.share);
    }

    /// Takes some work off a project's account.
    pub fn forgive(&self, tenant: Tenant, work: Duration) {
        if let Some(paid_until) = self.paid_until.lock().get_mut(&tenant) {
            *paid_until = paid_until.checked_sub(work.div_f64(self.share)).unwrap_or(*paid_until);
        }
    }

    /// How long the project has to wait before it takes more, if it has to.
    pub fn delay(&self, tenant: Tenant) -> Option<Duration> {
        let paid_until = *self.paid_until.lock().get(&tenant)?;
        paid_until
            .checked_duration_since(Instant::now() + self.grace)
            .filter(|_| self.neighbours.has_others(tenant))
    }

    /// Ends when the project may take more.
    pub async fn settled(&self, tenant: Tenant) {
        self.settled_but_for(tenant, Duration::ZERO).await
    }

    /// Ends when the project would have to wait for no longer than `slack`.
    pub async fn settled_but_for(&self, tenant: Tenant, slack: Duration) {
        while let Some(delay) = self.delay(tenant).and_then(|delay| delay.checked_sub(slack)) {
            tokio::time::sleep(delay.min(LOOK_EVERY) + SPREAD.mul_f64(rand::random())).await;
        }
    }
}

/// The processor time that this thread has used.
pub fn processor_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_project_that_took_too_much_of_a_shared_node_waits() {
        let (neighbours, hour) = (Arc::new(Neighbours::default()), Duration::from_secs(3600));
        let debts = Debts::new(neighbours.clone(), Resource::Cores, hour);
        [Tenant(1), Tenant::default(), Tenant(1)].into_iter().for_each(|tenant| neighbours.note(tenant));
        debts.charge(Tenant(1), 99 * hour);
        neighbours.note(Tenant(2));
        assert_eq!(debts.delay(Tenant(1)), None, "what it took while it was alone does not count");

        debts.charge(Tenant(1), 8 * hour);
        debts.charge(Tenant(2), hour / 2);
        assert!(debts.delay(Tenant(1)).is_some_and(|delay| delay > hour));
        assert_eq!(debts.delay(Tenant(2)), None);
    }

    #[test]
    fn a_project_that_has_sent_nothing_lately_still_waits_while_another_uses_the_node() {
        let (neighbours, hour) = (Arc::new(Neighbours::default()), Duration::from_secs(3600));
        let debts = Debts::new(neighbours.clone(), Resource::Store, Duration::ZERO);
        let long_ago = Instant::now() - SHARED_FOR;
        [Tenant(1), Tenant(2)].into_iter().for_each(|tenant| neighbours.note_at(tenant, long_ago));
        neighbours.note_at(Tenant(2), Instant::now() + hour);
        [Tenant(1), Tenant(2)].into_iter().for_each(|tenant| debts.charge(tenant, hour));
        assert!(debts.delay(Tenant(1)).is_some());
        assert_eq!(debts.delay(Tenant(2)), None, "nobody else has used the node lately");
    }
}
