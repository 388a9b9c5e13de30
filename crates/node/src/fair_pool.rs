//! Threads of low priority for clients' expensive work, shared fairly among projects.
//!
//! Work waits first for one of its project's threads, then until the project is out of [debt](crate::debts),
//! and only then for any thread. One project never holds all the threads, and never has more in the common
//! queue than it may hold. Nothing but clients' work runs here.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::Tenant;
use rustix::process::{getpriority_process, setpriority_process};
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use crate::admission::{Gate, WaitingGate};
use crate::debts::{Debts, processor_time};

/// Bounds on the work that waits or runs, of all projects together.
const MAX_WAITING: usize = 8192;
const MAX_WAITING_BYTES: usize = 64 << 20;
/// Its callers' deadlines come sooner.
const PATIENCE: Duration = Duration::from_secs(3600);

/// What a pool is made of.
pub struct Staff {
    /// The name of its threads.
    pub name: &'static str,
    /// How many threads it has.
    pub threads: u32,
    /// How many of them one project may use at once.
    pub threads_per_tenant: u32,
    /// How much their `nice` value is raised.
    pub niceness: i32,
}

type Job = Box<dyn FnOnce() + Send>;

/// A pool of threads. They end when it is dropped.
pub struct FairPool {
    waiting: Arc<Gate>,
    threads: WaitingGate,
    /// The processor time of each piece of work is charged here.
    pub debts: Arc<Debts>,
    jobs: Sender<Job>,
}

impl FairPool {
    /// Starts the threads.
    pub fn start(staff: &Staff, debts: Debts) -> io::Result<FairPool> {
        let (jobs, queue) = channel::<Job>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..staff.threads {
            let (queue, niceness) = (queue.clone(), staff.niceness);
            std::thread::Builder::new().name(staff.name.into()).spawn(move || {
                lower_priority(niceness);
                std::iter::from_fn(|| queue.lock().recv().ok()).for_each(|job| job());
            })?;
        }
        Ok(FairPool {
            waiting: Gate::new(MAX_WAITING, MAX_WAITING_BYTES),
            threads: WaitingGate::new(staff.threads, staff.threads_per_tenant, PATIENCE),
            debts: Arc::new(debts),
            jobs,
        })
    }

    /// Runs `work`, which holds `bytes` while it waits, or returns `None` if it has no thread by `start_by`.
    /// `work` is given a function that says whether this future has been dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        tenant: Tenant,
        bytes: usize,
        start_by: Instant,
        work: impl FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Option<T> {
        let _place = self.waiting.admit(tenant, bytes)?;
        let thread = self.threads.admit_after(tenant, 1, self.debts.settled(tenant));
        let thread = timeout_at(start_by.into(), thread).await.ok()??;
        let ((sender, result), debts) = (oneshot::channel(), self.debts.clone());
        let job = move || {
            let began = processor_time();
            let result = work(&|| sender.is_closed());
            debts.charge(tenant, processor_time().saturating_sub(began));
            // The thread counts as taken until the result is, so that results cannot pile up.
            let _ = sender.send((result, thread));
        };
        self.jobs.send(Box::new(job)).ok()?;
        Some(result.await.ok()?.0)
    }
}

/// Raises the `nice` value of this thread. On Linux, a priority belongs to one thread.
fn lower_priority(niceness: i32) {
    let me = Some(rustix::thread::gettid());
    let _ = getpriority_process(me).and_then(|nice| setpriority_process(me, nice + niceness));
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::debts::Resource;

    fn pool() -> FairPool {
        let staff = Staff { name: "test", threads: 2, threads_per_tenant: 1, niceness: 1 };
        FairPool::start(&staff, Debts::new(Arc::default(), Resource::Cores, Duration::ZERO)).unwrap()
    }

    fn until_abandoned(is_abandoned: &dyn Fn() -> bool) {
        while !is_abandoned() {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[tokio::test]
    async fn endless_work_delays_only_its_own_project_and_ends_with_its_caller() {
        let (pool, never) = (pool(), Instant::now() + Duration::from_secs(3600));
        let mut endless: Vec<_> =
            (0..MAX_WAITING).map(|_| Box::pin(pool.run(Tenant(1), 0, never, until_abandoned))).collect();
        endless.retain_mut(|work| work.now_or_never().is_none());
        assert!((1..MAX_WAITING).contains(&endless.len()), "some wait, and the others are refused");
        assert_eq!(pool.run(Tenant(2), 0, never, |_| 7).await, Some(7));
        drop(endless);
        assert_eq!(pool.run(Tenant(1), 0, never, |_| 8).await, Some(8));
    }
}
