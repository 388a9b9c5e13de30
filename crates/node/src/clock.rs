//! The two clocks: one that leases depend on, and one that only labels transactions.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::SystemTime;

use parking_lot::Mutex;
use quorate_protocol::{Instant, MAJORITY, SEATS, Seat};
use rustix::time::{ClockId, clock_gettime};

/// Smaller differences are mostly the network's, and following them would only add jitter.
const TOLERATED_SKEW_US: i64 = 500_000;

/// Unlike [`std::time::Instant`], this goes on counting while the machine is suspended.
pub fn now() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}

/// Microseconds since 1970. The system's clock is read once, so that setting it moves nothing, and
/// if it was wrong then, the other regions outvote it.
pub struct WallClock {
    at_boot: u64,
    /// How far each region's uncorrected clock is ahead of ours.
    ahead: Mutex<[Option<i64>; SEATS]>,
    correction: AtomicI64,
}

impl WallClock {
    pub fn new(me: Seat) -> WallClock {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        WallClock {
            at_boot: since_1970.saturating_sub(now().0),
            ahead: Mutex::new(Seat::ALL.map(|seat| (seat == me).then_some(0))),
            correction: 0.into(),
        }
    }

    pub fn uncorrected(&self) -> u64 {
        self.at_boot + now().0
    }

    pub fn read(&self) -> u64 {
        self.uncorrected().saturating_add_signed(self.correction.load(Relaxed))
    }

    /// Whether enough regions have been heard to outvote a wrong clock.
    pub fn is_settled(&self) -> bool {
        self.ahead.lock().iter().flatten().count() >= MAJORITY
    }

    /// Takes note of what another region's uncorrected clock shows now.
    pub fn observe(&self, region: Seat, theirs: u64) {
        let mut ahead = self.ahead.lock();
        ahead[region.index()] = Some(theirs.wrapping_sub(self.uncorrected()) as i64);
        let mut known: Vec<i64> = ahead.iter().flatten().copied().collect();
        known.sort_unstable();
        if known.len() >= MAJORITY {
            let median = 0.clamp(known[(known.len() - 1) / 2], known[known.len() / 2]);
            let wrong = !(-TOLERATED_SKEW_US..=TOLERATED_SKEW_US).contains(&median);
            self.correction.store(if wrong { median } else { 0 }, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3_600_000_000;

    fn hours_of_correction(others: &[i64]) -> i64 {
        let clock = WallClock::new(Seat::ALL[0]);
        for (seat, hours) in Seat::ALL[1..].iter().zip(others) {
            clock.observe(*seat, clock.uncorrected().saturating_add_signed(hours * HOUR));
        }
        (clock.correction.load(Relaxed) as f64 / HOUR as f64).round() as i64
    }

    #[test]
    fn only_a_majority_moves_the_clock() {
        assert_eq!(hours_of_correction(&[5]), 0);
        assert_eq!(hours_of_correction(&[5, 5, 0]), 0);
        assert_eq!(hours_of_correction(&[5, 5, 0, 0]), 0);
        assert_eq!(hours_of_correction(&[-5, -5, -5, 9]), -5);
    }
}
