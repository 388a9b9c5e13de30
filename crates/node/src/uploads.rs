//! Large requests get only the capacity that small ones leave.
//!
//! A megabyte costs as much as dozens of small commits, and in lumps, so that the queues are empty in
//! between and never seem to stand. These therefore give way as soon as the cores are nearly full.
//! Projects share the rate equally, and each waits only for what it has overdrawn itself.
//! journal/large-requests-give-way.md has the measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::Tenant;
use rustc_hash::FxHashMap;

use crate::line::{Line, Turn};

/// Bytes a second: so many always pass, and so many after a calm. Much of their cost comes seconds
/// later, with flushes and compactions, so a flood must not start quickly.
const MIN_RATE: f64 = 2e6;
const CALM_RATE: f64 = 8e6;
/// Beyond the least, so that a busy node still takes the few large writes that come with many small ones.
const SHARE_OF_COMMITS: f64 = 0.25;
/// Of the rate, in a second.
const GROWTH: f64 = 2.0;
const CUT: f64 = 3.0;
const DECAY: f64 = 0.2;
/// How much unused allowance is kept, in seconds of the rate.
const BURST: f64 = 0.25;
/// A refusal only brings the same bytes back, so they wait for longer than other requests.
const PATIENCE: Duration = Duration::from_secs(3);

/// Projects beyond this many share one account, since a client without a token can make up their names.
const MAX_ACCOUNTS: usize = 16;

pub struct Uploads(Mutex<State>);

struct State {
    rate: f64,
    /// For each project.
    most_waiting: usize,
    /// Of the projects that have used some of their allowance.
    accounts: FxHashMap<Tenant, Account>,
}

struct Account {
    allowance: f64,
    waiting: Line,
}

impl Uploads {
    /// Each project may have `most_waiting` requests waiting.
    pub fn new(most_waiting: usize) -> Uploads {
        Uploads(Mutex::new(State { rate: CALM_RATE, most_waiting, accounts: FxHashMap::default() }))
    }

    /// Whether any have come lately, so that it is worth watching closely.
    pub fn is_in_use(&self) -> bool {
        let state = self.0.lock();
        state.accounts.values().any(|account| account.allowance < state.rate * BURST / 2.0)
    }

    /// `None` if the request may go ahead.
    pub fn queue(&self, tenant: Tenant, bytes: usize) -> Option<Turn> {
        let State { rate, most_waiting, accounts } = &mut *self.0.lock();
        let has_place = accounts.len() < MAX_ACCOUNTS || accounts.contains_key(&tenant);
        let account = accounts
            .entry(if has_place { tenant } else { Tenant::default() })
            .or_insert_with(|| Account { allowance: *rate * BURST, waiting: Line::new(*most_waiting) });
        if account.allowance > 0.0 {
            account.allowance -= bytes as f64;
            return None;
        }
        Some(account.waiting.join(tenant, Instant::now() + PATIENCE, bytes as u64))
    }

    pub fn release(&self, now: Instant, elapsed: Duration) {
        let State { rate, accounts, .. } = &mut *self.0.lock();
        let (each, full) = (*rate * elapsed.as_secs_f64() / accounts.len() as f64, *rate * BURST);
        accounts.retain(|_, account| {
            account.allowance = account.waiting.release((account.allowance + each).min(full));
            account.waiting.expire(now);
            account.allowance < full
        });
    }

    /// `room` is from 0 to 1. `commits` is what all commits have cost in a second lately, in bytes.
    pub fn adjust(&self, room: f64, commits: f64, elapsed: Duration) {
        let mut state = self.0.lock();
        let is_limiting =
            state.accounts.values().any(|account| !account.waiting.is_empty()) || state.rate < CALM_RATE;
        let change = match room {
            0.0 => -CUT,
            _ if is_limiting => GROWTH * room,
            _ => -DECAY,
        };
        let changed = state.rate * (change * elapsed.as_secs_f64()).exp();
        state.rate = changed.max(MIN_RATE + SHARE_OF_COMMITS * commits);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// How many of a hundred megabytes that wait may be read in the next second.
    fn passed_after(room: f64) -> usize {
        let uploads = Uploads::new(100);
        uploads.queue(Tenant(1), (CALM_RATE * BURST) as usize);
        let turns: Vec<_> = (0..100).filter_map(|_| uploads.queue(Tenant(1), 1_000_000)).collect();
        (0..10).for_each(|_| uploads.adjust(room, 0.0, SECOND));
        (0..20).for_each(|_| uploads.release(Instant::now() - PATIENCE, SECOND / 20));
        turns.into_iter().filter_map(|mut turn| turn.try_recv().ok()).count()
    }

    #[test]
    fn a_project_does_not_wait_for_what_another_has_overdrawn() {
        let uploads = Uploads::new(100);
        let waits = |tenant| uploads.queue(Tenant(tenant), 10 << 20).is_some();
        assert_eq!([1, 1, 2, 2].map(waits), [false, true, false, true]);
    }

    #[test]
    fn they_take_all_the_room_that_there_is_and_a_trickle_when_there_is_none() {
        assert_eq!([1.0, 0.0].map(passed_after), [100, 2]);
    }
}
