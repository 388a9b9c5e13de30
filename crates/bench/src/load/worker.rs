//! Threads that share nothing: each has its own users, connections and record.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use quorate_lab::Region;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;
use tokio::task::spawn_local;

use super::pacer::{Pacer, rest};
use super::{Clock, Count, Due, Measure, Phase, Record, Schedule, Share, Slice};
use crate::client::{Client, Routes, Session};

/// An operation that has not succeeded this long after it was due has failed.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond this many in one worker, operations fail unsent, so that overload cannot exhaust memory.
const MAX_IN_FLIGHT: u32 = 200_000;

/// How this process generates load: its routes, its part of the whole, and its threads.
#[derive(Clone)]
pub struct Generator {
    pub routes: Routes,
    /// The regions whose clients this process plays.
    pub origins: Vec<Region>,
    pub process: Slice,
    pub threads: u32,
    /// Whether its threads get the CPU before the nodes do, where that is permitted.
    pub goes_first: bool,
    /// Whether each thread plays the users of one home, so that most of its calls share packets. That takes a multiple of five threads.
    pub by_home: bool,
    /// What falls due within this time leaves together.
    pub gather: Duration,
}

impl Generator {
    /// Runs `job` on every thread, and adds up their records.
    pub async fn run<F: Future<Output = Result<()>>>(
        &self,
        schedule: &Schedule,
        clock: Clock,
        job: impl Fn(Rc<Worker>) -> F + Send + Sync + 'static,
    ) -> Result<Record> {
        let job = Arc::new(job);
        let (sender, mut results) = tokio::sync::mpsc::channel(self.threads as usize);
        for index in 0..self.threads {
            let (generator, schedule, job, sender) =
                (self.clone(), schedule.clone(), job.clone(), sender.clone());
            std::thread::Builder::new().name(format!("load-{index}")).spawn(move || {
                if generator.goes_first {
                    quorate_lab::prefer_this_thread();
                }
                let worker = Rc::new(Worker::new(generator, index, schedule, clock));
                let _ = sender.blocking_send(worker.clone().work(job(worker)));
            })?;
        }
        drop(sender);
        let mut record = Record::default();
        for _ in 0..self.threads {
            record.merge(results.recv().await.context("a load thread died")??);
        }
        Ok(record)
    }
}

pub struct Worker {
    pub client: Client,
    pub origins: Vec<Region>,
    pub share: Share,
    /// If it has one, it plays only those users of its share who live there. Four other threads play the rest.
    pub home: Option<Region>,
    pub schedule: Schedule,
    pub clock: Clock,
    pub record: RefCell<Record>,
    in_flight: Cell<u32>,
    gather: Duration,
}

impl Worker {
    fn new(generator: Generator, thread: u32, schedule: Schedule, clock: Clock) -> Worker {
        let (home, sharers) =
            if generator.by_home { (Some(Region::ALL[thread as usize % 5]), 5) } else { (None, 1) };
        let thread = Slice { index: thread / sharers, count: generator.threads / sharers };
        // A process that follows a map draws everybody's traffic, and drops that of the other processes' users.
        let process = if generator.routes.map.is_some() { Slice::WHOLE } else { generator.process };
        let share = Share { process, thread };
        let client = Client::new(&generator.routes, share, clock);
        let (record, in_flight) = Default::default();
        Worker {
            client,
            origins: generator.origins,
            share,
            home,
            schedule,
            clock,
            record,
            in_flight,
            gather: generator.gather,
        }
    }

    /// How many threads have its share, itself included.
    pub fn sharers(&self) -> u32 {
        self.home.map_or(1, |_| 5)
    }

    fn work(self: Rc<Self>, job: impl Future<Output = Result<()>>) -> Result<Record> {
        let runtime =
            Builder::new_current_thread().on_thread_park(rest).enable_all().build_local(Default::default())?;
        runtime.block_on(async {
            try_join_all(self.origins.iter().map(|&region| self.client.warm(region))).await?;
            job.await
        })?;
        Ok(self.record.take())
    }

