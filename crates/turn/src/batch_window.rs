//! The batch window: how a loaded worker rests between turns, so that it finds more to do in each.
//!
//! A packet, a sync and a wake-up each cost about the same whether they carry one request or twenty. But a transaction waits
//! for the window at nine places. So there is none until there are many requests to gather, or the worker or the machine is
//! short of time. It runs from the start of the last turn, so what arrives after a longer silence never waits.
//! `journal/speed/every-millisecond-of-a-transaction.md` and `one-long-window.md` have the trials.

use std::cell::Cell;
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

/// The window grows to half of its longest over either of these: the node's requests in a second, or the worker's time.
const MANY_REQUESTS: Range<f64> = 5000.0..7500.0;
const NEARLY_FULL: Range<f64> = 0.7..0.9;
/// What a worker's busy time counts for as load, from when it has no need to gather until it has every need.
const WEIGHT: [f64; 2] = [1.12, 0.86];
/// Workers that use fewer cores than this, all together, have nothing to gather.
const HAS_WORK: Range<f64> = 0.1..0.4;
/// That half is never longer than this much work takes to arrive.
const ENOUGH_WORK: Duration = Duration::from_micros(1000);
/// With many requests, the window grows to its longest while the workers come to use so many cores. Callers that wait for each
/// answer seldom give them that much to do.
const HAS_MUCH_WORK: Range<f64> = 0.4..1.6;

thread_local! {
    static BEAT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static LONGEST: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static WINDOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static TURN_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
    static FELL_ASLEEP: Cell<Option<Instant>> = const { Cell::new(None) };
    static TIME_ASLEEP: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How far apart this worker's syncs should be. A sync costs several times what a packet does. But in the longest window it
/// should end before the next turn, or its votes would wait for two.
pub fn sync_interval() -> Duration {
    (WINDOW.get() * 3 / 2).min(LONGEST.get() * 3 / 4)
}

/// How far apart the writes on this worker's links to its peers should be. Each region's votes otherwise take a packet in
/// every turn. It is the longest window, at a node that has many requests.
pub fn beat() -> Duration {
    BEAT.get()
}

/// The least time between two writes of this thread, on a link that is to write once in each `beat`. Timers do not fire while
/// the thread rests, so a write that waited for all of the beat would then wait for a window too.
pub fn spacing(beat: Duration) -> Duration {
    beat.saturating_sub(WINDOW.get() * 3 / 4).max(beat / 4)
}

/// Called when the worker has woken.
pub fn begin_turn() {
    let now = Instant::now();
    TIME_ASLEEP.set(TIME_ASLEEP.get() + (now - FELL_ASLEEP.take().unwrap_or(now)));
    TURN_BEGAN.set((!WINDOW.get().is_zero()).then_some(now));
}

/// For how long this thread has had nothing to do, since the last call.
pub fn take_time_asleep() -> Duration {
    TIME_ASLEEP.take()
}

/// Called when the worker has nothing left to do. Rests for what is left of the window.
pub fn rest() {
    let now = Instant::now();
    FELL_ASLEEP.set(Some(now));
    if let Some(left) = TURN_BEGAN.take().and_then(|began| WINDOW.get().checked_sub(now - began)) {
        std::thread::sleep(left);
    }
}

/// How loaded a worker is.
pub struct Demand {
    /// The share of the time that it has been working.
    pub busy: f64,
    /// The reads and commits that it serves in a second.
    pub requests_per_second: f64,
    /// How many workers its node has. They are taken to be as loaded as this one.
    pub workers: usize,
    /// How full the machine's cores are, from 0 to 1.
    pub cpu: f64,
}

/// Where `value` lies in a range, from 0 to 1.
pub fn ramp(value: f64, range: Range<f64>) -> f64 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}

/// Sets this thread's window. It is for event loops other than the workers'.
pub fn set(window: Duration) {
    WINDOW.set(window);
}

