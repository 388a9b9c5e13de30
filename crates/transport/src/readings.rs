//! Readings of one node's boot clock, and what calls carry because of them.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_protocol::{Instant, PeerClock, ReadStamp};

/// A read is stamped with a reading of at least this age, since only a lease that was asked for after it counts.
const STAMP_AGE: Duration = Duration::from_millis(500);

/// A reading that a gateway or another node has asked for.
#[derive(Clone, Copy)]
pub struct Reading {
    /// What the node's clock showed.
    pub theirs: Instant,
    /// The caller's clock before that.
    pub asked: Instant,
    /// The caller's clock afterwards.
    pub arrived: Instant,
}

/// The recent readings of one process, in the order of their arrival.
#[derive(Default)]
pub struct Readings(VecDeque<Reading>);

impl Readings {
    /// Takes in a reading, and drops those that no stamp will use.
    pub fn add(&mut self, reading: Reading) {
        while self.0.get(1).is_some_and(|second| reading.arrived.since(second.arrived) >= STAMP_AGE) {
            self.0.pop_front();
        }
        self.0.push_back(reading);
    }

    /// The stamp of a read that has begun by `now`.
    pub fn stamp(&self, now: Instant) -> ReadStamp {
        let old_enough = self.0.iter().rfind(|reading| now.since(reading.arrived) >= STAMP_AGE);
        old_enough
            .map_or(ReadStamp::BARRIER, |it| ReadStamp { reading: it.theirs, elapsed: now.since(it.asked) })
    }

    /// A time that the node's clock will have reached when the gateway's shows `ours`. Only the last reading counts,
    /// because an earlier one says too much of a clock that has stood still since.
    pub fn translate(&self, ours: Instant) -> Instant {
        self.0
            .back()
            .map_or(Instant(0), |last| PeerClock::hear(None, last.theirs, last.arrived).at_least(ours))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant(millis * 1000)
    }

    /// The node's clock stands still for three seconds, between the second reading and its arrival.
    #[test]
    fn a_standstill_counts_in_a_stamp_and_extends_no_later_deadline() {
        let mut readings = Readings::default();
        readings.add(Reading { theirs: at(7000), asked: at(1000), arrived: at(1000) });
        assert_eq!(readings.stamp(at(1499)), ReadStamp::BARRIER);
        readings.add(Reading { theirs: at(7100), asked: at(1100), arrived: at(4100) });
        let stamp =
            |reading, elapsed| ReadStamp { reading: at(reading), elapsed: Duration::from_millis(elapsed) };
        assert_eq!([4200, 4600].map(|now| readings.stamp(at(now))), [stamp(7000, 3200), stamp(7100, 3500)]);
        assert_eq!(readings.translate(at(5100)), at(8050));
    }
}
