//! The threads for applies that take more than a few milliseconds.
//!
//! Tenants take turns, and none gets more than half of the threads. So an expensive transaction
//! delays its own group, and a flood of them delays its own tenant, and neither delays anybody else.
//! On a node that other tenants use, a tenant runs one job at a time, and only while it is out of [debt](crate::debts).
//! These threads keep the usual priority, because every other write to the store waits while one of them writes.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Builder;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use quorate_protocol::{Job, Tenant};

use super::Driver;
use crate::debts::{Debts, Neighbours, Resource, processor_time};

/// A tenant is behind while this many of its groups wait, and the first has waited this long. A chosen
/// entry must be applied, so the only way to bound the queue is to refuse that tenant's next commits.
const BEHIND_GROUPS: usize = 16;
const BEHIND_AFTER: Duration = Duration::from_secs(1);
/// A tenant may use this much time at once before it is held to its share.
const BURST: Duration = Duration::from_millis(500);
/// What an apply writes is flushed and compacted later, on other threads, so it is charged twice.
const MIN_SURCHARGE: f64 = 2.0;
/// An apply is written in one piece, and a longer write delays more votes, each for longer. So an apply is
/// charged once more for each so much time that it takes, up to the most.
const SURCHARGE_STEP: Duration = Duration::from_millis(25);
const MAX_SURCHARGE: f64 = 8.0;
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The queue of long jobs. A group has at most one job in it.
pub struct LongJobs<J = Job> {
    /// The tenant whose turn is next comes first.
    tenants: Mutex<VecDeque<Waiting<J>>>,
    added: Condvar,
    neighbours: Arc<Neighbours>,
    debts: Debts,
    /// Lets a commit see without a lock that nobody is behind.
    waiting: AtomicUsize,
}

struct Waiting<J> {
    tenant: Tenant,
    jobs: VecDeque<(Instant, J)>,
    running: usize,
}

impl<J> LongJobs<J> {
    pub fn new(neighbours: Arc<Neighbours>) -> Self {
        let debts = Debts::new(neighbours.clone(), Resource::Store, BURST);
        LongJobs { tenants: Mutex::default(), added: Condvar::new(), neighbours, debts, waiting: 0.into() }
    }

    pub fn add(&self, tenant: Tenant, job: J, now: Instant) {
        let mut tenants = self.tenants.lock();
        match tenants.iter_mut().find(|waiting| waiting.tenant == tenant) {
            Some(waiting) => waiting.jobs.push_back((now, job)),
            None => tenants.push_back(Waiting { tenant, jobs: [(now, job)].into(), running: 0 }),
        }
        self.waiting.fetch_add(1, Relaxed);
        self.added.notify_one();
    }

    /// Whether the tenant's commits should be refused until its long jobs have caught up.
    pub fn is_behind(&self, tenant: Tenant, now: Instant) -> bool {
        self.waiting.load(Relaxed) >= BEHIND_GROUPS
            && self.tenants.lock().iter().any(|Waiting { tenant: own, jobs, .. }| {
                *own == tenant && jobs.len() >= BEHIND_GROUPS && now - jobs[0].0 > BEHIND_AFTER
            })
    }

    /// Waits for a job of a tenant that has fewer than `share` running, or none if others use the node.
    fn take(&self, share: usize) -> (Tenant, J) {
        let mut tenants = self.tenants.lock();
        loop {
            let next = tenants.iter().position(|waiting| {
                waiting.running < if self.neighbours.has_others(waiting.tenant) { 1 } else { share }
                    && !waiting.jobs.is_empty()
                    && self.debts.delay(waiting.tenant).is_none()
            });
            if let Some(mut waiting) = next.and_then(|place| tenants.remove(place))
                && let Some((_, job)) = waiting.jobs.pop_front()
            {
                let tenant = waiting.tenant;
                waiting.running += 1;
                tenants.push_back(waiting);
                self.waiting.fetch_sub(1, Relaxed);
                return (tenant, job);
            }
            match self.waiting.load(Relaxed) {
                0 => self.added.wait(&mut tenants),
                _ => _ = self.added.wait_for(&mut tenants, LOOK_EVERY),
            }
        }
    }

    fn finish(&self, tenant: Tenant) {
        self.tenants.lock().retain_mut(|waiting| {
            waiting.running -= usize::from(waiting.tenant == tenant);
            waiting.running > 0 || !waiting.jobs.is_empty()
        });
        self.added.notify_one();
    }
}

/// What a tenant is charged for a job that took this much processor time.
fn price(work: Duration) -> Duration {
    work.mul_f64((MIN_SURCHARGE + work.div_duration_f64(SURCHARGE_STEP)).min(MAX_SURCHARGE))
}

impl Driver {
    /// `share` is how many threads one tenant may use at a time.
    pub(super) fn start_long_jobs(self: &Arc<Self>, share: usize) -> io::Result<()> {
        for _ in 0..2 * share {
            let driver = self.clone();
            Builder::new().name("quorate-long".into()).spawn(move || {
                while !driver.is_halted() {
                    let (tenant, job) = driver.long_jobs.take(share);
                    let began = processor_time();
                    let done = job.run(&*driver.store);
                    driver.long_jobs.debts.charge(tenant, price(processor_time().saturating_sub(began)));
                    match done {
                        Ok(done) => driver.act(|host, now| host.done(now, done)),
                        Err(error) => driver.halt(error),
                    }
                    driver.long_jobs.finish(tenant);
                }
            })?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_with_a_backlog_leaves_a_thread_to_the_others_and_is_refused_alone() {
        let (queue, now) = (LongJobs::new(Arc::default()), Instant::now());
        let [flooding, other] = [Tenant(1), Tenant(2)];
        (0..100).for_each(|job| queue.add(flooding, job, now));
        assert_eq!(queue.take(1), (flooding, 0));
        queue.add(other, 100, now);
        assert_eq!(queue.take(1), (other, 100));
        let later = now + 2 * BEHIND_AFTER;
        assert!(!queue.is_behind(flooding, now) && queue.is_behind(flooding, later));
        assert!(!queue.is_behind(other, later));
        queue.finish(flooding);
        assert_eq!(queue.take(1), (flooding, 1));
    }
}