/// Moves this worker's window towards what its load calls for. It moves only part of the way, since a longer
/// window lowers the load that asked for it.
pub fn adjust(demand: &Demand, limits: &RangeInclusive<Duration>) {
    let (now, wanted) = (WINDOW.get(), demand.window(limits));
    WINDOW.set(if now.abs_diff(wanted) < Duration::from_micros(50) {
        wanted
    } else {
        (3 * now + wanted) / 4
    });
    LONGEST.set(*limits.end().max(limits.start()));
    BEAT.set(demand.beat(*limits.end()));
}

impl Demand {
    /// How much the worker needs help. One that gathers anyway may be fuller, because its queue is short
    /// beside its window, and another thread would cost more than it gains.
    pub fn load(&self) -> f64 {
        self.busy * (WEIGHT[0] + (WEIGHT[1] - WEIGHT[0]) * self.need_to_gather())
    }

    /// How much of the longest window it has because its node has many requests and much work, from 0 to 1.
    pub fn part_of_longest_window(&self) -> f64 {
        self.has_many_requests() * ramp(self.busy * self.workers as f64, HAS_MUCH_WORK)
    }

    /// The reasons for a window that more workers would not end, from 0 to 1.
    fn need_to_gather(&self) -> f64 {
        self.has_many_requests().max(self.cpu)
    }

    fn has_many_requests(&self) -> f64 {
        ramp(self.requests_per_second * self.workers as f64, MANY_REQUESTS)
    }

    fn beat(&self, longest_window: Duration) -> Duration {
        longest_window.mul_f64(self.has_many_requests())
    }

    fn window(&self, limits: &RangeInclusive<Duration>) -> Duration {
        let (need, cores) =
            (self.need_to_gather().max(ramp(self.busy, NEARLY_FULL)), self.busy * self.workers as f64);
        let enough = ENOUGH_WORK.div_f64(self.busy.max(0.01));
        let short = limits.end().mul_f64(need * ramp(cores, HAS_WORK) / 2.0).min(enough);
        short.max(limits.end().mul_f64(self.part_of_longest_window())).max(*limits.start())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn micros(workers: usize, cores: f64, requests: f64, cpu: f64) -> u128 {
        let [busy, requests_per_second] = [cores, requests].map(|it| it / workers as f64);
        let limits = Duration::ZERO..=Duration::from_millis(4);
        Demand { busy, requests_per_second, workers, cpu }.window(&limits).as_micros()
    }

    #[test]
    fn nothing_waits_at_a_node_that_has_time_or_no_work() {
        assert_eq!([micros(2, 1.0, 4000.0, 0.0), micros(8, 0.08, 100.0, 1.0)], [0, 0]);
    }

    #[test]
    fn only_many_requests_put_the_links_on_a_beat() {
        let beat = |(requests_per_second, cpu, window)| {
            Demand { busy: 0.9, requests_per_second, workers: 3, cpu }
                .beat(Duration::from_millis(window))
                .as_millis()
        };
        assert_eq!([(1500.0, 1.0, 4), (4000.0, 0.0, 4), (4000.0, 1.0, 0)].map(beat), [0, 4, 0]);
    }

    #[test]
    fn only_many_requests_that_take_several_cores_open_the_longest_window() {
        let windows =
            [(5.0, 15_000.0), (0.5, 40_000.0), (5.0, 1000.0)].map(|(cores, it)| micros(8, cores, it, 1.0));
        assert_eq!(windows, [4000, 2000, 1600]);
    }

    #[test]
    fn a_link_whose_beat_is_no_longer_than_the_window_may_write_in_every_turn() {
        let micros = |(window, beat)| {
            set(Duration::from_millis(window));
            spacing(Duration::from_millis(beat)).as_micros()
        };
        assert_eq!([(0, 3), (4, 0), (4, 3), (4, 4), (4, 10)].map(micros), [3000, 0, 750, 1000, 7000]);
    }

    #[test]
    fn a_full_machine_gathers_however_thinly_the_work_is_spread() {
        assert_eq!([micros(2, 0.6, 3000.0, 1.0), micros(16, 0.6, 3000.0, 1.0)], [2000, 2000]);
    }
}
