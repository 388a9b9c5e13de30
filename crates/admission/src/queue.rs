//! The requests of one class that wait to start. Every class has this one kind of queue, with two rules.
//!
//! **The project that has used least goes next.** Each project has a *flow* for each [`Priority`], whose requests start in the
//! order of their arrival. A flow is charged what its work costs, but only while somebody waits. So a flood delays only itself,
//! and a project that has the node nearly to itself is not slowed. This is start-time fair queueing.
//!
//! **A request joins only if it will start in time,** as far as the queue's length and pace can tell. A burst that the callers'
//! deadlines can absorb therefore fails nothing. A queue that keeps refusing absorbs nothing, and only adds delay. So each refusal
//! shortens the wait that its flow allows, and an overload that lasts leaves no backlog behind.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use quorate_protocol::Tenant;

use crate::budget::Amount;
use crate::{Priority, Request};

/// Projects beyond this many share flows, since a client without a token can make up their names. They are spread over
/// as many flows again. If all shared one, each would wait hundreds of times as long as the others (bug 842).
const MAX_FLOWS: usize = 256;
/// Refusals shorten a flow's wait to no less than this. The pace is counted in periods of the same length.
const SHORT_WAIT: Duration = Duration::from_millis(250);
/// A flow that has waited for less than this may have met only a hiccup, and the pace says nothing about it.
const PACE_KNOWN_AFTER: Duration = Duration::from_secs(1);
/// The seconds for which a queue remembers its best pace, and the most by which refusals shorten a wait.
const MEMORY: f64 = 4.0;

/// So many times as many retries may wait as other requests, since they hold no places yet.
const ROOM_FOR_RETRIES: usize = 4;

/// A request that waits, and the caller's means of answering it.
pub struct Waiter<W> {
    pub request: Request,
    pub since: Instant,
    /// It must not start after this time.
    pub until: Option<Instant>,
    pub token: W,
}

impl<W> Waiter<W> {
    fn amount(&self) -> Amount {
        Amount { requests: 1, bytes: self.request.bytes }
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now >= until)
    }
}

struct Flow<W> {
    key: (Tenant, Priority),
    waiters: VecDeque<Waiter<W>>,
    amount: Amount,
    /// What it has been charged, on the scale of [`Queue::served`].
    used: u64,
    began: Instant,
    /// The seconds by which its refusals have shortened the wait that it allows. They come back while it is empty.
    shortened_by: f64,
}

impl<W> Flow<W> {
    fn is_of_retries(&self) -> bool {
        self.key.1 == Priority::Retry
    }
}

pub struct Queue<W> {
    /// Of those that have used the same, the first goes next.
    flows: Vec<Flow<W>>,
    amount: Amount,
    /// The least that any waiting flow had used when one was last served. A flow that has been idle begins here, so it cannot save up.
    served: u64,
    /// The most requests that have started in a second lately. An error on the high side only makes a refusal late, and one on
    /// the low side would fail a call that could have been served.
    pace: f64,
    /// When the present period began, and how many requests have started in it.
    period: (Instant, usize),
}

impl<W> Queue<W> {
    pub fn new(now: Instant) -> Queue<W> {
        Queue { flows: Vec::new(), amount: Amount::default(), served: 0, pace: 0.0, period: (now, 0) }
    }

    pub fn len(&self) -> usize {
        self.amount.requests
    }

    /// The first request of each flow, and all that waits in that flow.
    pub fn heads(&self) -> impl Iterator<Item = (&Waiter<W>, Amount)> {
        self.flows.iter().filter_map(|flow| Some((flow.waiters.front()?, flow.amount)))
    }

    fn key_of(&self, &Request { tenant, priority, .. }: &Request) -> (Tenant, Priority) {
        let has_own =
            self.flows.len() < MAX_FLOWS || self.flows.iter().any(|it| it.key == (tenant, priority));
        (if has_own { tenant } else { Tenant(tenant.0 % MAX_FLOWS as u64) }, priority)
    }

    fn find(&self, request: &Request) -> Option<usize> {
        let key = self.key_of(request);
        self.flows.iter().position(|flow| flow.key == key)
    }

    fn flow_of(&mut self, now: Instant, request: &Request) -> &mut Flow<W> {
        let place = self.find(request).unwrap_or_else(|| {
            let (key, (waiters, amount, shortened_by)) = (self.key_of(request), Default::default());
            self.flows.push(Flow { key, waiters, amount, used: self.served, began: now, shortened_by });
            self.flows.len() - 1
        });
        let flow = &mut self.flows[place];
        if flow.waiters.is_empty() {
            flow.used = flow.used.max(self.served);
        }
        flow
    }

    /// Whether a new request would have to queue behind an earlier one of its own flow. A retry is behind all.
    pub fn has_ahead_of(&self, request: &Request) -> bool {
        let has_own = || self.find(request).is_some_and(|place| self.flows[place].amount.requests > 0);
        self.len() > 0 && (request.priority == Priority::Retry || has_own())
    }

