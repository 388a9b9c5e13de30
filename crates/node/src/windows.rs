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
/// Queues stand only once the cores are full, and votes are late well before that. So a window that is wider than
/// this also gives way, gently, while the cores are short. They may be short for other reasons, and for long.
const MODEST: usize = 512;
const MIN_DEMAND: usize = 16;
/// What each gains in a second.
const GROWTH: f64 = 2560.0;
const DEMAND_GROWTH: f64 = 320.0;

pub struct Load {
    /// The delay in the worst queue, as a share of what is tolerated there.
    pub pressure: f64,
    pub is_short_of_cores: bool,
    /// A wider window would be used, and no client is waiting for room.
    pub may_widen: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Windows {
    pub catch_up: usize,
    pub demand: usize,
}

impl Windows {
    pub fn narrow(widest: &Settings) -> Windows {
        Windows { catch_up: NARROW.min(widest.catch_up_window), demand: widest.demand_window }
    }

    pub fn adjusted(self, load: Load, elapsed: Duration, widest: &Settings) -> Windows {
        let next = |window: usize, grows: bool, growth: f64| {
            if grows { window + (growth * elapsed.as_secs_f64()) as usize } else { window * 3 / 4 }
        };
        let demand = next(self.demand, load.pressure <= CROWDED, DEMAND_GROWTH);
        let demand = demand.max(MIN_DEMAND).min(widest.demand_window);
        let mut catch_up = next(self.catch_up, load.may_widen && load.pressure <= STRAINED, GROWTH);
        if load.is_short_of_cores {
            catch_up = catch_up.min(MODEST.max(self.catch_up * 19 / 20));
        }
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
        let mut after = |pressure, is_short_of_cores| {
            for _ in 0..100 {
                windows =
                    windows.adjusted(Load { pressure, is_short_of_cores, may_widen: true }, step, &widest);
            }
            (windows.catch_up, windows.demand)
        };
        assert_eq!(after(0.0, false), (8192, 512));
        assert_eq!(after(0.0, true), (512, 512));
        assert_eq!(after(0.2, true), (128, 512));
        assert_eq!(after(0.5, true), (16, 16));
        assert_eq!(after(0.0, false), (8192, 512));
    }
}
