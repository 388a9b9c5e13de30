//! The two clocks: one that leases depend on, and one that stamps transactions.
//!
//! A stamp from the future does lasting harm, because a group's versions and the floor of its ledger
//! never go back. So a node stamps transactions only with a time that a majority of the regions has
//! confirmed recently. See journal/a-stamp-needs-a-majority.md.

use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use quorate_protocol::{Instant, MAJORITY, SEATS, Seat};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{Error, Node};

/// Smaller differences are mostly the network's, and following them would only add jitter.
const TOLERATED_SKEW_US: i64 = 500_000;
/// Clocks that are this close count as agreeing. It is well below the ten minutes for which groups keep outcomes.
const AGREEMENT_US: i64 = 120_000_000;
/// How long another region's reading counts, and how long a confirmation lasts.
const VALID_FOR_US: u64 = 30_000_000;
/// An exchange that took longer was interrupted by a pause or by a jump of the clock, and is ignored.
const LONGEST_EXCHANGE_US: u64 = 5_000_000;
/// How long a request waits for a confirmation. A few round trips are enough if a majority is in reach.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Unlike [`std::time::Instant`], this goes on counting while the machine is suspended.
pub fn now() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}

/// What a node tells its peers about the time, in microseconds since 1970.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    /// What the node's machine believes.
    uncorrected: u64,
    /// The time that the node stamps with, if a majority has confirmed one.
    confirmed: Option<u64>,
}

/// Microseconds since 1970. The system's clock is read once, so that setting it moves nothing, and
/// if it was wrong then, the other regions outvote it.
pub struct WallClock {
    at_boot: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The latest reading from each other region.
    samples: [Option<Sample>; SEATS],
    correction: i64,
    confirmed_at: Option<Instant>,
}

/// A peer's [`Reading`], as offsets from this node's uncorrected clock.
#[derive(Clone, Copy)]
struct Sample {
    taken: Instant,
    uncorrected: i64,
    confirmed: Option<i64>,
}

/// A moment that seems to lie in the future is not recent: the clock has jumped backwards since.
fn is_within(limit: u64, moment: Instant, now: Instant) -> bool {
    now.0.checked_sub(moment.0).is_some_and(|age| age <= limit)
}

impl State {
    fn confirmed_correction(&self, now: Instant) -> Option<i64> {
        self.confirmed_at.filter(|&moment| is_within(VALID_FOR_US, moment, now)).map(|_| self.correction)
    }

    /// The correction that the recent samples justify, if they come from a majority of the regions.
    fn vote(&self, now: Instant) -> Option<i64> {
        let recent =
            self.samples.iter().flatten().filter(|sample| is_within(VALID_FOR_US, sample.taken, now));
        let mut offsets: Vec<i64> = recent.clone().map(|sample| sample.uncorrected).chain([0]).collect();
        offsets.sort_unstable();
        // Every majority includes a right clock. So some right clock shows `low` or more, and some `high` or less.
        let (high, low) = (*offsets.get(MAJORITY - 1)?, offsets[offsets.len() - MAJORITY]);
        let offset = if high.saturating_sub(low) <= AGREEMENT_US {
            0.clamp(offsets[(offsets.len() - 1) / 2], offsets[offsets.len() / 2])
        } else {
            // The clocks in reach disagree, and most of them may be wrong. Of the times that are
            // known not to be in the future, the latest is the nearest to the truth.
            let confirmed =
                recent.filter_map(|sample| sample.confirmed).chain(self.confirmed_correction(now));
            confirmed.fold(low, i64::max).min(high)
        };
        Some(if (-TOLERATED_SKEW_US..=TOLERATED_SKEW_US).contains(&offset) { 0 } else { offset })
    }
}

impl WallClock {
    /// Reads the system's clock. The result is not confirmed until other regions have been heard.
    pub fn new() -> WallClock {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        WallClock { at_boot: since_1970.saturating_sub(now().0), state: Mutex::default() }
    }

    /// The best estimate of the time, whether or not it is confirmed.
    pub fn read(&self) -> u64 {
        (self.at_boot + now().0).saturating_add_signed(self.state.lock().correction)
    }

    /// This node's answer to a peer that asks for the time.
    pub fn reading(&self) -> Reading {
        let state = self.state.lock();
        self.reading_at(&state, now())
    }

    fn reading_at(&self, state: &State, now: Instant) -> Reading {
        let uncorrected = self.at_boot + now.0;
        // A cluster of one region is its own majority.
        let correction = state.confirmed_correction(now).or((MAJORITY == 1).then_some(0));
        Reading { uncorrected, confirmed: correction.map(|by| uncorrected.saturating_add_signed(by)) }
    }

    /// Whether a majority of the regions has confirmed the time recently.
    pub fn is_settled(&self) -> bool {
        self.reading().confirmed.is_some()
    }

    /// Takes note of another region's reading, which was requested at the start of `exchange` and
    /// received at its end.
    pub fn observe(&self, region: Seat, theirs: Reading, exchange: RangeInclusive<Instant>) {
        let (asked, received) = exchange.into_inner();
        if !is_within(LONGEST_EXCHANGE_US, asked, received) {
            return;
        }
        let offset = |time: u64, at: Instant| time.wrapping_sub(self.at_boot + at.0) as i64;
        let mut state = self.state.lock();
        // The peer read its clock at an unknown moment of the exchange. Our clock is moved only as far
        // as that proves necessary, so an answer that was delayed moves nothing.
        let (least, most) = (offset(theirs.uncorrected, received), offset(theirs.uncorrected, asked));
        let uncorrected = state.correction.max(least).min(most);
        let confirmed = theirs.confirmed.map(|time| offset(time, received));
        state.samples[region.index()] = Some(Sample { taken: received, uncorrected, confirmed });
        if let Some(correction) = state.vote(received) {
            (state.correction, state.confirmed_at) = (correction, Some(received));
        }
    }
}

