//! The one control law, by which a limit falls while the node's queues stand and rises while they do not.
//!
//! Less work shows in the queues only a round trip later, so cutting until they shrink would cut far too much.
//! Part of the cut is therefore in proportion to the excess pressure, and goes when that does.

use std::time::Duration;

/// The part of the cut that goes with the pressure, for each multiple of the threshold beyond the first.
const PROPORTIONAL_CUT: f64 = 0.15;
const MAX_EXCESS: f64 = 10.0;
/// A limit that binds grows by this much in a second at first, and then ever faster, up to the most.
const FIRST_GROWTH: f64 = 0.3;
const ACCELERATION: f64 = 0.5;
const MAX_GROWTH: f64 = 2.5;
/// How quickly a limit that does not bind falls back to its calm value.
const DECAY: f64 = 0.2;
/// How quickly a limit falls for good: by this exponent in a second, at twice the pressure at which it gives way.
const CUT: f64 = 3.0;

/// How one limit follows the pressure.
#[derive(Clone, Copy, Debug)]
pub struct Adaptive {
    /// Shedding cannot cure a delay that has another cause, so the limit never falls below this.
    pub min: f64,
    /// Its value on a node that has been calm.
    pub calm: f64,
    pub max: f64,
    /// The pressure above which it falls.
    pub gives_way_at: f64,
}

/// The present value of an [`Adaptive`] limit.
#[derive(Clone, Debug)]
pub struct Level {
    rules: Adaptive,
    /// What the node is thought to manage.
    capacity: f64,
    value: f64,
    /// One long delay is a hiccup, so the smaller of the last two excesses counts.
    last_excess: f64,
    /// For how many seconds the limit has been binding without any excess.
    growing_for: f64,
}

impl Level {
    pub fn new(rules: Adaptive) -> Level {
        let calm = rules.calm;
        Level { rules, capacity: calm, value: calm, last_excess: 0.0, growing_for: 0.0 }
    }

    pub fn value(&self) -> f64 {
        self.value
    }

    /// `usage` is how much of the limit has been used, and `is_binding` says that more was wanted.
    pub fn adjust(&mut self, pressure: f64, usage: f64, is_binding: bool, elapsed: Duration) {
        let Adaptive { min, calm, max, gives_way_at } = self.rules;
        let seconds = elapsed.as_secs_f64().min(0.25);
        let latest = (pressure / gives_way_at - 1.0).clamp(0.0, MAX_EXCESS);
        let excess = latest.min(std::mem::replace(&mut self.last_excess, latest));
        self.growing_for = if excess == 0.0 && is_binding { self.growing_for + seconds } else { 0.0 };
        let relief = 1.0 + PROPORTIONAL_CUT * excess;
        let capacity = if excess > 0.0 {
            self.capacity.min(usage * relief) * (-CUT * excess * seconds).exp()
        } else if is_binding {
            self.capacity * ((FIRST_GROWTH + ACCELERATION * self.growing_for).min(MAX_GROWTH) * seconds).exp()
        } else if self.capacity > calm {
            (self.capacity * (-DECAY * seconds).exp()).max(calm)
        } else if self.capacity > 2.0 * usage {
            calm
        } else {
            (self.capacity * (MAX_GROWTH * seconds).exp()).min(calm)
        };
        self.capacity = capacity.max(min).min(max);
        self.value = (self.capacity / relief).max(min).min(max);
    }
}
