//! Noticing that a thread has not looked at its sockets for a while, because it was paused or starved.
//!
//! What it reads next may have been sent long ago, and a call that it is working on may have been cancelled since.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorate_protocol::Instant;
use quorate_transport::uptime;

/// How often an event loop notes that it runs.
pub const BEAT_EVERY: Duration = Duration::from_millis(100);
/// A wait that is shorter than this is not noticed. It is part of the margin in `docs/guarantees.md`.
pub const UNNOTICED: Duration = Duration::from_millis(500);
/// A thread that is always too busy to catch up must still get on.
const MAX_BEATS_TO_CATCH_UP: u64 = 5;

/// The last three times that an event loop's timer has fired, oldest first. A pause can come between a look at the
/// sockets and the beat that follows it, and a socket's task can run after the next beat, so only the oldest proves
/// anything.
#[derive(Clone, Copy)]
pub struct Beats([Instant; 3]);

impl Beats {
    /// For an event loop that begins now.
    pub fn begin() -> Beats {
        Beats([uptime(); 3])
    }

    /// Call it once in each [`BEAT_EVERY`].
    pub fn beat(&mut self) {
        self.0 = [self.0[1], self.0[2], uptime()];
    }

    /// Whatever had arrived at the loop's sockets by then has woken its task, and that task has run.
    pub fn attentive_until(self) -> Instant {
        self.0[0]
    }
}

/// A reading of both clocks. The boot clock counts the time for which the machine is suspended, and the clock of
/// timers and of calls' deadlines does not.
#[derive(Clone, Copy)]
struct Clocks {
    monotonic: std::time::Instant,
    boot: Instant,
}

impl Clocks {
    /// They are read in such an order that a pause of the thread between them does not look like a suspension.
    fn read() -> Clocks {
        Clocks { monotonic: std::time::Instant::now(), boot: uptime() }
    }

    /// The boot clock may also run a little fast, as far as leases allow.
    fn show_a_suspension(self) -> bool {
        uptime().since(self.boot) >= self.monotonic.elapsed() * 11 / 10 + UNNOTICED
    }
}

/// What a worker notes at each beat.
#[derive(Clone, Copy)]
struct Watch {
    beats: Beats,
    /// How many beats there have been.
    count: u64,
    clocks: Clocks,
    /// How often the machine had been suspended before those clocks were read.
    suspensions: u64,
}

/// One worker's beats, which other threads may look at.
#[derive(Clone, Default)]
pub struct Attention(Arc<Mutex<Option<Watch>>>);

impl Attention {
    /// That of the worker that calls it.
    pub fn of_this_worker() -> Attention {
        ATTENTION.with(Attention::clone)
    }

    /// [`Beats::attentive_until`] for that worker.
    pub fn until(&self) -> Instant {
        self.0.lock().map_or_else(uptime, |watch| watch.beats.attentive_until())
    }

    fn count(&self) -> u64 {
        self.0.lock().map_or(0, |watch| watch.count)
    }

    fn suspensions(&self) -> u64 {
        self.0.lock().map_or(0, |watch| watch.suspensions + u64::from(watch.clocks.show_a_suspension()))
    }
}

/// Tells whether the machine has been suspended since some moment.
#[derive(Clone)]
pub struct Awake {
    attention: Attention,
    suspensions: u64,
}

impl Awake {
    /// Call it on a worker.
    pub fn from_now() -> Awake {
        let attention = Attention::of_this_worker();
        Awake { suspensions: attention.suspensions(), attention }
    }

    /// Whether the machine has been suspended for long enough to matter.
    pub fn was_interrupted(&self) -> bool {
        self.attention.suspensions() > self.suspensions
    }
}

thread_local! {
    static ATTENTION: Attention = Attention::default();
}

/// Keeps [`attentive_until`] and [`Awake`] up to date on a worker.
pub async fn keep_watch() {
    let (attention, mut beats) = (Attention::of_this_worker(), Beats::begin());
    for count in 0.. {
        // The clocks are read first, so that no suspension falls between two beats' accounts.
        let watch = Watch { beats, count, clocks: Clocks::read(), suspensions: attention.suspensions() };
        *attention.0.lock() = Some(watch);
        tokio::time::sleep(BEAT_EVERY).await;
        beats.beat();
    }
}

/// [`Beats::attentive_until`] for the worker that calls it.
pub fn attentive_until() -> Instant {
    ATTENTION.with(Attention::until)
}

/// Ends at once, unless the thread has just been held up. It then waits until what arrived meanwhile has been noticed.
pub async fn caught_up() {
    wait_a_few_beats(|| uptime().since(attentive_until()) < UNNOTICED).await
}

/// Waits until `has_caught_up`, or until this worker has had enough beats for that.
///
/// It is the worker's beats that count. A call runs only in its connection's rounds, which may be seconds apart on a busy
/// worker, so it must not wait for a round at each beat (bug 966).
pub async fn wait_a_few_beats(has_caught_up: impl Fn() -> bool) {
    let mut first = None;
    for _ in 0..MAX_BEATS_TO_CATCH_UP {
        if has_caught_up() {
            return;
        }
        let count = ATTENTION.with(Attention::count);
        if count >= *first.get_or_insert(count) + MAX_BEATS_TO_CATCH_UP {
            return;
        }
        tokio::time::sleep(BEAT_EVERY).await;
    }
}
