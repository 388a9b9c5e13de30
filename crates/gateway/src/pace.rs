//! How long a busy gateway rests between turns, so that each packet and each wake-up serves several calls.
//! `journal/speed/what-a-gateway-costs.md` has the trials.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use quorate_worker::batch_window::{self, ramp};

/// The window grows to its full length over these numbers of calls a second. With fewer, it would gather nothing.
const MANY_CALLS: Range<f64> = 1000.0..2500.0;
const MAX_WINDOW: Duration = Duration::from_millis(1);
/// It is at most this part of the mean call's time. So it costs little even to callers that wait for each answer.
const PART_OF_A_CALL: u32 = 10;

/// The number of calls since the last adjustment, and the time that they have taken together.
#[derive(Default)]
pub struct Pace(Cell<(u32, Duration)>);

impl Pace {
    pub fn note_call(&self, took: Duration) {
        self.0.update(|(calls, time)| (calls + 1, time + took));
    }

    /// Sets this thread's window by the calls of the last `interval`.
    pub fn adjust(&self, interval: Duration) {
        let (calls, time) = self.0.take();
        batch_window::set(window(f64::from(calls) / interval.as_secs_f64(), time / calls.max(1)));
    }
}

fn window(calls_per_second: f64, mean: Duration) -> Duration {
    MAX_WINDOW.mul_f64(ramp(calls_per_second, MANY_CALLS)).min(mean / PART_OF_A_CALL)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_light_load_nor_a_loop_of_quick_reads_is_held_up() {
        let micros = |rate, mean| window(rate, Duration::from_micros(mean)).as_micros();
        assert_eq!([micros(900.0, 12_000), micros(5000.0, 200), micros(5000.0, 12_000)], [0, 20, 1000]);
    }
}
