//! How many stale groups a node catches up at a time.
//!
//! As its queues begin to stand, work gives way in this order: catching up in the background, then fetching
//! for clients, whom other regions can serve, and only then the clients themselves.

use std::time::Duration;

use quorate_protocol::Settings;

/// The pressures above which each window shrinks. Clients are held back at 1.
pub const STRAINED: f64 = 0.125;
const CROWDED: f64 = 0.25;
/// The window that catching up starts with, and keeps while there is room for as many clients' groups.
const NARROW: usize = 128;
const LEAST_DEMAND: usize = 16;
/// What each gains in a second.
const GROWTH: f64 = 2560.0;
const DEMAND_GROWTH: f64 = 320.0;

#[derive(Clone, Copy, PartialEq)]
pub struct Windows {
    pub catch_up: usize,
    pub demand: usize,
}

impl Windows {
    pub fn narrow(widest: &Settings) -> Windows {
        Windows { catch_up: NARROW.min(widest.catch_up_window), demand: widest.demand_window }
    }

    /// `pressure` is the delay in the worst queue, as a share of what is tolerated there.
    pub fn adjusted(self, pressure: f64, may_widen: bool, elapsed: Duration, widest: &Settings) -> Windows {
        let next = |window: usize, grows: bool, growth: f64| {
            if grows { window + (growth * elapsed.as_secs_f64()) as usize } else { window * 3 / 4 }
        };
        let demand = next(self.demand, pressure <= CROWDED, DEMAND_GROWTH);
        let demand = demand.max(LEAST_DEMAND).min(widest.demand_window);
        let catch_up = next(self.catch_up, may_widen && pressure <= STRAINED, GROWTH);
        Windows { catch_up: catch_up.max(NARROW.min(demand)).min(widest.catch_up_window), demand }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_background_gives_way_first_and_neither_window_closes() {
        let (widest, step) = (Settings::default(), Duration::from_millis(50));
        let mut windows = Windows::narrow(&widest);
        let mut after = |pressure| {
            (0..100).for_each(|_| windows = windows.adjusted(pressure, true, step, &widest));
            (windows.catch_up, windows.demand)
        };
        assert_eq!([0.0, 0.2, 0.5, 0.0].map(&mut after), [(8192, 512), (128, 512), (16, 16), (8192, 512)]);
    }
}