    /// Whether a request that joined now would start before `until`. One that finishes earlier work is always worth its place,
    /// and a retry would only come back sooner.
    pub fn is_in_time(&self, now: Instant, request: &Request, until: Instant) -> bool {
        let Some(flow) = self.find(request).map(|place| &self.flows[place]) else { return true };
        let rivals = self.flows.iter().filter(|it| !it.is_of_retries());
        let ahead: usize = rivals.map(|it| it.amount.requests.min(flow.amount.requests)).sum();
        let time = until.saturating_duration_since(now).as_secs_f64();
        let allowed = (time - flow.shortened_by).max(time.min(SHORT_WAIT.as_secs_f64()));
        !request.priority.is_new()
            || now < flow.began + PACE_KNOWN_AFTER
            || ahead as f64 <= allowed * self.pace
    }

    /// Takes note that a request has started, whether or not it has waited.
    pub fn note_start(&mut self, request: &Request) {
        self.period.1 += usize::from(request.priority.is_new());
    }

    /// Takes note of a refusal. It counts as half a request ahead of the others, and so causes one more refusal at most.
    pub fn note_refusal(&mut self, request: &Request) {
        if let Some(flow) = self.find(request).map(|place| &mut self.flows[place]) {
            flow.shortened_by = (flow.shortened_by + 0.5 / self.pace.max(1.0)).min(MEMORY);
        }
    }

    /// Charges the request's cost to its flow.
    pub fn charge(&mut self, now: Instant, request: &Request) {
        if self.len() > 0 {
            self.flow_of(now, request).used += request.cost.max(1);
        }
    }

    pub fn push(&mut self, waiter: Waiter<W>) {
        self.amount += waiter.amount();
        let flow = self.flow_of(waiter.since, &waiter.request);
        flow.amount += waiter.amount();
        flow.waiters.push_back(waiter);
    }

    /// Removes the first request of the flow that has used least, of those whose first request `may_go`.
    pub fn pop(&mut self, may_go: impl Fn(&Waiter<W>) -> bool) -> Option<Waiter<W>> {
        let ready = self.flows.iter().enumerate().filter(|(_, it)| it.waiters.front().is_some_and(&may_go));
        let (place, _) = ready.min_by_key(|(_, flow)| (flow.is_of_retries(), flow.used))?;
        let waiting = self.flows.iter().filter(|it| !it.waiters.is_empty() && !it.is_of_retries());
        self.served = waiting.map(|it| it.used).min().unwrap_or(self.served);
        let waiter = self.flows[place].waiters.pop_front()?;
        Some(self.removed(place, waiter))
    }

    /// While the queue holds more than `max`, removes the newest request of the flow that holds most. A request that is alone
    /// always fits, and so does one that finishes earlier work.
    pub fn pop_excess(&mut self, max: Amount) -> Option<Waiter<W>> {
        let retries: usize =
            self.flows.iter().filter(|it| it.is_of_retries()).map(|it| it.amount.requests).sum();
        let part: fn(&Flow<W>) -> usize = match self.amount {
            _ if retries / ROOM_FOR_RETRIES > max.requests => {
                |it| it.amount.requests * usize::from(it.is_of_retries())
            }
            Amount { requests, .. } if requests - retries > max.requests => {
                |it| it.amount.requests * usize::from(it.key.1.is_new())
            }
            Amount { requests: 2.., bytes } if bytes > max.bytes => {
                |it| it.amount.bytes * usize::from(it.key.1.is_new())
            }
            _ => return None,
        };
        let (place, flow) = self
            .flows
            .iter_mut()
            .enumerate()
            .filter(|(_, it)| part(it) > 0)
            .max_by_key(|(_, it)| part(it))?;
        let waiter = flow.waiters.pop_back()?;
        Some(self.removed(place, waiter))
    }

    /// Removes all requests that `must_leave`.
    pub fn remove(&mut self, must_leave: impl Fn(&Waiter<W>) -> bool) -> Vec<Waiter<W>> {
        let mut removed = Vec::new();
        for place in 0..self.flows.len() {
            if self.flows[place].waiters.iter().any(&must_leave) {
                for waiter in std::mem::take(&mut self.flows[place].waiters) {
                    match must_leave(&waiter) {
                        true => removed.push(self.removed(place, waiter)),
                        false => self.flows[place].waiters.push_back(waiter),
                    }
                }
            }
        }
        removed
    }

    /// Measures the pace, and forgets the flows that no longer matter.
    pub fn tick(&mut self, now: Instant) {
        let (elapsed, is_waited_for) = (now.saturating_duration_since(self.period.0), self.len() > 0);
        if elapsed >= SHORT_WAIT {
            let (seconds, (_, started)) =
                (elapsed.as_secs_f64(), std::mem::replace(&mut self.period, (now, 0)));
            // While nobody waits, what starts is only what has come.
            let kept = if is_waited_for { (-seconds / MEMORY).exp() } else { 1.0 };
            self.pace = (self.pace * kept).max(started as f64 / seconds);
            for flow in self.flows.iter_mut().filter(|flow| flow.waiters.is_empty()) {
                flow.shortened_by = (flow.shortened_by - seconds / 2.0).max(0.0);
            }
        }
        let served = self.served;
        self.flows.retain(|it| {
            it.amount.requests > 0 || it.shortened_by > 0.0 || (is_waited_for && it.used > served)
        });
    }

    fn removed(&mut self, place: usize, waiter: Waiter<W>) -> Waiter<W> {
        self.amount -= waiter.amount();
        self.flows[place].amount -= waiter.amount();
        waiter
    }
}
