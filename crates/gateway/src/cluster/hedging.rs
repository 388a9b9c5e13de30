//! When a call to a node that seems healthy is sent to another as well, and how many may be.

use std::cell::Cell;
use std::time::{Duration, Instant};

use quorate_call::Order;
use quorate_route::RetryBudget;
use quorate_txn::Step;

/// The estimate of a percentile moves by about this factor with each sample.
const STEP: f64 = 0.02;
const MIN_WAIT: Duration = Duration::from_millis(20);
const MAX_WAIT: Duration = Duration::from_secs(1);

pub struct Hedging {
    budget: RetryBudget,
    /// The recent 95th percentiles of reads and of writes.
    percentiles: [Cell<Option<Duration>>; 2],
    /// The round trip from the gateway to a majority of the regions.
    pub round: Cell<Duration>,
}

impl Default for Hedging {
    fn default() -> Hedging {
        Hedging {
            budget: RetryBudget::new(Instant::now()),
            percentiles: Default::default(),
            round: Cell::default(),
        }
    }
}

impl Hedging {
    /// Takes note of a call that has succeeded.
    pub fn note_success(&self, is_write: bool, took: Duration) {
        self.budget.note_answer();
        let cell = &self.percentiles[usize::from(is_write)];
        let estimate = cell.get().unwrap_or(2 * took).clamp(MIN_WAIT / 2, MAX_WAIT);
        // The steps up and down cancel when one sample in twenty lies above.
        cell.set(Some(estimate.mul_f64(if took > estimate { 1.0 + 0.95 * STEP } else { 1.0 - 0.05 * STEP })));
    }

    /// How long to wait before a hedge. A read that has no lease takes a round, and a write may take two, however rare
    /// either is. Another region could do no better.
    pub fn wait(&self, is_write: bool) -> Duration {
        let usual = self.percentiles[usize::from(is_write)].get().unwrap_or(MAX_WAIT);
        (2 * usual.max(self.round.get() * (1 + u32::from(is_write)))).clamp(MIN_WAIT, MAX_WAIT)
    }

    /// The same for this order. A first provisional read may be waiting for its region's turn. Its copy would take the
    /// transaction abroad, where it would hold up that region's chain for a round trip.
    pub fn wait_for(&self, order: &Order, is_write: bool) -> Duration {
        if order.is_provisional && order.step == Step::Read(None) { MAX_WAIT } else { self.wait(is_write) }
    }

    /// Takes one further copy from the budget, if it has that much.
    pub fn spend(&self) -> bool {
        self.budget.try_spend(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_is_twice_the_95th_percentile_but_never_less_than_two_rounds() {
        let hedging = Hedging::default();
        (0..20_000).for_each(|n| hedging.note_success(false, Duration::from_millis(n * 37 % 100)));
        assert!((180..200).contains(&hedging.wait(false).as_millis()), "{:?}", hedging.wait(false));
        hedging.round.set(Duration::from_millis(150));
        assert_eq!(hedging.wait(false).as_millis(), 300);
    }
}
