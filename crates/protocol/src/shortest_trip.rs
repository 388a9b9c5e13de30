//! The round trip of a path without its queues, against which every queue on it is measured.
//!
//! A path can become longer for good, as when a cable is cut. If only the shortest trip ever counted, the difference would pass for
//! a queue from then on, and calls would be held back or sent elsewhere in order to shorten it (bug 6640). So it is learnt anew
//! every few seconds. But whatever fills a queue to a target would then raise its own target, so that takes a second of ease.

use std::time::Duration;

use crate::Instant;

/// It is the least of at least so many trips, over at least this long.
const SAMPLES: u32 = 12;
const SPAN: Duration = Duration::from_secs(4);
/// A queue has drained once nothing has been known to fill it for this long.
const DRAINS_IN: Duration = Duration::from_secs(1);

/// The shortest recent round trip to one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct ShortestTrip {
    shortest: Option<Duration>,
    /// The span from which it will next be taken.
    span: Option<Span>,
    /// When a queue was last being kept up.
    pressed: Instant,
}

#[derive(Clone, Copy, Debug)]
struct Span {
    began: Instant,
    least: Duration,
    samples: u32,
    has_drained: bool,
}

impl ShortestTrip {
    /// It is `None` until a trip has been observed.
    pub fn get(&self) -> Option<Duration> {
        self.shortest
    }

    /// Takes in a round trip, and returns the shortest. `is_at_ease` says that neither end is known to be keeping up a queue.
    pub fn observe(&mut self, now: Instant, round_trip: Duration, is_at_ease: bool) -> Duration {
        if !is_at_ease {
            self.pressed = now;
        }
        let span =
            self.span.get_or_insert(Span { began: now, least: round_trip, samples: 0, has_drained: false });
        (span.least, span.samples) = (span.least.min(round_trip), span.samples.saturating_add(1));
        span.has_drained |= now.since(self.pressed) > DRAINS_IN + round_trip;
        let ended =
            self.span.take_if(|it| it.has_drained && it.samples >= SAMPLES && now.since(it.began) >= SPAN);
        let shortest = ended.map(|span| span.least).or(self.shortest).unwrap_or(round_trip);
        *self.shortest.insert(shortest.min(round_trip))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shortest trip after so many seconds of pings, each of which `ping` is told the number of.
    fn after(seconds: u64, ping: impl Fn(u64) -> (u64, bool)) -> u128 {
        let mut shortest = ShortestTrip::default();
        for number in 0..20 * seconds {
            let (millis, is_at_ease) = if number == 0 { (1, true) } else { ping(number) };
            shortest.observe(Instant(number * 50_000), Duration::from_millis(millis), is_at_ease);
        }
        shortest.get().unwrap().as_millis()
    }

    /// Bug 6640.
    #[test]
    fn a_path_that_stays_longer_is_learnt_within_ten_seconds_also_between_bouts_of_load() {
        assert_eq!([3, 10].map(|seconds| after(seconds, |n| (70 + n % 7 * 10, true))), [1, 70]);
        assert_eq!(after(10, |n| (70 + n % 7 * 10, n % 60 > 30)), 70);
    }

    #[test]
    fn a_queue_that_is_kept_up_is_never_taken_for_the_path() {
        assert_eq!(after(600, |n| (100, n % 20 > 0)), 1);
    }
}
