//! Delays that no call can see for itself: a thread that was kept from running, and a sync that was late.
//!
//! Each is a sum that only grows. A call reads it before and after a wait, and so learns how much of that wait it explains.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::ledger;
use crate::waits::micros;

/// Timers are as coarse as this, together with the batch window.
const PULSE_SLACK: Duration = Duration::from_millis(4);
/// A sound disk syncs within this time.
const SYNC_SLACK: Duration = Duration::from_millis(10);

thread_local! {
    /// For how long this thread was late at its past pulses, in microseconds.
    static LATE: Cell<u64> = const { Cell::new(0) };
    /// When its next pulse counts as late.
    static DUE: Cell<Option<Instant>> = const { Cell::new(None) };
    /// When it was last late.
    static LAST_LATE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// For how long the past syncs were late, in microseconds, and when the one that is in progress began.
static SYNCS: Mutex<(u64, Option<Instant>)> = Mutex::new((0, None));

/// Takes note that this thread's timer has fired `now`, and will again after an `interval`. Returns how late it was.
pub fn note_pulse(now: Instant, interval: Duration) -> Duration {
    let late = DUE.replace(Some(now + interval + PULSE_SLACK)).map_or(Duration::ZERO, |due| now - due);
    if !late.is_zero() {
        LATE.set(LATE.get() + micros(late));
        LAST_LATE.set(Some(now));
    }
    late
}

/// For how long this thread has ever been late, in microseconds. A pulse that has yet to run counts too.
pub(crate) fn of_thread(now: Instant) -> u64 {
    LATE.get() + DUE.get().map_or(0, |due| micros(now - due))
}

/// Whether this thread is only now getting to what arrived while it was late.
pub fn is_thread_late() -> bool {
    let now = Instant::now();
    DUE.get().is_some_and(|due| now > due) || LAST_LATE.get().is_some_and(|at| now < at + PULSE_SLACK)
}

/// For how long this process's syncs have ever been late, in microseconds. One that is in progress counts too.
pub(crate) fn of_disk() -> u64 {
    let (late, began) = *SYNCS.lock();
    late + began.map_or(0, |began| micros(began.elapsed().saturating_sub(SYNC_SLACK)))
}

/// For how long the sync that is in progress has lasted.
pub(crate) fn pending_sync() -> Duration {
    SYNCS.lock().1.map_or(Duration::ZERO, |began| began.elapsed())
}

/// Times a sync of the vote log.
pub fn time_sync<T>(sync: impl FnOnce() -> T) -> T {
    let began = *SYNCS.lock().1.insert(Instant::now());
    let (result, took) = (sync(), began.elapsed());
    let mut syncs = SYNCS.lock();
    *syncs = (syncs.0 + micros(took.saturating_sub(SYNC_SLACK)), None);
    drop(syncs);
    ledger::note_sync(took);
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_counts_once_whether_or_not_the_pulse_has_run_since() {
        let began = Instant::now();
        let (at, interval) = (|ms| began + Duration::from_millis(ms), Duration::from_millis(20));
        assert!(note_pulse(at(0), interval).is_zero() && note_pulse(at(23), interval).is_zero());
        assert_eq!(of_thread(at(147)), 100_000);
        assert_eq!(note_pulse(at(147), interval).as_millis(), 100);
        assert_eq!(of_thread(at(150)), 100_000);
    }
}
