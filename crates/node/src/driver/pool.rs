//! Work for threads that may block. Waking one costs more than most jobs do, so a burst wakes one,
//! and that one calls for help only if much is left.

use std::collections::VecDeque;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

use crate::throttle::StandingDelay;

/// The protocol bounds the queue: it has a few jobs out for each group that is in use.
pub struct Pool<T> {
    queue: Mutex<VecDeque<(Instant, T)>>,
    pub delay: StandingDelay,
    arrived: Condvar,
    /// How many items may wait behind a thread without another being woken.
    slack: usize,
}

impl<T> Pool<T> {
    pub fn new(slack: usize) -> Pool<T> {
        Pool { queue: Mutex::default(), delay: StandingDelay::default(), arrived: Condvar::new(), slack }
    }

    pub fn add(&self, items: Vec<T>) {
        if !items.is_empty() {
            let now = Instant::now();
            self.queue.lock().extend(items.into_iter().map(|item| (now, item)));
            self.arrived.notify_one();
        }
    }

    pub fn try_take(&self) -> Option<T> {
        self.queue.lock().pop_front().map(|(_, item)| item)
    }

    /// Blocks until there is an item.
    pub fn take(&self) -> T {
        let mut queue = self.queue.lock();
        loop {
            if let Some((added, item)) = queue.pop_front() {
                let crowded = queue.len() > self.slack;
                drop(queue);
                if crowded {
                    self.arrived.notify_one();
                }
                self.delay.observe(added.elapsed());
                return item;
            }
            self.arrived.wait(&mut queue);
        }
    }
}
