//! The rate at which large requests are read. It follows the load, and the projects that are sending divide it.
//!
//! Much of what a large request costs comes seconds later, with compaction, so no limit on what is in progress would bound it.
//! Each project has a token bucket that may be overdrawn. A request therefore never waits for its own bytes, however many they
//! are, and a project waits only for its own debt.

use std::time::{Duration, Instant};

use quorate_protocol::Tenant;
use rustc_hash::FxHashMap;

use crate::adaptive::{Adaptive, Level};

/// Projects beyond this many share one account, since a client without a token can make up their names.
const MAX_ACCOUNTS: usize = 16;
/// How far a project may be ahead of its part of the rate before it has to wait.
const GRACE: Duration = Duration::from_millis(250);

/// One class's rate, and each project's account.
pub struct Rate {
    level: Level,
    /// For each project, when its part of the rate will have covered all that it has spent.
    paid_until: FxHashMap<Tenant, Instant>,
    /// What all have spent since the last adjustment, and in a second lately.
    spent: u64,
    throughput: f64,
}

impl Rate {
    pub fn new(rules: Adaptive) -> Rate {
        Rate { level: Level::new(rules), paid_until: FxHashMap::default(), spent: 0, throughput: 0.0 }
    }

    fn account_of(&self, tenant: Tenant) -> Tenant {
        let has_own = self.paid_until.len() < MAX_ACCOUNTS || self.paid_until.contains_key(&tenant);
        if has_own { tenant } else { Tenant::default() }
    }

    /// Whether the project has to wait before it spends more.
    pub fn is_in_debt(&self, now: Instant, tenant: Tenant) -> bool {
        self.paid_until.get(&self.account_of(tenant)).is_some_and(|&paid_until| paid_until >= now + GRACE)
    }

    pub fn charge(&mut self, now: Instant, tenant: Tenant, cost: u64) {
        if cost > 0 {
            self.spent += cost;
            let own_rate = self.level.value() / self.paid_until.len().max(1) as f64;
            let paid_until = self.paid_until.entry(self.account_of(tenant)).or_insert(now);
            *paid_until = now.max(*paid_until) + Duration::from_secs_f64(cost as f64 / own_rate);
        }
    }

    /// Forgets the accounts that have been paid, and moves the rate.
    pub fn adjust(&mut self, now: Instant, pressure: f64, has_waiters: bool, elapsed: Duration) {
        self.paid_until.retain(|_, paid_until| *paid_until > now);
        let latest = std::mem::take(&mut self.spent) as f64 / elapsed.as_secs_f64();
        self.throughput += (latest - self.throughput) / 4.0;
        // Under a limit, what is spent comes in lumps, and says little about how much of the limit is used.
        let usage = if has_waiters { self.level.value() } else { self.throughput };
        self.level.adjust(pressure, usage, has_waiters, elapsed);
    }
}
