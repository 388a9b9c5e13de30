//! The batch window: the shortest time from the start of one of a worker's turns to the start of the next.
//!
//! A packet, a sync and a wake-up each cost about the same whether they carry one request or twenty. So a loaded
//! worker rests for a moment before it looks at its sockets again, and then finds more there. A worker with little
//! to do has no window, and work that arrives after a longer silence never waits. `journal/workers.md` has the trials.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

thread_local! {
    static LENGTH: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static TURN_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// This worker's window.
pub fn length() -> Duration {
    LENGTH.get()
}

/// Called when the worker has woken.
pub fn begin_turn() {
    TURN_BEGAN.set((!length().is_zero()).then(Instant::now));
}

/// Called when the worker has nothing left to do. Sleeps for what is left of the window.
pub fn rest() {
    if let Some(left) = TURN_BEGAN.take().and_then(|began| length().checked_sub(began.elapsed())) {
        std::thread::sleep(left);
    }
}

fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}

/// Moves this worker's window towards what its load calls for. It moves only part of the way, since a longer
/// window lowers the load that asked for it. `busy` is the share of the time that the worker has been working,
/// and `cpu` says how full the machine's cores are, from 0 to 1.
pub fn adjust(busy: f64, cpu: f64, limits: &RangeInclusive<Duration>) {
    let (low, high, work) = (knob("Q_LOW", 0.2), knob("Q_HIGH", 0.5), knob("Q_WORK", 400.0));
    let load = ((busy - low) / (high - low)).clamp(0.0, 1.0).max(if busy > 0.05 { cpu } else { 0.0 });
    let enough = Duration::from_secs_f64(work / 1e6 / busy.max(0.01));
    let wanted = limits.end().mul_f64(load).min(enough).max(*limits.start());
    let next = (3 * length() + wanted) / 4;
    LENGTH.set(if next < Duration::from_micros(20) { wanted } else { next });
}
