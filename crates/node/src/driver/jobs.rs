//! The threads that do the protocol's work on the disk.

use std::io;
use std::iter::{from_fn, once};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, Builder, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::Job;

use super::Driver;
use crate::beat::Beat;
use crate::pool::Pool;
use crate::throttle::StandingDelay;

/// Most applies are at replicas where nobody waits for them. They wake no thread, and may wait this long.
const NAP: Duration = Duration::from_millis(4);
/// Threads that each write one small group mostly wait for each other. But all that share a write end with
/// the last, so an apply that somebody waits for shares one only when there is a backlog.
const BACKLOG: Duration = Duration::from_micros(500);
const MAX_TOGETHER: usize = 8;
/// A thread that has worked, and then been idle this long, hands over to a new one. It may have filled the
/// store's cache, and the allocator lets no other thread reuse that memory while it lives. journal/coming-back.md
const RETIRE_AFTER: Duration = Duration::from_secs(1);

pub struct Jobs {
    pool: Pool<Job>,
    pub delay: StandingDelay,
    /// The jobs that begin within this time are reported together.
    turn: Duration,
    foreman: Mutex<Option<Thread>>,
    /// The foreman has had no work for a whole nap, and will not wake by itself.
    is_asleep: AtomicBool,
}

impl Jobs {
    pub fn new(beat: Arc<Beat>, turn: Duration) -> Jobs {
        let (delay, foreman, is_asleep) = Default::default();
        Jobs { pool: Pool::new(beat), delay, turn, foreman, is_asleep }
    }

    pub fn add(&self, job: Job) {
        let can_wait = job.can_wait();
        self.pool.add(job, if can_wait { NAP } else { Duration::ZERO });
        if !can_wait || self.is_asleep.load(SeqCst) {
            self.foreman.lock().iter().for_each(Thread::unpark);
        }
    }

    /// The next job, and those that may share its write.
    fn take(&self) -> Option<Vec<Job>> {
        let (first, late) = self.pool.take()?;
        self.delay.observe(late);
        let may_share = |job: &Job| job.is_small_write() && (job.can_wait() || late > BACKLOG);
        let room = if may_share(&first) { MAX_TOGETHER - 1 } else { 0 };
        let more = from_fn(|| self.pool.take_if(may_share)).map(|(job, _)| job);
        Some(once(first).chain(more.take(room)).collect())
    }

    /// Returns whether the foreman was woken in time.
    fn nap(&self, patience: Duration) -> bool {
        thread::park_timeout(NAP);
        let began = Instant::now();
        self.is_asleep.store(true, SeqCst);
        if self.pool.is_empty() {
            thread::park_timeout(patience);
        }
        self.is_asleep.store(false, SeqCst);
        began.elapsed() < patience
    }
}

impl Driver {
    /// Background jobs run at the same priority: one that was preempted in the store would hold up all.
    pub(super) fn staff(
        self: &Arc<Self>,
        name: &'static str,
        threads: usize,
        jobs: fn(&Driver) -> &Jobs,
    ) -> io::Result<()> {
        self.hire(name, jobs, Driver::lead)?;
        (1..threads).try_for_each(|_| self.hire(name, jobs, Driver::help))
    }

    /// `serve` returns when its thread should retire. One that cannot start its successor carries on.
    fn hire(
        self: &Arc<Self>,
        name: &'static str,
        jobs: fn(&Driver) -> &Jobs,
        serve: fn(&Driver, &Jobs),
    ) -> io::Result<()> {
        let driver = self.clone();
        let career = move || {
            serve(&driver, jobs(&driver));
            while !driver.is_halted() && driver.hire(name, jobs, serve).is_err() {
                serve(&driver, jobs(&driver));
            }
        };
        Builder::new().name(name.into()).spawn(career).map(drop)
    }

    fn lead(&self, jobs: &Jobs) {
        *jobs.foreman.lock() = Some(thread::current());
        let mut metronome = self.beat.metronome(1);
        jobs.nap(Duration::MAX);
        while self.run(jobs) {
            metronome.rest();
            if !jobs.nap(RETIRE_AFTER) {
                return;
            }
        }
    }

    fn help(&self, jobs: &Jobs) {
        jobs.pool.wait_until_called();
        while self.run(jobs) && jobs.pool.is_called_within(RETIRE_AFTER) {}
    }

    /// Until none is left. Returns whether the node is still in service.
    fn run(&self, jobs: &Jobs) -> bool {
        while !self.is_halted() {
            let Some(first) = jobs.take() else { return true };
            let began = Instant::now();
            let more = from_fn(|| (began.elapsed() < jobs.turn).then(|| jobs.take())?);
            let turn = once(first).chain(more);
            match turn.map(|jobs| Job::run_together(jobs, &*self.store)).collect::<Result<Vec<_>, _>>() {
                Ok(done) => {
                    self.act(|host, now| done.into_iter().flatten().for_each(|done| host.done(now, done)))
                }
                Err(error) => self.halt(error),
            }
        }
        false
    }
}
