//! Letting work in no faster than it gets done.
//!
//! An overloaded node answers pings late, so it loses its leases and its groups, and every request
//! then costs more: it would not recover by itself. So queues are kept short, by a limit on the
//! rate of new work that falls while they stand, and rises while they do not. Normally there is none.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::Tenant;

use crate::line::{Line, Turn};

/// A hiccup should delay requests, not fail them.
pub const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// How much unused allowance is kept, in seconds of the rate.
const BURST: f64 = 0.05;
/// With a tenth of a second of excess delay, the rate is 40% below the capacity, and the estimate of
/// the capacity falls by 30% a second. With none it grows slowly at first and then ever faster,
/// so that a cut that went too far is undone within two seconds.
const QUICK_CUT: f64 = 4.0;
const LASTING_CUT: f64 = 3.0;
const GROWTH: f64 = 0.3;
const ACCELERATION: f64 = 2.0;
const WORST: Duration = Duration::from_millis(500);

/// The shortest wait in some queue lately. A burst leaves it low; only a queue that never empties
/// raises it.
pub struct StandingDelay(AtomicU64);

impl Default for StandingDelay {
    fn default() -> StandingDelay {
        StandingDelay(u64::MAX.into())
    }
}

impl StandingDelay {
    pub fn observe(&self, wait: Duration) {
        self.0.fetch_min(wait.as_micros() as u64, Relaxed);
    }

    /// `None` if nothing has left the queue since the last call.
    pub fn take(&self) -> Option<Duration> {
        Some(self.0.swap(u64::MAX, Relaxed)).filter(|&wait| wait < u64::MAX).map(Duration::from_micros)
    }
}

/// The mean wait in some queue lately: for one that all work passes many times, so that it adds up.
#[derive(Default)]
pub struct MeanDelay(Mutex<(Duration, u32)>);

impl MeanDelay {
    pub fn observe(&self, wait: Duration) {
        let (sum, count) = &mut *self.0.lock();
        (*sum, *count) = (*sum + wait, *count + 1);
    }

    /// `None` if nothing has left the queue since the last call.
    pub fn take(&self) -> Option<Duration> {
        let (sum, count) = std::mem::take(&mut *self.0.lock());
        sum.checked_div(count)
    }
}

pub struct Throttle {
    /// Shedding cannot cure a delay that has another cause, so this much a second always passes.
    least_rate: f64,
    is_engaged: AtomicBool,
    /// Since the last adjustment.
    spent: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What the node is thought to manage each second, and what it now lets in.
    capacity: f64,
    rate: f64,
    /// What has passed each second, smoothed.
    throughput: f64,
    allowance: f64,
    /// One long delay is a hiccup, so the smaller of the last two counts.
    last_excess: Duration,
    /// Seconds since there last was an excess.
    calm_for: f64,
    waiting: Line,
}

impl Throttle {
    pub fn new(least_rate: f64, most_waiting: usize) -> Throttle {
        let state = State { waiting: Line::new(most_waiting), ..State::default() };
        Throttle { least_rate, is_engaged: false.into(), spent: 0.into(), state: Mutex::new(state) }
    }

    pub fn is_engaged(&self) -> bool {
        self.is_engaged.load(Relaxed)
    }

    pub fn has_waiters(&self) -> bool {
        !self.state.lock().waiting.is_empty()
    }

    /// Whether it is worth watching closely.
    pub fn is_busy(&self) -> bool {
        self.is_engaged() || self.throughput() > self.least_rate
    }

    pub fn throughput(&self) -> f64 {
        self.state.lock().throughput
    }

    /// Returns whether the work may go ahead.
    pub async fn pass(&self, tenant: Tenant, cost: u64) -> bool {
        let passed = match self.queue(tenant, cost) {
            Some(turn) => turn.await.is_ok(),
            None => true,
        };
        self.spent.fetch_add(if passed { cost } else { 0 }, Relaxed);
        passed
    }

    /// For work that must not wait. What comes after it waits for longer.
    pub fn charge(&self, cost: u64) {
        self.spent.fetch_add(cost, Relaxed);
        if self.is_engaged() {
            self.state.lock().allowance -= cost as f64;
        }
    }

