//! What each project may spend in a second. An account is a token bucket that may be overdrawn, so a request
//! never waits for its own cost, which is often known only afterwards, and a project waits only for its own debt.

use std::time::{Duration, Instant};

use quorate_protocol::Tenant;
use rustc_hash::FxHashMap;

use crate::adaptive::{Adaptive, Level};

/// A project is held to its share for this long after any other has used the node.
const SHARED_FOR: Duration = Duration::from_secs(3);
/// While the cores are at ease, their time is charged at this rate.
const DISCOUNT: f64 = 0.25;
/// Projects beyond this many share one account, since a client without a token can make up their names.
const MAX_DIVIDING_ACCOUNTS: usize = 16;
/// Nothing starts between two turns of a worker. So an adaptive rate lets a project be as far ahead as the last turn was
/// long, up to this much. Otherwise a slow worker would admit only a part of that rate.
const LONGEST_TURN: Duration = Duration::from_millis(250);

/// The rule of one class's accounts.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    kind: Kind,
    /// How far a project may be ahead of its rate before it has to wait.
    grace: Duration,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    /// The projects that are spending divide this rate among them.
    Fixed(f64),
    /// The same, with a rate that follows the load.
    Adaptive(Adaptive),
    /// Each project has this rate. One that has the node to itself is not limited.
    Share { rate: f64, is_of_cores: bool },
}

impl Quota {
    pub fn fixed(rate: f64, grace: Duration) -> Quota {
        Quota { kind: Kind::Fixed(rate), grace }
    }

    pub fn adaptive(rate: Adaptive, grace: Duration) -> Quota {
        Quota { kind: Kind::Adaptive(rate), grace }
    }

    /// A share of the cores, which a project may exceed by `burst`, and of which it gets more while they are idle.
    pub fn of_cores(rate: f64, burst: u64) -> Quota {
        let grace = Duration::from_secs_f64(burst as f64 / rate);
        Quota { kind: Kind::Share { rate, is_of_cores: true }, grace }
    }

    /// A share of the disk, which a project may exceed by `burst`.
    pub fn of_disk(rate: f64, burst: u64) -> Quota {
        Quota { kind: Kind::Share { rate, is_of_cores: false }, ..Quota::of_cores(rate, burst) }
    }
}

/// What decides whether shares apply, and at what price.
#[derive(Default)]
pub struct Neighbours {
    /// Two projects that have used the node lately, each with the time. Two are enough to know that it is shared.
    latest: [Option<(Tenant, Instant)>; 2],
    /// See [`Load::cpu`](crate::Load::cpu).
    pub cpu: f64,
}

impl Neighbours {
    /// Takes note of a project's work, unless it or two others were noted within `recently`. Returns whether it did.
    pub fn note(&mut self, now: Instant, tenant: Tenant, recently: Duration) -> bool {
        let own = self.latest.iter().position(|seen| seen.is_some_and(|(seen, _)| seen == tenant));
        let [first, second] = self.latest.map(|seen| seen.map(|(_, at)| at));
        let slot = &mut self.latest[own.unwrap_or(usize::from(second < first))];
        let is_news = tenant != Tenant::default() && slot.is_none_or(|(_, at)| now >= at + recently);
        if is_news {
            *slot = Some((tenant, now));
        }
        is_news
    }

    /// Whether any project but this one has used the node lately. When this one last did so must not matter,
    /// because a project whose work is all waiting for its share sends nothing new.
    fn has_others(&self, now: Instant, tenant: Tenant) -> bool {
        self.latest.into_iter().flatten().any(|(other, seen)| other != tenant && now < seen + SHARED_FOR)
    }
}

/// One of 64 bits that stands for a project. See [`Controller::marks`](crate::Controller::marks).
pub fn project_mark(tenant: Tenant) -> u64 {
    1 << (tenant.0 % 64)
}

