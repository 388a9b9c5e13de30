//! The protocol's [`Host`] behind one lock, and its effects carried out.
//!
//! Whichever thread has an event takes the lock and delivers it, so no event changes threads on
//! its way in. Under the lock, effects are only sorted. Wake-ups, loads and the encoding of large
//! messages come after it.

mod counter;
mod jobs;
mod long_jobs;
mod threads;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

pub use counter::Counter;
use jobs::Jobs;
use long_jobs::LongJobs;
use parking_lot::{Condvar, Mutex};
use quorate_protocol::{
    Answer, Done, Host, Instant, Job, Lane, MAJORITY, Message, NodeId, REGIONS, RegionSet, Shard, Ticket,
};
use quorate_storage::Store;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot, watch};

use crate::beat::Beat;
use crate::clock;
use crate::debts::Neighbours;
use crate::net::session::Session;
use crate::throttle::StandingDelay;

/// The host's lock and the wake-ups after it cost as much as a small job, so background jobs share them.
const BULK_TURN: Duration = Duration::from_millis(1);

pub struct Driver {
    core: Mutex<Core>,
    pub store: Arc<Store>,
    beat: Arc<Beat>,
    batch_ready: Condvar,
    /// Also notified by a halt, after which no batch is synced.
    batch_synced: Condvar,
    alarm_moved: Notify,
    foreground: Jobs,
    background: Jobs,
    pub long_jobs: LongJobs,
    pub neighbours: Arc<Neighbours>,
    sync_delay: StandingDelay,
    /// How often each shard has been released.
    releases: Vec<AtomicU32>,
    halted: AtomicBool,
    failure: watch::Sender<Option<quorate_storage::Error>>,
}

struct Core {
    host: Host,
    sessions: FxHashMap<NodeId, Arc<Session>>,
    waiting: FxHashMap<Ticket, oneshot::Sender<Answer>>,
    last_ticket: u64,
    /// When the timer will next look at the host.
    alarm: Instant,
    writer_waits: bool,
}

/// What is left to do once the lock is released.
#[derive(Default)]
struct Effects {
    streams: Vec<Arc<Session>>,
    bulk: Vec<(Arc<Session>, Message)>,
    answers: Vec<(oneshot::Sender<Answer>, Answer)>,
    jobs: Vec<Job>,
    wake_writer: bool,
    wake_timer: bool,
}

enum Asked {
    Answered(Answer),
    Waiting(oneshot::Receiver<Answer>),
}

impl Driver {
    pub fn new(
        host: Host,
        store: Arc<Store>,
        beat: Arc<Beat>,
        neighbours: Arc<Neighbours>,
        shards: u16,
    ) -> Arc<Driver> {
        let core = Core {
            host,
            sessions: FxHashMap::default(),
            waiting: FxHashMap::default(),
            last_ticket: 0,
            alarm: Instant::default(),
            writer_waits: false,
        };
        Arc::new(Driver {
            core: Mutex::new(core),
            store,
            batch_ready: Condvar::new(),
            batch_synced: Condvar::new(),
            alarm_moved: Notify::new(),
            foreground: Jobs::new(beat.clone(), Duration::ZERO),
            background: Jobs::new(beat.clone(), BULK_TURN),
            long_jobs: LongJobs::new(neighbours.clone()),
            neighbours,
            beat,
            sync_delay: StandingDelay::default(),
            releases: (0..shards).map(|_| AtomicU32::new(0)).collect(),
            halted: false.into(),
            failure: watch::Sender::new(None),
        })
    }

    pub fn look<R>(&self, look: impl FnOnce(&Host, Instant) -> R) -> R {
        let core = self.core.lock();
        look(&core.host, clock::now())
    }

    pub fn act<R>(&self, act: impl FnOnce(&mut Host, Instant) -> R) -> R {
        self.with(|core, now| act(&mut core.host, now))
    }

    /// Gives the host a request, and waits for its answer.
    pub async fn ask(&self, request: impl FnOnce(&mut Host, Instant, Ticket)) -> Answer {
        let asked = self.with(|core, now| {
            if self.is_halted() {
                return Asked::Answered(Answer::Elsewhere);
            }
            core.last_ticket += 1;
            let ticket = Ticket(core.last_ticket);
            request(&mut core.host, now, ticket);
            if let Some((_, answer)) = core.host.output().answers.pop_if(|(answered, _)| *answered == ticket)
            {
                return Asked::Answered(answer);
            }
            let (sender, receiver) = oneshot::channel();
            core.waiting.insert(ticket, sender);
            Asked::Waiting(receiver)
        });
        match asked {
            Asked::Answered(answer) => answer,
            Asked::Waiting(answer) => answer.await.unwrap_or(Answer::Unavailable { silent: RegionSet::NONE }),
        }
    }

    pub fn link_up(&self, session: &Arc<Session>) {
        self.with(|core, now| {
            core.sessions.insert(session.peer, session.clone());
            core.host.link_up(now, session.peer);
        });
    }

    pub fn link_down(&self, peer: NodeId) {
        self.with(|core, now| {
            core.sessions.remove(&peer);
            core.host.link_down(now, peer);
        });
    }

