//! The batch window: how a worker rests between turns, so that it finds more to do in each.
//!
//! A packet, a sync and a wake-up each cost about the same whether they carry one request or twenty. The window has
//! two parts, which both run from the start of the last turn, and grow with the worker's load:
//!
//! - During the **light** part, only clients' traffic wakes the worker. Votes, syncs and jobs wait, since a write
//!   takes tens of milliseconds anyway. This costs a read nothing, so it begins at a low load.
//! - During the **deep** part, nothing does. It begins only when there are many requests to gather, or when the
//!   worker or the machine is short of time.
//!
//! An idle worker has neither, and what arrives after a longer silence never waits. `journal/speed/workers.md` has the trials.

use std::cell::{Cell, OnceCell};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{AcqRel, Release};
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, PollFd, PollFlags, epoll, eventfd, poll};

/// The light part grows to this while the worker becomes busy for this share of the time.
const MAX_LIGHT: Duration = Duration::from_micros(1200);
const HAS_WORK: Range<f64> = 0.05..0.2;
/// The deep part grows to its longest over either of these: the node's requests in a second, or the worker's time.
const MANY_REQUESTS: Range<f64> = 5000.0..7500.0;
const NEARLY_FULL: Range<f64> = 0.7..0.9;
/// A turn with this much work in it gains little from more, so the deep part is never longer than that takes to arrive.
const ENOUGH_WORK: Duration = Duration::from_micros(1000);

/// The states of a [`Doorbell`].
const AWAKE: u8 = 0;
const RESTING: u8 = 1;
const RUNG: u8 = 2;

thread_local! {
    static WINDOW: Cell<Window> = const { Cell::new(Window { light: Duration::ZERO, deep: Duration::ZERO }) };
    static TURN_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
    static DOORBELL: OnceCell<Arc<Doorbell>> = const { OnceCell::new() };
}

#[derive(Clone, Copy)]
struct Window {
    light: Duration,
    deep: Duration,
}

/// What ends the light part of one worker's window.
pub(crate) struct Doorbell {
    /// An epoll set of the sockets that carry clients' calls.
    sockets: OwnedFd,
    /// An event that other workers signal, but only while this one rests.
    event: OwnedFd,
    state: AtomicU8,
}

impl Doorbell {
    pub fn new() -> io::Result<Arc<Doorbell>> {
        let sockets = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Arc::new(Doorbell { sockets, event, state: AWAKE.into() }))
    }

    /// Makes it the doorbell of this thread.
    pub fn install(self: Arc<Self>) {
        DOORBELL.with(|own| _ = own.set(self));
    }

    /// Another worker has sent this one some mail.
    pub fn ring(&self) {
        if self.state.swap(RUNG, AcqRel) == RESTING {
            _ = rustix::io::write(&self.event, &1u64.to_ne_bytes());
        }
    }

    /// The worker is about to read its mail.
    pub fn reset(&self) {
        self.state.store(AWAKE, Release);
    }

    /// Waits until the bell is rung or a socket has data, for `limit` at most. The limit makes a missed ring harmless.
    fn wait(&self, limit: Duration) {
        if self.state.swap(RESTING, AcqRel) != RUNG {
            let mut events = [&self.sockets, &self.event].map(|fd| PollFd::new(fd, PollFlags::IN));
            _ = poll(&mut events, Some(&limit.try_into().unwrap_or_default()));
            if !events[1].revents().is_empty() {
                _ = rustix::io::read(&self.event, &mut [0; 8]);
            }
        }
        self.reset();
    }
}

/// Has a socket that carries clients' calls wake this thread's worker even in the light part of its window.
pub fn wake_for(socket: impl AsFd) {
    DOORBELL.with(|doorbell| {
        // If this fails, the socket's calls merely wait for the end of the window.
        let add = |it: &Arc<Doorbell>| {
            epoll::add(&it.sockets, socket, epoll::EventData::new_u64(0), epoll::EventFlags::IN)
        };
        _ = doorbell.get().map(add);
    });
}

/// How far apart this worker's syncs should be. A sync costs several times what a packet does.
pub fn sync_interval() -> Duration {
    let Window { light, deep } = WINDOW.get();
    light.max(deep * 3 / 2)
}

/// Called when the worker has woken.
pub fn begin_turn() {
    let Window { light, deep } = WINDOW.get();
    TURN_BEGAN.set((!light.max(deep).is_zero()).then(Instant::now));
}

/// Called when the worker has nothing left to do. Rests for what is left of the window.
pub fn rest() {
    let (Some(began), Window { light, deep }) = (TURN_BEGAN.take(), WINDOW.get()) else { return };
    if let Some(left) = deep.checked_sub(began.elapsed()) {
        std::thread::sleep(left);
    }
    if let Some(left) = light.checked_sub(began.elapsed()) {
        DOORBELL.with(|doorbell| doorbell.get().into_iter().for_each(|doorbell| doorbell.wait(left)));
    }
}

/// How loaded a worker is.
pub struct Demand {
    /// The share of the time that it has been working.
    pub busy: f64,
    /// The reads and commits that its node would serve in a second, if all workers had as many as this one.
    pub requests_per_second: f64,
    /// How full the machine's cores are, from 0 to 1.
    pub cpu: f64,
}

/// Where `value` lies in a range, from 0 to 1.
pub fn ramp(value: f64, range: Range<f64>) -> f64 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}

/// Gives this thread a window of only a deep part. It is for event loops other than the workers'.
pub fn set(deep: Duration) {
    WINDOW.set(Window { light: Duration::ZERO, deep });
}

/// Moves this worker's window towards what its load calls for. It moves only part of the way, since a longer
/// window lowers the load that asked for it.
pub fn adjust(Demand { busy, requests_per_second, cpu }: Demand, limits: &RangeInclusive<Duration>) {
    let has_work = ramp(busy, HAS_WORK);
    let light = MAX_LIGHT.min(*limits.end()).mul_f64(has_work);
    let need = ramp(requests_per_second, MANY_REQUESTS).max(ramp(busy, NEARLY_FULL)).max(cpu) * has_work;
    let deep = limits.end().mul_f64(need).min(ENOUGH_WORK.div_f64(busy.max(0.01))).max(*limits.start());
    let towards = |now: Duration, wanted: Duration| {
        if now.abs_diff(wanted) < Duration::from_micros(50) { wanted } else { (3 * now + wanted) / 4 }
    };
    let now = WINDOW.get();
    WINDOW.set(Window { light: towards(now.light, light), deep: towards(now.deep, deep) });
}