/// The accounts of one class.
pub struct Accounts {
    quota: Quota,
    level: Option<Level>,
    /// The quota's grace, or more while turns are long.
    grace: Duration,
    /// For each project, when its rate will have covered all that it has spent.
    paid_until: FxHashMap<Tenant, Instant>,
    /// What all have spent since the last adjustment, and in a second lately.
    spent: u64,
    throughput: f64,
}

impl Accounts {
    pub fn new(quota: Quota) -> Accounts {
        let level = if let Kind::Adaptive(rules) = quota.kind { Some(Level::new(rules)) } else { None };
        Accounts {
            quota,
            level,
            grace: quota.grace,
            paid_until: FxHashMap::default(),
            spent: 0,
            throughput: 0.0,
        }
    }

    /// The rate of the class, or of each project if it is a share. It is infinite while nothing is limited.
    pub fn rate(&self) -> f64 {
        match self.quota.kind {
            Kind::Fixed(rate) | Kind::Share { rate, .. } => rate,
            Kind::Adaptive(_) => self.level.as_ref().map_or(f64::INFINITY, Level::value),
        }
    }

    /// The account that a project uses now, if it is limited at all. The cluster's own work has no share.
    fn account_of(&self, now: Instant, tenant: Tenant, neighbours: &Neighbours) -> Option<Tenant> {
        if let Kind::Share { .. } = self.quota.kind {
            return (tenant != Tenant::default() && neighbours.has_others(now, tenant)).then_some(tenant);
        }
        let has_own =
            || self.paid_until.len() < MAX_DIVIDING_ACCOUNTS || self.paid_until.contains_key(&tenant);
        self.rate().is_finite().then(|| if has_own() { tenant } else { Tenant::default() })
    }

    /// How long the project has to wait before it spends more, if it has to.
    pub fn debt(&self, now: Instant, tenant: Tenant, neighbours: &Neighbours) -> Option<Duration> {
        let paid_until = self.paid_until.get(&self.account_of(now, tenant, neighbours)?)?;
        paid_until.checked_duration_since(now + self.grace)
    }

    pub fn charge(&mut self, now: Instant, tenant: Tenant, cost: u64, neighbours: &Neighbours) {
        self.spent += cost;
        let Some(account) = self.account_of(now, tenant, neighbours).filter(|_| cost > 0) else { return };
        let price = match self.quota.kind {
            Kind::Share { is_of_cores: true, .. } => (DISCOUNT + 2.0 * neighbours.cpu).min(1.0),
            Kind::Share { is_of_cores: false, .. } => 1.0,
            Kind::Fixed(_) | Kind::Adaptive(_) => self.paid_until.len().max(1) as f64,
        };
        let time = Duration::from_secs_f64(cost as f64 * price / self.rate());
        let paid_until = self.paid_until.entry(account).or_insert(now);
        *paid_until = now.max(*paid_until) + time;
    }

    pub fn refund(&mut self, tenant: Tenant, cost: u64) {
        let time = Duration::from_secs_f64(cost as f64 / self.rate());
        if let Some(paid_until) = self.paid_until.get_mut(&tenant) {
            *paid_until = paid_until.checked_sub(time).unwrap_or(*paid_until);
        }
    }

    /// Forgets the accounts that have been paid, and moves an adaptive rate.
    pub fn adjust(&mut self, now: Instant, pressure: f64, has_waiters: bool, elapsed: Duration) {
        self.paid_until.retain(|_, paid_until| *paid_until > now);
        let latest = std::mem::take(&mut self.spent) as f64 / elapsed.as_secs_f64();
        self.throughput += (latest - self.throughput) / 4.0;
        if let Some(level) = &mut self.level {
            // Under a limit, what is spent comes in lumps, and says little about how much of the limit is used.
            let usage =
                if has_waiters && level.value().is_finite() { level.value() } else { self.throughput };
            level.adjust(pressure, usage, has_waiters, elapsed);
            self.grace = self.quota.grace.max(elapsed.min(LONGEST_TURN));
        }
    }

    /// The marks of the projects that have not paid for all that they have spent.
    pub fn marks(&self) -> u64 {
        self.paid_until.keys().fold(0, |marks, &tenant| marks | project_mark(tenant))
    }
}
