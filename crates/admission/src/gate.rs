//! One class at work: what it has in progress, what waits, and whether the next request may start.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use quorate_protocol::Tenant;

use crate::budget::{Amount, Budget, HELD_PER_FREE};
use crate::links::Demand;
use crate::queue::{Queue, Waiter};
use crate::rate::Rate;
use crate::{Class, Decision, Grant, Limit, Priority, Rejected, Request, Rules};

/// A transaction that begins under a window is promised so much of it, until its commit comes or this time has passed.
/// Otherwise each commit that ends would let all waiting transactions begin, only to have their commits refused.
const PROMISED_BYTES: usize = 3 << 10;
const PROMISED_FOR: Duration = Duration::from_millis(200);

/// The requests that have stopped waiting, with their answers.
pub type Decided<W> = Vec<(W, Result<Grant, Rejected>)>;

/// A class's limits and its queue.
pub struct Gate<W> {
    pub class: Class,
    pub rules: Rules,
    pub limits: Limits,
    pub queue: Queue<W>,
    /// Whether a request has found the window used up since the last adjustment.
    has_met_window: bool,
    /// What the window is for: the links, or the cores.
    pub window_is_for: Limit,
}

/// All that can keep a request from starting.
pub struct Limits {
    pub budget: Budget,
    pub rate: Option<Rate>,
    /// What may still start in this turn.
    pub left_in_turn: i64,
    /// While there is a window, nothing more starts once this many bytes are held.
    pub window: Option<usize>,
    /// Until when a part of the window is kept for each transaction that has begun, and has not sent its commit yet.
    promised: VecDeque<Instant>,
}

impl Limits {
    /// The first limit that keeps a request from starting now.
    pub fn check(&self, now: Instant, request: &Request) -> Result<(), Limit> {
        let is_new = request.priority != Priority::Prepaid;
        if is_new && self.left_in_turn <= 0 {
            return Err(Limit::Turn);
        }
        if is_new && self.rate.as_ref().is_some_and(|rate| rate.is_in_debt(now, request.tenant)) {
            return Err(Limit::Quota);
        }
        // Transactions that have begun go first, or the links would carry the beginnings of many that never end.
        let room = |window: usize| match is_new {
            true => window.saturating_sub(self.promised.len() * PROMISED_BYTES),
            false => 2 * window,
        };
        if request.tenant != Tenant::default()
            && self.window.is_some_and(|it| self.budget.held.bytes >= room(it))
        {
            return Err(Limit::Links);
        }
        self.budget.check(request.tenant, Amount::default(), self.budget.amount_of(request), HELD_PER_FREE)
    }
}

impl<W> Gate<W> {
    pub fn new(class: Class, rules: Rules, now: Instant) -> Gate<W> {
        let limits = Limits {
            budget: Budget::new(rules.max_in_progress),
            rate: rules.rate.map(Rate::new),
            left_in_turn: rules.per_turn.unwrap_or(i64::MAX),
            window: None,
            promised: VecDeque::new(),
        };
        Gate {
            class,
            rules,
            limits,
            queue: Queue::new(now),
            has_met_window: false,
            window_is_for: Limit::Links,
        }
    }

    pub fn admit(
        &mut self,
        now: Instant,
        request: Request,
        waiter: impl FnOnce() -> W,
        decided: &mut Decided<W>,
    ) -> Decision {
        let limit = match self.try_start(now, &request) {
            Ok(grant) => return Decision::Admitted(grant),
            Err(limit) => limit,
        };
        self.has_met_window |= limit == Some(Limit::Links);
        // The last quarter of its time is for the work itself. With less, a commit would begin only to end in doubt.
        let own_wait = request.deadline.map(|deadline| deadline.saturating_duration_since(now) * 3 / 4);
        let until = own_wait.into_iter().chain(self.rules.max_wait).min().map(|wait| now + wait);
        let is_in_time = until.is_none_or(|until| until > now && self.queue.is_in_time(now, &request, until));
        if !is_in_time || limit.is_some_and(|limit| !self.rules.waits_for(limit)) {
            return Decision::Rejected(self.refuse(&request, limit));
        }
        self.queue.push(Waiter { request, since: now, until, token: waiter() });
        while let Some(Waiter { request, token, .. }) = self.queue.pop_excess(self.rules.max_waiting) {
            decided.push((token, Err(self.refuse(&request, Some(Limit::Queue)))));
        }
        Decision::Queued
    }

