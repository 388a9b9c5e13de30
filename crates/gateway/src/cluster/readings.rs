//! Readings of one node's boot clock, and what calls carry because of them.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_protocol::{Instant, PeerClock};

/// A read is stamped with a reading of at least this age, since only a lease that was asked for after it counts.
const STAMP_AGE: Duration = Duration::from_millis(500);

/// The node's clock showed `theirs` at some moment between `asked` and `arrived` by the gateway's.
#[derive(Clone, Copy)]
pub struct Reading {
    pub theirs: Instant,
    #[expect(dead_code)]
    pub asked: Instant,
    pub arrived: Instant,
}

/// The recent readings of one process, in the order of their arrival.
#[derive(Default)]
pub struct Readings(VecDeque<Reading>);

impl Readings {
    pub fn add(&mut self, reading: Reading) {
        while self.0.get(1).is_some_and(|second| reading.arrived.since(second.arrived) >= STAMP_AGE) {
            self.0.pop_front();
        }
        self.0.push_back(reading);
    }

    /// A time that the node's clock will have reached when the gateway's shows `ours`. Only the last reading counts,
    /// because an earlier one says too much of a clock that has stood still since.
    pub fn translate(&self, ours: Instant) -> Instant {
        self.0
            .back()
            .map_or(Instant(0), |last| PeerClock::hear(None, last.theirs, last.arrived).at_least(ours))
    }
}
