//! Requests that wait to be let in. The newest go first, so that what is served at all is served quickly.

use std::collections::VecDeque;
use std::time::Instant;

use tokio::sync::oneshot;

/// Fails if the request is refused.
pub type Turn = oneshot::Receiver<()>;

#[derive(Default)]
pub struct Line {
    most: usize,
    waiting: VecDeque<Waiter>,
}

struct Waiter {
    until: Instant,
    cost: u64,
    go: oneshot::Sender<()>,
}

impl Line {
    pub fn new(most: usize) -> Line {
        Line { most, waiting: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// If the line is full, the oldest is refused.
    pub fn join(&mut self, until: Instant, cost: u64) -> Turn {
        if self.waiting.len() >= self.most {
            self.waiting.pop_front();
        }
        let (go, turn) = oneshot::channel();
        self.waiting.push_back(Waiter { until, cost, go });
        turn
    }

    /// Lets requests in while any of the allowance is left, and returns the rest. It may be overdrawn.
    pub fn release(&mut self, mut allowance: f64) -> f64 {
        while allowance > 0.0
            && let Some(waiter) = self.waiting.pop_back()
        {
            if waiter.go.send(()).is_ok() {
                allowance -= waiter.cost as f64;
            }
        }
        allowance
    }

    pub fn expire(&mut self, now: Instant) {
        self.waiting.retain(|waiter| now <= waiter.until);
    }
}
