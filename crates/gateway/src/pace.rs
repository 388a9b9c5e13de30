//! How long a busy gateway rests between turns, so that each packet and each wake-up serves several calls.
//! `journal/speed/what-a-gateway-costs.md` has the trials.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use quorate_turn::batch_window::{self, ramp};

use crate::cluster::Cluster;

/// The window grows to its full length over these numbers of calls a second, or while the thread becomes this busy. Each
/// call waits for it twice, so a thread that has time to spare does without.
const MANY_CALLS: Range<f64> = 5000.0..9000.0;
const SHORT_OF_TIME: Range<f64> = 0.45..0.65;
const MAX_WINDOW: Duration = Duration::from_millis(1);
/// It is at most this part of the mean call's time. So it costs little even to callers that wait for each answer.
const PART_OF_A_CALL: u32 = 10;
/// The beat of the links grows to its full length over these numbers of calls a second, and is at most this part of the mean call.
const CALLS_FOR_A_BEAT: Range<f64> = 4000.0..6000.0;
const BEATS_IN_A_CALL: u32 = 3;

/// The number of calls since the last adjustment, and the time that they have taken together.
#[derive(Default)]
pub struct Pace(Cell<(u32, Duration)>);

impl Pace {
    pub fn note_call(&self, took: Duration) {
        self.0.update(|(calls, time)| (calls + 1, time + took));
    }

    /// Sets this thread's window and its links' beats by the calls of the last `interval`, and the share of the time that it is `busy`.
    pub fn adjust(&self, cluster: &Cluster, interval: Duration, busy: f64) {
        let (calls, time) = self.0.take();
        let (calls_per_second, mean) = (f64::from(calls) / interval.as_secs_f64(), time / calls.max(1));
        batch_window::set(window(calls_per_second, busy, mean));
        let beat = cluster.longest_beat.mul_f64(ramp(calls_per_second, CALLS_FOR_A_BEAT));
        cluster.set_beats(beat.min(mean / BEATS_IN_A_CALL), interval);
    }
}

fn window(calls_per_second: f64, busy: f64, mean: Duration) -> Duration {
    MAX_WINDOW
        .mul_f64(ramp(calls_per_second, MANY_CALLS).max(ramp(busy, SHORT_OF_TIME)))
        .min(mean / PART_OF_A_CALL)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_moderate_load_nor_a_loop_of_quick_reads_is_held_up() {
        let micros = |rate, mean| window(rate, 0.4, Duration::from_micros(mean)).as_micros();
        assert_eq!([micros(5000.0, 12_000), micros(2e4, 200), micros(2e4, 12_000)], [0, 20, 1000]);
    }
}