    /// Starts the request, or returns the limit in its way. It is `None` if only earlier requests are.
    pub fn try_start(&mut self, now: Instant, request: &Request) -> Result<Grant, Option<Limit>> {
        self.limits.check(now, request)?;
        if self.queue.has_ahead_of(request) { Err(None) } else { Ok(self.start(now, request)) }
    }

    fn start(&mut self, now: Instant, request: &Request) -> Grant {
        let amount = self.limits.budget.amount_of(request);
        self.limits.budget.take(request.tenant, amount);
        if request.priority == Priority::Prepaid {
            self.limits.promised.pop_front();
        } else if request.bytes == 0 && self.limits.window.is_some() {
            self.limits.promised.push_back(now + PROMISED_FOR);
        }
        self.queue.note_start(request);
        self.charge(now, request);
        Grant { class: self.class, tenant: request.tenant, priority: request.priority, amount }
    }

    pub fn charge(&mut self, now: Instant, request: &Request) {
        if self.rules.per_turn.is_some() {
            self.limits.left_in_turn -= request.cost as i64;
        }
        self.limits.rate.iter_mut().for_each(|rate| rate.charge(now, request.tenant, request.cost));
        self.queue.charge(now, request);
    }

    /// Without a `limit`, only the requests ahead of it are in its way.
    fn refuse(&mut self, request: &Request, limit: Option<Limit>) -> Rejected {
        self.queue.note_refusal(request);
        let limit = match limit {
            // A queue that full links have caused must not send its requests over those links to other regions.
            None | Some(Limit::Queue | Limit::Links) if self.limits.window.is_some() => self.window_is_for,
            None if self.rules.per_turn.is_some() => Limit::Turn,
            limit => limit.unwrap_or(Limit::Queue),
        };
        Rejected::new(self.class, limit)
    }

    /// Decides the waiting requests that no longer have anything to wait for.
    pub fn serve(&mut self, now: Instant, decided: &mut Decided<W>) {
        while self.queue.len() > 0 {
            let (limits, rules) = (&self.limits, &self.rules);
            let may_go =
                |it: &Waiter<W>| !limits.check(now, &it.request).is_err_and(|it| rules.waits_for(it));
            let Some(waiter) = self.queue.pop(may_go) else { return };
            let answer = match self.limits.check(now, &waiter.request) {
                Ok(()) if !waiter.has_expired(now) => Ok(self.start(now, &waiter.request)),
                verdict => Err(self.refuse(&waiter.request, verdict.err())),
            };
            decided.push((waiter.token, answer));
        }
    }

    /// Who has wanted more than the window allows, since the last call. Behind retries, a new request has to wait for the next
    /// to end, so that alone does not count.
    pub fn take_demand(&mut self, now: Instant) -> Demand {
        let has_met_window = std::mem::take(&mut self.has_met_window);
        let is_retry = |it: &Waiter<W>| it.request.priority == Priority::Retry;
        let firsts = || self.queue.heads().map(|(first, _)| first);
        if firsts().any(is_retry) && firsts().all(|it| is_retry(it) || now < it.since + PROMISED_FOR / 10) {
            Demand::Retries
        } else if has_met_window || self.queue.len() > 0 {
            Demand::New
        } else {
            Demand::None
        }
    }

    /// Starts what time has made room for.
    pub fn tick(&mut self, now: Instant, decided: &mut Decided<W>) {
        while self.limits.promised.pop_front_if(|until| *until <= now).is_some() {}
        self.serve(now, decided);
        self.queue.tick(now);
    }

    /// Refuses the requests that have not started in time after all. It looks at every one that waits.
    pub fn expire(&mut self, now: Instant, decided: &mut Decided<W>) {
        for Waiter { request, token, .. } in self.queue.remove(|waiter| waiter.has_expired(now)) {
            let limit = self.limits.check(now, &request).err();
            decided.push((token, Err(self.refuse(&request, limit))));
        }
    }
}
