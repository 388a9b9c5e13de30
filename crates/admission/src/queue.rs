//! The requests of one class that wait to start.
//!
//! Each project has a *flow* for each [`Priority`], and flows take turns, so a flood delays only itself. Within a
//! flow, requests start in the order of their arrival. Those that have become *late* start only when no other can,
//! the least hopeless first. So during an overload the requests that are served are served quickly, and after it
//! new requests do not wait behind its backlog.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use quorate_protocol::Tenant;

use crate::budget::Amount;
use crate::{Priority, Request};

/// Projects beyond this many share flows, since a client without a token can make up their names. They are spread over
/// as many flows again. If all shared one, each would wait hundreds of times as long as the others (bug 842).
const MAX_FLOWS: usize = 256;

/// A request that waits, and the caller's means of answering it.
pub struct Waiter<W> {
    pub request: Request,
    pub since: Instant,
    /// It must not start after this time.
    pub until: Instant,
    pub token: W,
}

impl<W> Waiter<W> {
    fn amount(&self) -> Amount {
        Amount { requests: 1, bytes: self.request.bytes }
    }
}

struct Flow<W> {
    key: (Tenant, Priority),
    timely: VecDeque<Waiter<W>>,
    /// By deadline, and then by a number that tells them apart.
    late: BTreeMap<(Instant, u64), Waiter<W>>,
    amount: Amount,
}

/// Where in a flow a request is taken from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Part {
    Timely,
    /// The late one with the most time left.
    LeastHopeless,
    /// The late one with the least.
    MostUrgent,
}

pub struct Queue<W> {
    /// The flow whose turn is next comes first.
    flows: VecDeque<Flow<W>>,
    amount: Amount,
    last_number: u64,
    /// When a request that is no part of a flood last became late.
    pub fell_behind: Option<Instant>,
}

impl<W> Queue<W> {
    pub fn new() -> Queue<W> {
        Queue { flows: VecDeque::new(), amount: Amount::default(), last_number: 0, fell_behind: None }
    }

    pub fn len(&self) -> usize {
        self.amount.requests
    }

    /// Whether any request waits that is late.
    pub fn has_late(&self) -> bool {
        self.flows.iter().any(|flow| !flow.late.is_empty())
    }

    /// The same, leaving out those that are late only behind their own connections' backlog.
    pub fn has_late_beside_bulk(&self) -> bool {
        self.flows.iter().any(|flow| flow.key.1 != Priority::Bulk && !flow.late.is_empty())
    }

    /// Whether any request waits that is not late.
    pub fn has_timely(&self) -> bool {
        self.flows.iter().any(|flow| !flow.timely.is_empty())
    }

    /// Whether a new request would have to queue behind an earlier one of its own flow.
    pub fn has_ahead_of(&self, request: &Request) -> bool {
        self.flows
            .iter()
            .any(|flow| flow.key == (request.tenant, request.priority) && !flow.timely.is_empty())
    }

    /// The projects that have at least so many requests or so many bytes waiting, the first since before `moment`.
    pub fn backlogged(&self, least: Amount, moment: Instant) -> impl Iterator<Item = Tenant> {
        let is_old = move |flow: &Flow<W>| flow.timely.front().is_some_and(|first| first.since < moment);
        self.flows
            .iter()
            .filter(move |flow| {
                (flow.amount.requests >= least.requests || flow.amount.bytes >= least.bytes) && is_old(flow)
            })
            .map(|flow| flow.key.0)
    }

    pub fn push(&mut self, waiter: Waiter<W>) {
        let Request { tenant, priority, .. } = waiter.request;
        let find = |key| self.flows.iter().position(|flow| flow.key == key);
        let has_own = self.flows.len() < MAX_FLOWS || find((tenant, priority)).is_some();
        let key = (if has_own { tenant } else { Tenant(tenant.0 % MAX_FLOWS as u64) }, priority);
        let place = find(key).unwrap_or_else(|| {
            let (timely, late, amount) = Default::default();
            self.flows.push_back(Flow { key, timely, late, amount });
            self.flows.len() - 1
        });
        self.amount += waiter.amount();
        self.flows[place].amount += waiter.amount();
        self.flows[place].timely.push_back(waiter);
    }