    /// Messages of a session that has ended are dropped.
    pub fn receive(&self, session: &Arc<Session>, messages: impl Iterator<Item = Message>) {
        self.with(|core, now| {
            if core.sessions.get(&session.peer).is_some_and(|live| Arc::ptr_eq(live, session)) {
                messages.for_each(|message| core.host.receive(now, session.peer, message));
            }
        });
    }

    /// Deletes a shard, unless the host refuses.
    pub fn release(&self, shard: Shard) {
        self.act(|host, now| {
            self.releases[usize::from(shard.0)].fetch_add(host.release(now, shard).into(), SeqCst)
        });
    }

    /// If this is the same after a view was taken as before the host allowed the read, the view
    /// does not show a shard that has been deleted.
    pub fn tenure(&self, shard: Shard) -> u32 {
        self.releases[usize::from(shard.0)].load(SeqCst)
    }

    /// The shortest wait for a job thread since the last call.
    pub fn job_delay(&self) -> Option<Duration> {
        self.foreground.delay.take()
    }

    /// The shortest write to the disk since the last call.
    pub fn sync_delay(&self) -> Option<Duration> {
        self.sync_delay.take()
    }

    /// Bytes that wait to be sent, to the region that completes the least congested majority.
    pub fn majority_backlog(&self) -> usize {
        let mut backlogs = [None; REGIONS];
        for session in self.core.lock().sessions.values() {
            let backlog = &mut backlogs[session.peer.region.index()];
            *backlog = Some(session.stream.backlog()).max(*backlog);
        }
        backlogs.sort_unstable();
        backlogs.into_iter().flatten().nth(MAJORITY - 2).unwrap_or(0)
    }

    /// Takes this node's seats out of service for the rest of this process's life. It goes on
    /// passing requests to other regions.
    pub fn halt(&self, error: quorate_storage::Error) {
        if !self.halted.swap(true, SeqCst) {
            tracing::error!(%error, "this node's seats are out of service until it has restarted itself");
            self.core.lock().waiting.clear();
            self.failure.send_replace(Some(error));
            self.batch_synced.notify_all();
        }
    }

    pub fn is_halted(&self) -> bool {
        self.halted.load(SeqCst)
    }

    pub fn failure(&self) -> watch::Receiver<Option<quorate_storage::Error>> {
        self.failure.subscribe()
    }

    fn with<R>(&self, act: impl FnOnce(&mut Core, Instant) -> R) -> R {
        let (result, mut loaded) = self.step(act);
        while !loaded.is_empty() {
            loaded = self.step(|core, now| loaded.into_iter().for_each(|done| core.host.done(now, done))).1;
        }
        result
    }

    /// Also returns the results of the loads that the cache could serve.
    fn step<R>(&self, act: impl FnOnce(&mut Core, Instant) -> R) -> (R, Vec<Done>) {
        let mut core = self.core.lock();
        // Read under the lock, so that the host never sees time go backwards.
        let result = act(&mut core, clock::now());
        let effects = core.drain();
        drop(core);

        if effects.wake_writer {
            self.batch_ready.notify_one();
        }
        if effects.wake_timer {
            self.alarm_moved.notify_one();
        }
        for (session, message) in effects.bulk {
            session.send_bulk(message);
        }
        effects.streams.iter().for_each(|session| session.stream.wake());
        for (waiter, answer) in effects.answers {
            let _ = waiter.send(answer);
        }
        (result, self.dispatch(effects.jobs))
    }

    fn dispatch(&self, jobs: Vec<Job>) -> Vec<Done> {
        let mut loaded = Vec::new();
        for job in jobs.into_iter().filter(|_| !self.is_halted()) {
            // A project needs this node's votes even if none of its clients is in this region.
            self.neighbours.note(job.tenant());
            if let Some(tenant) = job.long_for() {
                self.long_jobs.add(tenant, job, std::time::Instant::now());
            } else if job.is_background() {
                self.background.add(job);
            } else if let Some(Ok(done)) = job.is_load().then(|| job.clone().run(&self.store.cached())) {
                loaded.push(done);
            } else {
                self.foreground.add(job);
            }
        }
        loaded
    }
}

impl Core {
    fn drain(&mut self) -> Effects {
        let mut effects = Effects::default();
        let output = self.host.output();
        for (peer, lane, message) in output.messages.drain(..) {
            let Some(session) = self.sessions.get(&peer) else { continue };
            match lane {
                Lane::Stream => effects.streams.extend(session.push_stream(message).then(|| session.clone())),
                Lane::Bulk => effects.bulk.push((session.clone(), message)),
            }
        }
        for (ticket, answer) in output.answers.drain(..) {
            effects.answers.extend(self.waiting.remove(&ticket).map(|waiter| (waiter, answer)));
        }
        effects.jobs = std::mem::take(&mut output.jobs);

        effects.wake_writer = self.writer_waits && self.host.has_batch();
        self.writer_waits &= !effects.wake_writer;
        let deadline = self.host.deadline();
        effects.wake_timer = deadline < self.alarm;
        self.alarm = self.alarm.min(deadline);
        effects
    }
}
