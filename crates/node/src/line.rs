//! Requests that wait to be let in. Projects take turns. Within a project the newest go first, so that
//! what is served at all is served quickly.

use std::collections::VecDeque;
use std::time::Instant;

use quorate_protocol::Tenant;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

/// Fails if the request is refused.
pub type Turn = oneshot::Receiver<()>;

#[derive(Default)]
pub struct Line {
    most: usize,
    length: usize,
    /// The requests of each project in `rotation`, oldest first. Some of these queues may be empty.
    waiting: FxHashMap<Tenant, VecDeque<Waiter>>,
    /// The project whose turn is next comes first.
    rotation: VecDeque<Tenant>,
}

struct Waiter {
    until: Instant,
    cost: u64,
    go: oneshot::Sender<()>,
}

impl Line {
    pub fn new(most: usize) -> Line {
        Line { most, ..Line::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// If the line is full, the oldest request of a project that has at least its share of the line is refused.
    pub fn join(&mut self, tenant: Tenant, until: Instant, cost: u64) -> Turn {
        if self.length >= self.most {
            let share = (self.length / self.waiting.len().max(1)).max(1);
            let crowded = self.waiting.values_mut().find(|queue| queue.len() >= share);
            self.length -= usize::from(crowded.and_then(VecDeque::pop_front).is_some());
        }
        let (go, turn) = oneshot::channel();
        let queue = self.waiting.entry(tenant).or_insert_with(|| {
            self.rotation.push_back(tenant);
            VecDeque::new()
        });
        queue.push_back(Waiter { until, cost, go });
        self.length += 1;
        turn
    }

    /// Lets requests in while any of the allowance is left, and returns the rest. It may be overdrawn.
    pub fn release(&mut self, mut allowance: f64) -> f64 {
        while allowance > 0.0
            && let Some(tenant) = self.rotation.pop_front()
        {
            let Some(waiter) = self.waiting.get_mut(&tenant).and_then(VecDeque::pop_back) else {
                self.waiting.remove(&tenant);
                continue;
            };
            self.rotation.push_back(tenant);
            self.length -= 1;
            if waiter.go.send(()).is_ok() {
                allowance -= waiter.cost as f64;
            }
        }
        allowance
    }

    pub fn expire(&mut self, now: Instant) {
        self.waiting.values_mut().for_each(|queue| queue.retain(|waiter| now <= waiter.until));
        self.waiting.retain(|_, queue| !queue.is_empty());
        self.rotation.retain(|tenant| self.waiting.contains_key(tenant));
        self.length = self.waiting.values().map(VecDeque::len).sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_projects_flood_neither_pushes_out_nor_overtakes_another_project() {
        let (mut line, now) = (Line::new(10), Instant::now());
        let mut modest = [(); 2].map(|()| line.join(Tenant(1), now, 1));
        let _flood: Vec<_> = (0..100).map(|_| line.join(Tenant(2), now, 1)).collect();
        line.release(4.0);
        assert!(modest.iter_mut().all(|turn| turn.try_recv().is_ok()));
        assert_eq!(line.length, 6);
    }
}
