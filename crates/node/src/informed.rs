//! For how long a node may have missed changes of the map.
//!
//! A node that has missed a rise of the [offset](quorate_entity::Offsets) would stamp its commits far too low. So it stamps none
//! unless it has lately compared maps with a majority, and a rise waits that time out for a node that is silent.
//! See journal/bugs/bug-5943-a-node-that-has-missed-a-rise.md.
//!
//! A node that hears of a rise before its clock has been put right would add the offset to the wrong date. Clocks are compared together
//! with maps, so it makes no stamp of any sort until it has done that with a majority again.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_protocol::{Instant, PerRegion, Quorum, RegionId};

/// A node that has heard no majority for this long refuses writes anyway.
const VALID_FOR: Duration = Duration::from_secs(5);
/// A node may stamp for this long after a majority has told it of a map, since the answers may have been as long on their way.
pub const LONGEST_IGNORANCE: Duration = VALID_FOR.saturating_mul(2);

/// When a node last had a map as new as that of a majority of the regions.
pub struct Informed {
    quorum: Quorum,
    /// When it last compared maps with a node of each other region, on the boot clock. Zero stands for never.
    compared: Mutex<PerRegion<u64>>,
    /// What was asked before this moment counts for nothing. It changes under that lock.
    doubted_at: AtomicU64,
    is_in_doubt: AtomicBool,
    /// The moment since which it has done so with a majority, which commits read without the lock.
    since: AtomicU64,
    /// When that last became recent.
    unbroken_from: AtomicU64,
}

impl Informed {
    pub fn new(quorum: Quorum) -> Informed {
        let (doubted_at, is_in_doubt, since, unbroken_from) = Default::default();
        Informed {
            quorum,
            compared: Mutex::new(quorum.each(|_| 0)),
            doubted_at,
            is_in_doubt,
            since,
            unbroken_from,
        }
    }

    /// Forgets all that has been compared so far.
    pub fn doubt(&self, now: Instant) {
        let mut compared = self.compared.lock();
        compared.iter_mut().for_each(|it| *it = 0);
        self.doubted_at.store(now.0, SeqCst);
        self.since.store(0, SeqCst);
        self.is_in_doubt.store(self.quorum != Quorum::ONE, SeqCst);
    }

    /// Whether no majority has answered since then.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(SeqCst)
    }

    /// This node has the map of a node in another region, or a newer one. It had asked for that at `asked`.
    pub fn note(&self, region: RegionId, asked: Instant, now: Instant) {
        let mut compared = self.compared.lock();
        let is_from_before_the_doubt = (asked.0 + 1..=now.0).contains(&self.doubted_at.load(SeqCst));
        // A slower answer has waited out a pause.
        if now.0.abs_diff(asked.0) < VALID_FOR.as_micros() as u64 && !is_from_before_the_doubt {
            compared[region.index()] = now.0;
            let mut moments = Vec::from_iter(compared.iter().map(|&it| if it <= now.0 { it } else { 0 }));
            moments.push(now.0);
            moments.sort_unstable();
            let since = moments[moments.len() - self.quorum.majority()];
            if !self.is_recent(now) {
                self.unbroken_from.store(now.0, SeqCst);
            }
            self.since.store(since, SeqCst);
            self.is_in_doubt.fetch_and(since == 0, SeqCst);
        }
    }

    /// How long ago the node last had a majority's map.
    pub fn age(&self, now: Instant) -> Duration {
        match self.since.load(SeqCst) {
            _ if self.quorum == Quorum::ONE => Duration::ZERO,
            0 => Duration::MAX,
            since => Duration::from_micros(now.0.abs_diff(since)),
        }
    }

    /// Whether it has compared maps with a majority for this long without a break. Only then have they had all that it had before.
    pub fn has_been_for(&self, span: Duration, now: Instant) -> bool {
        self.is_recent(now) && now.0.abs_diff(self.unbroken_from.load(SeqCst)) >= span.as_micros() as u64
    }

    /// Whether its majority's map is recent enough to stamp a commit.
    pub fn is_recent(&self, now: Instant) -> bool {
        self.age(now) < VALID_FOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second(number: u64) -> Instant {
        Instant((1000 + number) * 1_000_000)
    }

    fn after(exchanges: &[(usize, u64, u64)]) -> Informed {
        let informed = Informed::new(Quorum::FIVE);
        for &(region, asked, answered) in exchanges {
            informed.note(RegionId::new(region), second(asked), second(answered));
        }
        informed
    }

    #[test]
    fn only_a_majority_informs_a_node() {
        assert!(!after(&[(1, 0, 0), (1, 1, 1)]).is_recent(second(1)));
        let informed = after(&[(1, 0, 0), (2, 1, 1), (2, 4, 4)]);
        assert_eq!([4, 5].map(|now| informed.is_recent(second(now))), [true, false]);
        assert!(Informed::new(Quorum::ONE).is_recent(second(0)));
    }

    #[test]
    fn a_doubt_ends_only_with_a_majority_that_was_asked_after_it() {
        let informed = after(&[(1, 0, 0), (2, 0, 0)]);
        informed.doubt(second(2));
        for (region, asked, is_in_doubt) in [(1, 1, true), (2, 1, true), (3, 2, true), (1, 3, false)] {
            informed.note(RegionId::new(region), second(asked), second(3));
            assert_eq!([informed.is_in_doubt(), !informed.is_recent(second(3))], [is_in_doubt; 2]);
        }
    }

    #[test]
    fn a_time_in_which_it_was_cut_off_does_not_count_towards_the_lapse_of_a_notice() {
        let heard_at = |seconds: &[u64]| {
            after(&Vec::from_iter(seconds.iter().flat_map(|&it| [(1, it, it), (2, it, it)])))
        };
        let has_lapsed = |informed: Informed| informed.has_been_for(Duration::from_secs(11), second(12));
        assert!(has_lapsed(heard_at(&[0, 4, 8, 12])));
        assert!(!has_lapsed(heard_at(&[0, 12])) && !has_lapsed(heard_at(&[0, 4])));
    }

    #[test]
    fn a_slow_answer_counts_unless_it_has_waited_out_a_pause() {
        assert!(after(&[(1, 0, 4), (2, 0, 4)]).is_recent(second(8)));
        assert!(!after(&[(1, 0, 10), (2, 0, 10)]).is_recent(second(10)));
    }

    #[test]
    fn no_answer_lets_a_node_stamp_for_longer_than_a_rise_waits() {
        for answered in 0..20 {
            let informed = after(&[(1, 0, answered), (2, 0, answered)]);
            assert!(!informed.is_recent(second(answered.max(LONGEST_IGNORANCE.as_secs()))));
        }
    }
}