    fn queue(&self, tenant: Tenant, cost: u64) -> Option<Turn> {
        let mut state = self.is_engaged().then(|| self.state.lock())?;
        if state.allowance > 0.0 {
            state.allowance -= cost as f64;
            return None;
        }
        Some(state.waiting.join(tenant, Instant::now() + LONGEST_WAIT, cost))
    }

    pub fn release(&self, now: Instant, elapsed: Duration) {
        let mut state = self.state.lock();
        let allowance = (state.allowance + state.rate * elapsed.as_secs_f64()).min(state.rate * BURST);
        state.allowance = state.waiting.release(allowance);
        if !self.is_engaged() {
            state.waiting.release(f64::INFINITY);
        }
        state.waiting.expire(now);
    }

    /// `excess` is by how much the standing delay exceeds what is tolerated, if it is known.
    ///
    /// Less work shows in the queues only a round trip later, so cutting until they shrink would cut
    /// far too much. Most of the cut is therefore in proportion to the delay, and goes with it.
    pub fn adjust(&self, excess: Option<Duration>, elapsed: Duration) {
        let mut state = self.state.lock();
        let elapsed = elapsed.as_secs_f64();
        let passed = self.spent.swap(0, Relaxed) as f64 / elapsed;
        state.throughput += (passed - state.throughput) / 4.0;
        let Some(latest) = excess else { return };
        let excess = latest.min(std::mem::replace(&mut state.last_excess, latest)).min(WORST).as_secs_f64();
        state.calm_for = if excess > 0.0 { 0.0 } else { state.calm_for + elapsed };
        if excess > 0.0 {
            let known = if self.is_engaged.swap(true, Relaxed) { state.capacity } else { f64::MAX };
            let plausible = known.min(state.throughput * (1.0 + QUICK_CUT * excess));
            state.capacity = plausible / (1.0 + LASTING_CUT * excess * elapsed.min(0.1));
        } else if self.is_engaged() {
            state.capacity *= 1.0 + (GROWTH + ACCELERATION * state.calm_for) * elapsed;
            let is_needed = !state.waiting.is_empty() || state.capacity < 1.5 * state.throughput;
            self.is_engaged.store(is_needed, Relaxed);
        }
        state.capacity = state.capacity.max(self.least_rate);
        state.rate = (state.capacity / (1.0 + QUICK_CUT * excess)).max(self.least_rate);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const STEP: Duration = Duration::from_millis(50);

    fn strained() -> Throttle {
        let throttle = Throttle::new(10.0, 2);
        (0..2).for_each(|_| throttle.adjust(Some(WORST), STEP));
        throttle
    }

    #[test]
    fn one_long_delay_is_no_overload() {
        let throttle = Throttle::new(10.0, 2);
        [Some(WORST), None, Some(Duration::ZERO), Some(WORST)]
            .into_iter()
            .for_each(|excess| throttle.adjust(excess, STEP));
        assert_eq!(throttle.pass(Tenant(1), 1).now_or_never(), Some(true));
    }

    #[test]
    fn the_newest_is_served_and_the_oldest_refused() {
        let throttle = strained();
        let (mut older, mut newer) =
            (Box::pin(throttle.pass(Tenant(1), 5)), Box::pin(throttle.pass(Tenant(1), 5)));
        assert_eq!(((&mut older).now_or_never(), (&mut newer).now_or_never()), (None, None));
        throttle.release(Instant::now() + 2 * LONGEST_WAIT, STEP);
        assert_eq!((older.now_or_never(), newer.now_or_never()), (Some(false), Some(true)));
    }

    #[test]
    fn what_was_charged_is_waited_for_by_what_follows() {
        let throttle = strained();
        throttle.charge(100);
        let mut next = Box::pin(throttle.pass(Tenant(1), 1));
        assert_eq!((&mut next).now_or_never(), None);
        throttle.release(Instant::now(), STEP);
        assert_eq!(next.now_or_never(), None);
    }

    #[test]
    fn the_limit_goes_once_the_queues_are_short() {
        let throttle = strained();
        assert!(throttle.is_engaged());
        throttle.adjust(Some(Duration::ZERO), STEP);
        assert!(!throttle.is_engaged());
    }
}