    /// While the queue holds more than `max`, removes a request from the flow that holds most: its most hopeless
    /// if any is late, and otherwise its newest. A request that is alone always fits.
    pub fn pop_excess(&mut self, max: Amount) -> Option<Waiter<W>> {
        let part: fn(&Flow<W>) -> usize = match self.amount {
            Amount { requests, .. } if requests > max.requests => |flow| flow.amount.requests,
            Amount { requests: 2.., bytes } if bytes > max.bytes => |flow| flow.amount.bytes,
            _ => return None,
        };
        let (place, flow) = self.flows.iter_mut().enumerate().max_by_key(|(_, flow)| part(flow))?;
        let waiter = flow.late.pop_first().map(|(_, waiter)| waiter).or_else(|| flow.timely.pop_back())?;
        Some(self.removed(place, waiter))
    }

    /// Removes the next request of that part that `may_go`, from the first flow that has one. The flow goes last.
    pub fn pop(&mut self, part: Part, mut may_go: impl FnMut(&Waiter<W>) -> bool) -> Option<Waiter<W>> {
        let place = self.flows.iter().position(|flow| match part {
            Part::Timely => flow.timely.front().is_some_and(&mut may_go),
            Part::LeastHopeless => flow.late.values().next_back().is_some_and(&mut may_go),
            Part::MostUrgent => flow.late.values().next().is_some_and(&mut may_go),
        })?;
        let mut flow = self.flows.remove(place)?;
        let waiter = match part {
            Part::Timely => flow.timely.pop_front(),
            Part::LeastHopeless => flow.late.pop_last().map(|(_, waiter)| waiter),
            Part::MostUrgent => flow.late.pop_first().map(|(_, waiter)| waiter),
        };
        self.flows.push_back(flow);
        Some(self.removed(self.flows.len() - 1, waiter?))
    }

    /// Removes a late request whose deadline is the nearest of its flow's, if it `is_due`.
    pub fn pop_hopeless(&mut self, is_due: impl Fn(&Waiter<W>) -> bool) -> Option<Waiter<W>> {
        let place = (self.flows.iter()).position(|flow| flow.late.values().next().is_some_and(&is_due))?;
        let (_, waiter) = self.flows[place].late.pop_first()?;
        Some(self.removed(place, waiter))
    }

    /// Removes the requests whose callers have left.
    pub fn remove_abandoned(&mut self, has_left: impl Fn(&W) -> bool) {
        for Flow { timely, late, amount, .. } in &mut self.flows {
            let mut stays = |waiter: &Waiter<W>| {
                let stays = !has_left(&waiter.token);
                if !stays {
                    *amount -= waiter.amount();
                    self.amount -= waiter.amount();
                }
                stays
            };
            timely.retain(&mut stays);
            late.retain(|_, waiter| stays(waiter));
        }
        self.flows.retain(|flow| flow.amount.requests > 0);
    }

    /// Makes those requests late that have waited for `late_after`, or whose time has run out.
    pub fn age(&mut self, now: Instant, late_after: Option<Duration>) {
        let is_late = |waiter: &Waiter<W>| {
            now >= waiter.until
                || waiter.request.priority == Priority::Late
                || late_after.is_some_and(|after| now >= waiter.since + after)
        };
        for flow in self.flows.iter_mut().filter(|flow| flow.timely.iter().any(is_late)) {
            for waiter in std::mem::take(&mut flow.timely) {
                if is_late(&waiter) {
                    self.last_number += 1;
                    self.fell_behind =
                        Some(now).filter(|_| flow.key.1 != Priority::Bulk).or(self.fell_behind);
                    flow.late.insert((waiter.until, self.last_number), waiter);
                } else {
                    flow.timely.push_back(waiter);
                }
            }
        }
    }

    fn removed(&mut self, place: usize, waiter: Waiter<W>) -> Waiter<W> {
        self.amount -= waiter.amount();
        self.flows[place].amount -= waiter.amount();
        if self.flows[place].amount.requests == 0 {
            self.flows.remove(place);
        }
        waiter
    }
}
