//! Latencies in a form that adds up across threads and machines.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Sparse, because a long timeline holds thousands of these. Values are rounded up, never down.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// Microseconds, and how many operations took that long.
    buckets: FxHashMap<u32, u64>,
    total_micros: u64,
    max_micros: u32,
    pub failed: u64,
}

impl Histogram {
    /// Within 0.2%.
    pub const FINE: u32 = 10;
    /// Within 6%.
    pub const COARSE: u32 = 5;

    /// Keeps `bits` significant bits of the latency. `None` is a failure.
    pub fn add(&mut self, latency: Option<Duration>, bits: u32) {
        let Some(latency) = latency else { return self.failed += 1 };
        let micros = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX);
        let dropped = (u32::BITS - micros.leading_zeros()).saturating_sub(bits);
        *self.buckets.entry(micros | ((1 << dropped) - 1)).or_default() += 1;
        self.total_micros += u64::from(micros);
        self.max_micros = self.max_micros.max(micros);
    }

    pub fn merge(&mut self, other: &Histogram) {
        for (&micros, &count) in &other.buckets {
            *self.buckets.entry(micros).or_default() += count;
        }
        self.total_micros += other.total_micros;
        self.max_micros = self.max_micros.max(other.max_micros);
        self.failed += other.failed;
    }

    pub fn succeeded(&self) -> u64 {
        self.buckets.values().sum()
    }

    pub fn count(&self) -> u64 {
        self.succeeded() + self.failed
    }

    /// Of those that succeeded.
    pub fn mean_ms(&self) -> f64 {
        self.total_micros as f64 / 1e3 / self.succeeded().max(1) as f64
    }

    /// Infinite if it falls among the failures, which count as the slowest.
    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        let mut sorted: Vec<_> = self.buckets.iter().collect();
        sorted.sort_unstable();
        let mut left = (quantile * self.count() as f64).ceil() as u64;
        for (&micros, &count) in sorted {
            if count >= left {
                return f64::from(micros.min(self.max_micros)) / 1e3;
            }
            left -= count;
        }
        if self.failed > 0 { f64::INFINITY } else { 0.0 }
    }

    pub fn count_under(&self, limit: Duration) -> u64 {
        let quick = self.buckets.iter().filter(|&(&micros, _)| u128::from(micros) < limit.as_micros());
        quick.map(|(_, count)| count).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_survive_a_merge_and_never_flatter() {
        let mut halves = [Histogram::default(), Histogram::default()];
        for ms in 1..=1000 {
            halves[ms % 2].add(Some(Duration::from_millis(ms as u64)), Histogram::FINE);
        }
        let [mut whole, odd] = halves;
        whole.merge(&odd);
        assert!((990.0..992.0).contains(&whole.quantile_ms(0.99)));
        assert_eq!((whole.quantile_ms(1.0), whole.mean_ms()), (1000.0, 500.5));
    }

    #[test]
    fn failures_are_the_slowest() {
        let mut histogram = Histogram::default();
        (0..98).for_each(|_| histogram.add(Some(Duration::from_micros(7)), Histogram::FINE));
        (0..2).for_each(|_| histogram.add(None, Histogram::FINE));
        assert_eq!((histogram.quantile_ms(0.5), histogram.quantile_ms(0.99)), (0.007, f64::INFINITY));
    }
}
