//! What is done about a clock that stands still, as that of a paused virtual machine does.
//!
//! A node cannot see that by itself, so it needs a clock that has gone on. Its peers' clocks show it afterwards
//! ([`Yardstick`]), and a gateway's clock protects a read at once ([`ReadStamp`]).
//! journal/bugs/bug-1400-a-stopped-clock.md has the argument.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Instant;

/// A clock may lose this much time without consequences.
const TOLERATED: Duration = Duration::from_millis(250);

/// A random name for one boot of one machine. Readings of a clock can be compared only within it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClockName(pub u32);

/// Time that has passed at a peer, and not on this node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LostTime {
    /// It was lost after this node's clock showed this.
    pub since: Instant,
    /// How much it is at least, including what has been reported before.
    pub span: Duration,
}

/// Holds this node's clock against one peer's. Where [`PeerClock`](crate::PeerClock) knows the least that the peer's
/// clock can show, this knows the most, so no delay on the way looks like lost time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Yardstick {
    name: ClockName,
    mark: Option<Mark>,
}

/// The peer's clock showed at most `theirs` when this node's showed `ours`.
#[derive(Clone, Copy, Debug)]
struct Mark {
    theirs: Instant,
    ours: Instant,
    /// The time that is known to have been lost since.
    lost: Duration,
}

impl Mark {
    /// The most that the peer's clock can show by `now`, if it was 5% faster until `drifts_until`.
    fn at_most(self, now: Instant, drifts_until: Instant) -> Instant {
        let span = now.since(self.ours) + drifts_until.since(self.ours) / 20;
        Instant(self.theirs.0.saturating_add(micros(span.saturating_add(self.lost))))
    }
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}

impl Yardstick {
    /// Says which clock the next readings are from.
    pub fn follow(&mut self, name: ClockName) {
        if name != self.name {
            *self = Yardstick { name, mark: None };
        }
    }

    /// Takes in a reading that the peer took after this node had `asked` for it.
    pub fn mark(&mut self, reading: Instant, asked: Instant) {
        if self.mark.is_none_or(|mark| reading <= mark.at_most(asked, asked)) {
            self.mark = Some(Mark { theirs: reading, ours: asked, lost: Duration::ZERO });
        }
    }

    /// Looks whether a reading that has arrived by `now` is further on than it can be. If so, it returns the time that
    /// has been lost, and the part of that which is news.
    ///
    /// Drift explains a difference only until `drifts_until`. After a long silence it could explain any pause.
    pub fn check(
        &self,
        reading: Instant,
        now: Instant,
        drifts_until: Instant,
    ) -> Option<(LostTime, Duration)> {
        let mark = self.mark?;
        let news = reading.since(mark.at_most(now, drifts_until));
        (news > TOLERATED)
            .then(|| (LostTime { since: mark.ours, span: mark.lost.saturating_add(news) }, news))
    }

    /// Takes note of lost time that has been dealt with, so that it is not news again.
    pub fn allow_for(&mut self, lost: Duration) {
        self.mark.iter_mut().for_each(|mark| mark.lost = mark.lost.saturating_add(lost));
    }
}

/// What the sender of a current read knows about the node's clock, by a clock of its own.
///
/// A grant counts for the read only if its ping was sent after the reading, and it lasts beyond the reading by more
/// than the time that has elapsed. A pause of the node's clock then lies within that time, or before the ping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadStamp {
    /// A reading of the node's clock. One that is younger than the last pings only makes the read take a barrier.
    pub reading: Instant,
    /// The time from when the sender asked for that reading until the read began.
    pub elapsed: Duration,
}

impl ReadStamp {
    /// Nobody has stamped the read, so it takes a barrier, unless the node [trusts its own clock](crate::Settings::trusts_own_clock).
    pub const NONE: ReadStamp = ReadStamp { reading: Instant(0), elapsed: Duration::ZERO };
    /// The read relies on no clock, and so on no lease.
    pub const BARRIER: ReadStamp = ReadStamp { reading: Instant(u64::MAX), elapsed: Duration::ZERO };

    /// The stamp for which a grant counts only if it does for both of these.
    #[must_use]
    pub fn and(self, other: ReadStamp) -> ReadStamp {
        match (self, other) {
            (ReadStamp::NONE, only) | (only, ReadStamp::NONE) => only,
            _ => {
                let reading = self.reading.max(other.reading);
                ReadStamp { reading, elapsed: self.latest_start().max(other.latest_start()).since(reading) }
            }
        }
    }

    /// The most that the node's clock would have shown when the read began, had it never stopped since the reading.
    pub(crate) fn latest_start(self) -> Instant {
        let elapsed = micros(self.elapsed);
        Instant(self.reading.0.saturating_add(elapsed).saturating_add(elapsed.div_ceil(20)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant(millis * 1000)
    }

    fn lost(yardstick: &Yardstick, theirs: u64, ours: u64) -> Option<u128> {
        yardstick.check(at(theirs), at(ours), at(ours)).map(|(lost, _)| lost.span.as_millis())
    }

    #[test]
    fn a_pause_is_reported_once_and_neither_drift_nor_a_reboot_is_taken_for_one() {
        let mut yardstick = Yardstick::default();
        yardstick.mark(at(7000), at(1000));
        assert_eq!(lost(&yardstick, 7000 + 105_000, 1000 + 100_000), None);
        assert_eq!(lost(&yardstick, 19_000, 1000), Some(12_000));
        yardstick.allow_for(Duration::from_secs(12));
        assert_eq!(lost(&yardstick, 19_000, 1000), None);
        assert_eq!(lost(&yardstick, 20_000, 1000), Some(13_000));
        yardstick.follow(ClockName(1));
        assert_eq!(lost(&yardstick, 20_000, 1000), None);
    }

    #[test]
    fn short_pauses_add_up_and_a_late_answer_hides_none() {
        let mut yardstick = Yardstick::default();
        yardstick.mark(at(7000), at(1000));
        assert_eq!(lost(&yardstick, 7200, 1000), None);
        yardstick.mark(at(7200), at(1000));
        assert_eq!(lost(&yardstick, 7400, 1000), Some(400));
    }

    #[test]
    fn a_pause_that_one_of_two_stamps_has_missed_still_counts() {
        let stamp =
            |reading, elapsed| ReadStamp { reading: at(reading), elapsed: Duration::from_millis(elapsed) };
        let (paused, awake) = (stamp(7100, 500), stamp(7000, 4000));
        assert_eq!([paused.and(awake), awake.and(paused)], [stamp(7100, 4100); 2]);
        assert_eq!([awake.and(ReadStamp::NONE), awake.and(ReadStamp::BARRIER)], [awake, ReadStamp::BARRIER]);
    }

    #[test]
    fn no_stamp_overflows() {
        assert_eq!(ReadStamp { reading: at(1), elapsed: Duration::MAX }.latest_start(), Instant(u64::MAX));
    }
}
