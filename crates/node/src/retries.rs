//! Requests that come back after a refusal get only the capacity that new ones leave.
//!
//! An overload leaves a backlog in its clients, which keep trying for many seconds. If those calls competed
//! with new ones, the overload would last until the backlog had gone. Refusing them again is no cure,
//! since it costs a good part of an answer and brings them back. So a first refusal is quick, and a
//! request that returns is held. We know it by its bytes, so clients need do nothing.
//!
//! A new request with the same bytes may be taken for the retry. Then the retry itself arrives as if it
//! were new, and frees it.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::Tenant;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::oneshot;

use crate::line::Line;

/// A refusal is remembered for one or two of these, and so for longer than clients first back off.
const MEMORY: Duration = Duration::from_secs(1);
const MAX_REMEMBERED: usize = 1 << 17;
/// Larger ones are never held, since they would take the memory that new requests need.
const LARGEST: usize = 32 << 10;
const LONGEST_HOLD: Duration = Duration::from_secs(10);
/// Requests a second, so that none is shut out by a delay that has another cause.
const MIN_RATE: f64 = 50.0;
const FIRST_RATE: f64 = 2000.0;
/// At each adjustment.
const GROWTH: f64 = 1.1;
const CUT: f64 = 0.7;

pub struct Retries {
    /// Spares every request of a calm node the lock.
    is_in_use: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By fingerprint, how many requests were refused lately, and before that. A busy user's are much alike.
    refused: [FxHashMap<u64, u32>; 2],
    age: Duration,
    held: Line,
    ever_held: u64,
    /// By fingerprint, what lets a held request go before its turn.
    pardons: FxHashMap<u64, oneshot::Sender<()>>,
    rate: f64,
    allowance: f64,
}

fn fingerprint(request: &[u8]) -> Option<u64> {
    (request.len() <= LARGEST).then(|| FxBuildHasher.hash_one(request))
}

fn take_one(refused: &mut FxHashMap<u64, u32>, fingerprint: u64) -> bool {
    let Entry::Occupied(mut count) = refused.entry(fingerprint) else { return false };
    *count.get_mut() -= 1;
    if *count.get() == 0 {
        count.remove();
    }
    true
}

impl Retries {
    pub fn new(most_held: usize) -> Retries {
        let state =
            State { held: Line::new(most_held), rate: FIRST_RATE, allowance: 1.0, ..State::default() };
        Retries { is_in_use: false.into(), state: Mutex::new(state) }
    }

    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Relaxed)
    }

    pub fn has_waiters(&self) -> bool {
        !self.state.lock().held.is_empty()
    }

    pub fn ever_held(&self) -> u64 {
        self.state.lock().ever_held
    }

    pub fn note_refusal(&self, request: &[u8]) {
        let fingerprint = fingerprint(request);
        let mut state = self.state.lock();
        if let Some(fingerprint) = fingerprint.filter(|_| state.refused[0].len() < MAX_REMEMBERED) {
            *state.refused[0].entry(fingerprint).or_default() += 1;
        }
        self.is_in_use.store(true, Relaxed);
    }

    /// `None` if the request may go ahead at once. Otherwise says in the end whether it may.
    pub fn queue(
        &self,
        tenant: Tenant,
        request: &[u8],
        until: Instant,
    ) -> Option<impl Future<Output = bool> + use<>> {
        let fingerprint = self.is_in_use().then(|| fingerprint(request))??;
        let mut state = self.state.lock();
        if !state.refused.iter_mut().rev().any(|refused| take_one(refused, fingerprint)) {
            _ = state.pardons.remove(&fingerprint)?.send(());
            return None;
        }
        if state.allowance > 0.0 {
            state.allowance -= 1.0;
            return None;
        }
        let turn = state.held.join(tenant, until.min(Instant::now() + LONGEST_HOLD), 1);
        state.ever_held += 1;
        let (pardon, pardoned) = oneshot::channel();
        state.pardons.insert(fingerprint, pardon);
        Some(async {
            tokio::select! {
                Ok(()) = pardoned => true,
                turn = turn => turn.is_ok(),
            }
        })
    }

    pub fn release(&self, elapsed: Duration) {
        let mut state = self.state.lock();
        let allowance = state.allowance.min(0.0) + state.rate * elapsed.as_secs_f64();
        state.allowance = state.held.release(allowance);
    }

    /// `has_room` says that no new request has had to wait, and that all queues are short.
    pub fn adjust(&self, has_room: bool, elapsed: Duration) {
        let mut state = self.state.lock();
        state.rate = match has_room {
            true if state.held.is_empty() => state.rate.max(FIRST_RATE),
            true => state.rate * GROWTH + MIN_RATE,
            false => (state.rate * CUT).max(MIN_RATE),
        };
        // Going through them all is dear, so it is done only now, for those that cannot wait until next time.
        state.held.expire(Instant::now() + elapsed);
        state.age += elapsed;
        if state.age >= MEMORY {
            state.age = Duration::ZERO;
            state.pardons.retain(|_, pardon| !pardon.is_closed());
            state.refused[1] = std::mem::take(&mut state.refused[0]);
            self.is_in_use.store(!state.refused[1].is_empty() || !state.held.is_empty(), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const STEP: Duration = Duration::from_millis(50);

    fn without_room() -> Retries {
        let retries = Retries::new(2);
        retries.state.lock().allowance = 0.0;
        retries
    }

    #[test]
    fn each_refusal_holds_one_request_with_the_same_bytes_until_there_is_room() {
        let retries = without_room();
        retries.note_refusal(b"ada");
        assert!(retries.queue(Tenant(1), b"bob", Instant::now() + MEMORY).is_none());
        let mut turn = Box::pin(retries.queue(Tenant(1), b"ada", Instant::now() + MEMORY).unwrap());
        assert_eq!((&mut turn).now_or_never(), None);
        retries.release(STEP);
        assert_eq!(turn.now_or_never(), Some(true));
    }

    #[test]
    fn a_request_that_was_taken_for_a_retry_goes_when_the_retry_comes() {
        let retries = without_room();
        retries.note_refusal(b"ada");
        let innocent = retries.queue(Tenant(1), b"ada", Instant::now() + MEMORY).unwrap();
        assert!(retries.queue(Tenant(1), b"ada", Instant::now() + MEMORY).is_none());
        assert_eq!(innocent.now_or_never(), Some(true));
    }

    #[test]
    fn refusals_of_the_same_bytes_are_counted() {
        let retries = without_room();
        (0..2).for_each(|_| retries.note_refusal(b"ada"));
        let are_held = [(); 3].map(|()| retries.queue(Tenant(1), b"ada", Instant::now() + MEMORY).is_some());
        assert_eq!(are_held, [true, true, false]);
        assert_eq!(retries.ever_held(), 2);
    }

    #[test]
    fn a_refusal_is_forgotten() {
        let retries = without_room();
        retries.note_refusal(b"ada");
        (0..2).for_each(|_| retries.adjust(false, MEMORY));
        assert!(!retries.is_in_use() && retries.queue(Tenant(1), b"ada", Instant::now() + MEMORY).is_none());
    }
}
