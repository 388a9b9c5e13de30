//! Readings of one node's boot clock, and what calls carry because of them.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_protocol::{Instant, PeerClock, ReadStamp};

/// A read is stamped with a reading of at least this age, since only a lease that was asked for after it counts.
const STAMP_AGE: Duration = Duration::from_millis(500);

/// A clock that loses more than this between two readings, beyond its drift, has stood still.
const MAX_LOSS: Duration = Duration::from_millis(100);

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

/// The recent readings of one process.
#[derive(Default)]
pub struct Readings {
    /// In the order of their arrival.
    recent: VecDeque<Reading>,
    /// The caller's time from which the node's clock has been seen to run.
    runs_since: Instant,
}

impl Readings {
    /// Takes in a reading, and drops those that no stamp will use.
    pub fn add(&mut self, reading: Reading) {
        let has_run = |last: &Reading| {
            reading.theirs.since(last.theirs) + MAX_LOSS >= reading.asked.since(last.arrived) * 9 / 10
        };
        // A standstill between a ping and its pong shows only between the readings before and after that one.
        let earlier = self.recent.iter().find(|it| it.arrived >= self.runs_since);
        if !(self.recent.back().is_some_and(has_run) && earlier.is_some_and(has_run)) {
            self.runs_since = reading.arrived;
        }
        while self.recent.get(1).is_some_and(|second| reading.asked.since(second.arrived) >= STAMP_AGE) {
            self.recent.pop_front();
        }
        self.recent.push_back(reading);
    }

    /// The stamp of a read that has begun by `now`.
    pub fn stamp(&self, now: Instant) -> ReadStamp {
        let old_enough = self.recent.iter().rfind(|reading| now.since(reading.arrived) >= STAMP_AGE);
        old_enough
            .map_or(ReadStamp::BARRIER, |it| ReadStamp { reading: it.theirs, elapsed: now.since(it.asked) })
    }

    /// How much of the `span` that ends `now` the node's clock has been seen to run through. The node measures a limit on its lag by
    /// that clock, so any more would hide a pause from it (bug 5702).
    pub fn seen_of(&self, span: Duration, now: Instant) -> Duration {
        let unseen = self.recent.back().map_or(Duration::MAX, |last| now.since(last.asked));
        span.min(now.since(self.runs_since) * 9 / 10).saturating_sub(unseen)
    }

    /// A time that the node's clock will have reached when the gateway's shows `ours`. Only the last reading counts,
    /// because an earlier one says too much of a clock that has stood still since.
    pub fn translate(&self, ours: Instant) -> Instant {
        self.recent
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

    #[test]
    fn only_the_time_between_readings_of_a_running_clock_counts_as_seen() {
        let (mut readings, long) = (Readings::default(), Duration::from_secs(60));
        assert_eq!(readings.seen_of(long, at(1000)), Duration::ZERO);
        let mut seen_after = |theirs, ours, now| {
            readings.add(Reading { theirs: at(theirs), asked: at(ours), arrived: at(ours) });
            readings.seen_of(long, at(now)).as_millis()
        };
        assert_eq!(seen_after(7000, 1000, 1500), 0);
        assert_eq!(seen_after(17_000, 11_000, 11_000), 9000);
        assert_eq!(seen_after(18_000, 12_000, 21_000), 9000, "it may have stood still since");
        assert_eq!(seen_after(18_100, 22_000, 22_000), 0, "it has");
        assert_eq!(seen_after(19_100, 23_000, 23_000), 900);
    }

    /// Bug 11704. The second reading is asked for before a standstill of eight seconds, and taken after it.
    #[test]
    fn a_ping_that_spans_a_standstill_does_not_hide_it() {
        let mut readings = Readings::default();
        let seen =
            [(7000, 1000, 1000), (7050, 1040, 9050), (7090, 9090, 9090)].map(|(theirs, asked, arrived)| {
                readings.add(Reading { theirs: at(theirs), asked: at(asked), arrived: at(arrived) });
                readings.seen_of(Duration::from_secs(60), at(arrived)).as_millis()
            });
        assert_eq!(seen, [0; 3]);
    }
}
