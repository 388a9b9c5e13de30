//! Telling another node of a deadline, so that no delay on the way can extend it.

use crate::Instant;

/// What is known of another node's clock: it showed at least `theirs` when this node's showed `ours`.
///
/// Any reading that the peer sends says that much, however long it took to arrive. What the two clocks show does
/// not matter. Their rates must be within 5% of each other.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    theirs: Instant,
    ours: Instant,
}

impl PeerClock {
    /// Takes in a reading of the peer's clock that has arrived by `now`. What was `known` before is kept if it says
    /// more, as it does when the reading was held up.
    pub fn hear(known: Option<PeerClock>, reading: Instant, now: Instant) -> PeerClock {
        known
            .filter(|known| known.at_least(now) > reading)
            .unwrap_or(PeerClock { theirs: reading, ours: now })
    }

    /// When the reading arrived. The older it is, the earlier [`PeerClock::at_least`] has to be.
    pub fn heard_at(self) -> Instant {
        self.ours
    }

    /// A reading that the peer's clock will have reached by the time that this node's shows `moment`.
    pub fn at_least(self, moment: Instant) -> Instant {
        match moment.0.checked_sub(self.ours.0) {
            Some(span) => Instant(self.theirs.0.saturating_add(span - span.div_ceil(20))),
            None => Instant(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_comes_no_later_on_a_slower_clock_and_a_delayed_reading_changes_nothing() {
        let theirs = |ours: u64| Instant(7_000_000 + ours * 100 / 105);
        let clock = PeerClock::hear(None, theirs(1_000_000), Instant(1_000_000));
        let deadline = clock.at_least(Instant(5_000_000));
        assert!((theirs(4_900_000)..=theirs(5_000_000)).contains(&deadline));
        let clock = PeerClock::hear(Some(clock), theirs(1_100_000), Instant(4_000_000));
        assert_eq!(clock.at_least(Instant(5_000_000)), deadline);
    }
}
