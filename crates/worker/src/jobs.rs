//! The protocol's jobs that need the disk: a worker sends them to a pool in batches, and gets their results by mail.

use std::rc::Rc;
use std::time::{Duration, Instant};

use quorate_admission::{Class, Request};
use quorate_protocol::{Job, Partition, Tenant};
use tokio::task::spawn_local;

use crate::Worker;
use crate::cpu::thread_time;
use crate::driver::Deferred;

/// Small jobs that share one trip to a pool, and one write to the store. A client of any of them waits for all.
const MAX_TOGETHER: usize = 16;
/// Most applies are at replicas where nobody waits for them. They may wait this long for company, which is less
/// than the round trip to a majority that a client's request at such a replica takes anyway.
const MAX_DELAY: Duration = Duration::from_millis(16);

impl Worker {
    /// Sends a partition's new jobs on their way, and its deferred ones if they are due.
    pub(crate) fn dispatch(
        self: &Rc<Self>,
        partition: Partition,
        jobs: Vec<Job>,
        deferred: &mut Deferred,
        now: quorate_protocol::Instant,
    ) {
        let (mut urgent, mut background) = (Vec::new(), Vec::new());
        for job in jobs {
            match job.long_for() {
                Some(tenant) => self.start_long_job(partition, tenant, job),
                None if !job.is_load() && !job.is_small_write() => self.send_to_pool(partition, vec![job]),
                None if job.is_background() => background.push(job),
                None if job.can_wait() => deferred.jobs.push(job),
                None => urgent.push(job),
            }
        }
        deferred.due = (!deferred.jobs.is_empty()).then(|| deferred.due.unwrap_or(now + MAX_DELAY));
        let is_due = deferred.due.is_some_and(|due| due <= now) || deferred.jobs.len() >= MAX_TOGETHER;
        let waited = if is_due || !urgent.is_empty() { std::mem::take(deferred).jobs } else { Vec::new() };
        [urgent, waited, background].into_iter().for_each(|jobs| self.send_in_batches(partition, jobs));
    }

    /// Sends small jobs of one sort on their way.
    pub(crate) fn send_in_batches(&self, partition: Partition, jobs: Vec<Job>) {
        let most = if jobs.first().is_some_and(Job::is_background) { 4 * MAX_TOGETHER } else { MAX_TOGETHER };
        let mut jobs = jobs.into_iter();
        while jobs.len() > 0 {
            self.send_to_pool(partition, jobs.by_ref().take(most).collect());
        }
    }

    fn send_to_pool(&self, partition: Partition, jobs: Vec<Job>) {
        let (is_background, queued) = (jobs[0].is_background(), Instant::now());
        let shared = self.shared.clone();
        let pool = if is_background { &self.shared.pools.bulk } else { &self.shared.pools.jobs };
        pool.spawn(move || {
            let waited = (!is_background).then(|| queued.elapsed());
            match (!shared.failure.has_happened()).then(|| Job::run_together(jobs, &*shared.store)) {
                Some(Ok(done)) => shared.owners.run(partition, move |worker, driver| {
                    waited.into_iter().for_each(|waited| worker.meters.borrow_mut().jobs.observe(waited));
                    driver.act(|host, now| done.into_iter().for_each(|it| host.done(now, it)));
                }),
                Some(Err(error)) => shared.failure.report(error),
                None => {}
            }
        });
    }

    fn start_long_job(self: &Rc<Self>, partition: Partition, tenant: Tenant, job: Job) {
        spawn_local(self.clone().run_long_job(partition, tenant, job));
    }

    /// Projects take turns at expensive applies. So an expensive transaction delays its own group, and a flood
    /// of them delays its own project, and neither delays anybody else.
    async fn run_long_job(self: Rc<Self>, partition: Partition, tenant: Tenant, job: Job) {
        let (driver, request) = (self.driver(partition), Request::new(Class::LongApply, tenant));
        let admitting = Box::pin(self.admission().admit(request.holding(job.long_bytes())));
        let Some(permit) = driver.while_here(admitting).await else {
            return self
                .shared
                .owners
                .run(partition, move |worker, _| worker.start_long_job(partition, tenant, job));
        };
        let (shared, group) = (self.shared.clone(), job.long_apply_to());
        let run = move || {
            let began = thread_time();
            let done = (!shared.failure.has_happened()).then(|| job.run(&*shared.store));
            (done, thread_time().saturating_sub(began))
        };
        let (done, took) = self.shared.pools.long_jobs.run(run).await;
        permit.iter().for_each(|permit| permit.charge(took));
        group.inspect(|&group| crate::costs::note_long_apply(self.options(), tenant, group, took));
        match done {
            Some(Ok(done)) => driver.tell(|host, now| host.done(now, done)),
            Some(Err(error)) => self.shared.failure.report(error),
            None => {}
        }
    }
}
