//! Noticing that a thread has not looked at its sockets for a while, because it was paused or starved.
//!
//! What it reads next may have been sent long ago, and a call that it is working on may have been cancelled since.

use std::cell::Cell;
use std::time::Duration;

use quorate_protocol::Instant;

use crate::uptime;

/// How often an event loop notes that it runs.
pub const BEAT_EVERY: Duration = Duration::from_millis(100);
/// A wait that is shorter than this is not noticed. It is part of the margin in `docs/guarantees.md`.
pub const UNNOTICED: Duration = Duration::from_millis(500);
/// A thread that is always too busy to catch up must still get on.
pub const MAX_BEATS_TO_CATCH_UP: usize = 5;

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

thread_local! {
    static BEATS: Cell<Option<Beats>> = const { Cell::new(None) };
}

/// Keeps [`attentive_until`] up to date on a worker.
pub(crate) async fn keep_watch() {
    let mut beats = Beats::begin();
    loop {
        BEATS.set(Some(beats));
        tokio::time::sleep(BEAT_EVERY).await;
        beats.beat();
    }
}

/// [`Beats::attentive_until`] for the worker that calls it.
pub fn attentive_until() -> Instant {
    BEATS.get().map_or_else(uptime, Beats::attentive_until)
}

/// Ends at once, unless the thread has just been held up. It then waits until what arrived meanwhile has been noticed.
pub async fn caught_up() {
    for _ in 0..MAX_BEATS_TO_CATCH_UP {
        if uptime().since(attentive_until()) < UNNOTICED {
            return;
        }
        tokio::time::sleep(BEAT_EVERY).await;
    }
}