    /// Calls `arrive` at the moments of a Poisson process, whatever has become of earlier arrivals.
    /// `rate` is this worker's, a second.
    pub async fn offer(
        &self,
        mut random: fastrand::Rng,
        rate: impl Fn(&Phase) -> f64,
        mut arrive: impl FnMut(Due, &mut fastrand::Rng),
    ) -> Result<()> {
        let mut pacer = Pacer::new(self.gather)?;
        for (phase, first, details) in self.schedule.spans() {
            let (rate, end) = (rate(details), f64::from(first + details.seconds));
            // It draws the arrivals of all regions, and drops those that it does not play.
            pacer.expect(rate * self.origins.len() as f64 / Region::ALL.len() as f64);
            let mut now = f64::from(first);
            loop {
                now += (1.0 - random.f64()).ln().abs() / rate;
                if !(0.0..end).contains(&now) {
                    break;
                }
                let since_start = Duration::from_secs_f64(now);
                let at = self.clock.start + since_start;
                pacer.until(at).await?;
                arrive(Due { at, phase, since_start }, &mut random);
            }
        }
        Ok(())
    }

    /// An operation that is due at this moment, unless the schedule has ended.
    pub fn due_now(&self) -> Option<Due> {
        let at = std::time::Instant::now();
        let since_start = at.saturating_duration_since(self.clock.start);
        let is_running =
            |&(_, first, phase): &(_, u32, &Phase)| since_start.as_secs() < u64::from(first + phase.seconds);
        self.schedule.spans().find(is_running).map(|(phase, ..)| Due { at, phase, since_start })
    }

    /// Starts an operation, which is a failure of `measure` if there is no room for it.
    pub fn launch(
        self: &Rc<Self>,
        due: Due,
        measure: Measure,
        origin: Region,
        operation: impl Future + 'static,
    ) {
        if self.in_flight.get() >= MAX_IN_FLIGHT {
            return self.record.borrow_mut().time(due, measure, origin, None);
        }
        self.in_flight.update(|count| count + 1);
        let worker = self.clone();
        let operation = Box::pin(operation);
        spawn_local(async move {
            worker.record.borrow_mut().time(due, Measure::Lateness, origin, Some(due.at.elapsed()));
            operation.await;
            worker.in_flight.update(|count| count - 1);
        });
    }

    /// Waits for the schedule's end, and for every operation's.
    pub async fn drain(&self) -> Result<()> {
        let end = self.clock.at(self.schedule.seconds());
        tokio::time::sleep_until(end.into()).await;
        while self.in_flight.get() > 0 {
            ensure!(
                end.elapsed() < 6 * OPERATION_TIMEOUT,
                "the load generator is overwhelmed; give it more threads"
            );
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        self.record.borrow_mut().client_cpu = clock_gettime(ClockId::ThreadCPUTime).try_into()?;
        Ok(())
    }

    pub fn session(&self, origin: Region, user: u32, due: Due) -> Session<'_> {
        Session::new(&self.client, origin, user, due.at + OPERATION_TIMEOUT)
    }

    /// For work that is not timed, such as the preload and the audit.
    pub fn patient_session(&self, origin: Region) -> Session<'_> {
        Session::new(&self.client, origin, 0, std::time::Instant::now() + 12 * OPERATION_TIMEOUT)
    }

    /// An audit that cannot be finished fails the run, but what was measured is still reported.
    pub fn note_audit(&self, audit: Result<()>) {
        self.record.borrow_mut().audit_failure = audit.err().map(|error| format!("{error:#}"));
    }

    /// Notes an operation's calls, and the aborts and errors that it met on its way.
    pub fn note_setbacks(&self, due: Due, origin: Region, session: &Session) {
        let mut record = self.record.borrow_mut();
        record.count(due, Count::Calls, origin, session.calls);
        record.count(due, Count::Aborts, origin, session.aborts);
        record.count(due, Count::Errors, origin, session.errors.len() as u64);
        session.errors.iter().for_each(|status| record.error(status));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_cover_the_nodes_evenly() {
        let mut hits = [0; 7];
        for (process, thread, step) in (0..3 * 2 * 70).map(|n| (n % 3, n / 3 % 2, n / 6)) {
            let share = Share {
                process: Slice { index: process, count: 3 },
                thread: Slice { index: thread, count: 2 },
            };
            hits[share.place((f64::from(step) + 0.5) / 70.0, 7)] += 1;
        }
        assert_eq!(hits, [60; 7]);
    }
}