impl Node {
    /// The time to stamp a transaction with, in microseconds since 1970. It fails if no majority of the
    /// regions has confirmed this node's clock recently, and none does so within two seconds.
    pub async fn confirmed_stamp(&self, deadline: std::time::Instant) -> Result<u64, Error> {
        let stamp = || self.clock.reading().confirmed;
        self.wait_briefly_for(stamp, deadline).await.ok_or_else(|| Error::Unavailable {
            why: format!(
                "no majority of the regions has confirmed the clock of {} recently",
                self.config.name
            ),
            sent: false,
        })
    }

    /// Waits up to two seconds for something that the next exchange with a majority will bring. Only
    /// so many requests may wait, so that a node that is cut off keeps room for snapshot reads.
    pub async fn wait_briefly_for<T>(
        &self,
        look: impl Fn() -> Option<T>,
        deadline: std::time::Instant,
    ) -> Option<T> {
        if let Some(found) = look() {
            return Some(found);
        }
        let _room = self.stalled.admit(0)?;
        let give_up = deadline.min(std::time::Instant::now() + LONGEST_WAIT);
        loop {
            Box::pin(tokio::time::sleep(LOOK_EVERY)).await;
            let found = look();
            if found.is_some() || std::time::Instant::now() >= give_up {
                return found;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const HOUR: i64 = 3_600_000_000;
    const START: Instant = Instant(1_000_000 * SECOND);

    fn later(seconds: u64) -> Instant {
        Instant(START.0 + seconds * SECOND)
    }

    /// Lets the clock hear the first few other regions, whose clocks are so many hours ahead of it.
    fn hear(clock: &WallClock, others: &[i64], at: Instant) {
        for (seat, hours) in Seat::ALL[1..].iter().zip(others) {
            let uncorrected = (clock.at_boot + at.0).saturating_add_signed(hours * HOUR);
            clock.observe(*seat, Reading { uncorrected, confirmed: None }, at..=at);
        }
    }

    fn hours_of_correction(clock: &WallClock, at: Instant) -> Option<i64> {
        let Reading { uncorrected, confirmed } = clock.reading_at(&clock.state.lock(), at);
        confirmed.map(|confirmed| confirmed.wrapping_sub(uncorrected) as i64 / HOUR)
    }

    fn after_hearing(others: &[i64]) -> Option<i64> {
        let clock = WallClock::new();
        hear(&clock, others, START);
        hours_of_correction(&clock, START)
    }

    #[test]
    fn only_a_majority_moves_the_clock() {
        assert_eq!(after_hearing(&[5]), None);
        assert_eq!(after_hearing(&[5, 5, 0]), Some(0));
        assert_eq!(after_hearing(&[5, 5, 0, 0]), Some(0));
        assert_eq!(after_hearing(&[-5, -5, -5, 9]), Some(-5));
    }

    /// Every region's clock is slow, right or fast, in every combination that leaves a majority right.
    #[test]
    fn a_minority_of_wrong_clocks_never_confirms_a_time_in_the_future() {
        for combination in 0..3_usize.pow(SEATS as u32) {
            let error = |region| (combination / 3_usize.pow(region as u32) % 3) as i64 - 1;
            let errors: Vec<i64> = (0..SEATS).map(error).collect();
            if errors.iter().filter(|&&error| error == 0).count() < MAJORITY {
                continue;
            }
            for heard in MAJORITY..=SEATS {
                let others: Vec<i64> = errors[1..heard].iter().map(|error| error - errors[0]).collect();
                let left = errors[0] + after_hearing(&others).expect("a majority was heard");
                assert!(left == 0 || (left < 0 && heard < SEATS), "{errors:?}, of which {heard} were heard");
            }
        }
    }

    #[test]
    fn a_confirmed_time_outlasts_the_right_clocks_that_confirmed_it() {
        for wrong in [-5, 5] {
            let clock = WallClock::new();
            hear(&clock, &[wrong, wrong, 0, 0], START);
            (1..100).for_each(|second| hear(&clock, &[wrong, wrong], later(second)));
            assert_eq!(hours_of_correction(&clock, later(100)), Some(0));
        }
    }

    #[test]
    fn a_slow_node_in_a_bare_majority_takes_its_peers_confirmed_time() {
        let clock = WallClock::new();
        let right = clock.at_boot + START.0 + 7 * HOUR as u64;
        for seat in &Seat::ALL[1..MAJORITY] {
            clock.observe(*seat, Reading { uncorrected: right, confirmed: Some(right) }, START..=START);
        }
        assert_eq!(hours_of_correction(&clock, START), Some(7));
    }

    #[test]
    fn a_jump_in_either_direction_ends_the_confirmation() {
        for jumped in [later(365 * 86_400), Instant(SECOND)] {
            let clock = WallClock::new();
            hear(&clock, &[0, 0, 0, 0], START);
            hear(&clock, &[0], jumped);
            assert_eq!(hours_of_correction(&clock, jumped), None);
        }
    }

    #[test]
    fn answers_that_waited_out_a_pause_do_not_move_the_clock() {
        let clock = WallClock::new();
        hear(&clock, &[0, 0, 0, 0], START);
        for pause in [1, 3, 20] {
            let reading = Reading { uncorrected: clock.at_boot + START.0, confirmed: None };
            Seat::ALL[1..].iter().for_each(|seat| clock.observe(*seat, reading, START..=later(pause)));
            assert_eq!(clock.state.lock().correction, 0);
        }
    }
}
