//! The threads that do the protocol's work on the disk.

use std::io;
use std::iter::{from_fn, once};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::thread::{self, Builder, Thread};
use std::time::{Duration, Instant};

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
const MOST_TOGETHER: usize = 8;

pub struct Jobs {
    pool: Pool<Job>,
    pub delay: StandingDelay,
    /// The jobs that begin within this time are reported together.
    turn: Duration,
    foreman: OnceLock<Thread>,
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
            self.foreman.get().into_iter().for_each(Thread::unpark);
        }
    }

    /// The next job, and those that may share its write.
    fn take(&self) -> Option<Vec<Job>> {
        let (first, late) = self.pool.take()?;
        self.delay.observe(late);
        let may_share = |job: &Job| job.is_small_write() && (job.can_wait() || late > BACKLOG);
        let room = if may_share(&first) { MOST_TOGETHER - 1 } else { 0 };
        let more = from_fn(|| self.pool.take_if(may_share)).map(|(job, _)| job);
        Some(once(first).chain(more.take(room)).collect())
    }

    fn nap(&self) {
        thread::park_timeout(NAP);
        self.is_asleep.store(true, SeqCst);
        if self.pool.is_empty() {
            thread::park();
        }
        self.is_asleep.store(false, SeqCst);
    }
}

impl Driver {
    /// Background jobs run at the same priority: one that was preempted in the store would hold up all.
    pub(super) fn staff(
        self: &Arc<Self>,
        name: &str,
        threads: usize,
        jobs: fn(&Driver) -> &Jobs,
    ) -> io::Result<()> {
        let (driver, mut metronome) = (self.clone(), self.beat.metronome(1));
        Builder::new().name(name.into()).spawn(move || {
            let jobs = jobs(&driver);
            jobs.foreman.get_or_init(thread::current);
            while driver.run(jobs) {
                metronome.rest();
                jobs.nap();
            }
        })?;
        for _ in 1..threads {
            let driver = self.clone();
            Builder::new().name(name.into()).spawn(move || {
                while driver.run(jobs(&driver)) {
                    jobs(&driver).pool.wait_until_called();
                }
            })?;
        }
        Ok(())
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
