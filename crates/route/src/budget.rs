//! A limit on hedges and retries. Without one, slow answers multiply the load, which keeps the answers slow.

use std::cell::Cell;
use std::time::Instant;

/// So many extra attempts can be made at once, after a calm time.
const BURST: f64 = 256.0;
const EARNED_BY_AN_ANSWER: f64 = 0.05;
/// A sender that gets no answers at all must still find out when they are to be had again.
const EARNED_PER_SECOND: f64 = 20.0;

/// The extra attempts that one thread may still make. Those that bring the answer are given back, so that any number of
/// requests get around a sick node, and few are wasted when nobody else is quicker.
pub struct RetryBudget {
    left: Cell<f64>,
    counted: Cell<Instant>,
}

impl RetryBudget {
    /// A full budget.
    pub fn new(now: Instant) -> RetryBudget {
        RetryBudget { left: Cell::new(BURST), counted: Cell::new(now) }
    }

    /// Pays for one extra attempt, and returns whether it could.
    pub fn try_spend(&self, now: Instant) -> bool {
        self.earn(EARNED_PER_SECOND * now.saturating_duration_since(self.counted.replace(now)).as_secs_f64());
        let can_pay = self.left.get() >= 1.0;
        self.earn(-f64::from(can_pay));
        can_pay
    }

    /// A request has been answered.
    pub fn note_answer(&self) {
        self.earn(EARNED_BY_AN_ANSWER);
    }

    /// Gives back attempts that were paid for, because they were of use or never left.
    pub fn refund(&self, attempts: usize) {
        self.earn(attempts as f64);
    }

    fn earn(&self, attempts: f64) {
        self.left.update(|left| (left + attempts).min(BURST));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// How many of 10,000 requests in ten seconds are hedged.
    fn hedged(are_answered: bool, do_hedges_win: bool) -> usize {
        let began = Instant::now();
        let budget = RetryBudget::new(began);
        let is_hedged = |&millis: &u64| {
            let is_hedged = budget.try_spend(began + Duration::from_millis(millis));
            budget.refund(usize::from(is_hedged && do_hedges_win));
            are_answered.then(|| budget.note_answer());
            is_hedged
        };
        (0..10_000).filter(is_hedged).count()
    }

    #[test]
    fn only_hedges_that_do_not_help_are_limited() {
        assert_eq!(hedged(true, true), 10_000);
        assert!((900..1000).contains(&hedged(true, false)));
        assert!((400..500).contains(&hedged(false, false)));
    }
}
