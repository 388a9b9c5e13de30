//! A queue of work for a foreman and some helpers.
//!
//! Waking a thread costs more than most work does, and work that changes cores finds cold caches. So the
//! foreman does it all for as long as it keeps up. A helper is called when work is late, and stays until none is left.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::beat::Beat;

/// Work that is this late, not counting the beat, is worth another thread.
const CALL_HELP_AFTER: Duration = Duration::from_micros(400);

/// Its users bound the queue: a task is in it once at most, and a group has only a few jobs out.
pub struct Pool<T> {
    queue: Mutex<Queue<T>>,
    beat: Arc<Beat>,
}

struct Queue<T> {
    /// In the order in which they are due.
    items: VecDeque<(Instant, T)>,
    /// When a helper was last called. One is given time to make a difference before the next.
    called: Instant,
    /// The last to have worked is called first, since its caches are the warmest.
    helpers: Vec<Thread>,
}

impl<T> Pool<T> {
    pub fn new(beat: Arc<Beat>) -> Pool<T> {
        let queue = Mutex::new(Queue { items: VecDeque::new(), called: Instant::now(), helpers: Vec::new() });
        Pool { queue, beat }
    }

    /// Waking the foreman is the caller's business. Returns whether the queue was empty.
    pub fn add(&self, item: T, may_wait: Duration) -> bool {
        self.change(|items, now| {
            let due = now + may_wait;
            let later = items.iter().rev().take_while(|(other, _)| *other > due).count();
            items.insert(items.len() - later, (due, item));
            items.len() == 1
        })
    }

    /// The next item, and how late it is.
    pub fn take(&self) -> Option<(T, Duration)> {
        self.take_if(|_| true)
    }

    pub fn take_if(&self, is_wanted: impl FnOnce(&T) -> bool) -> Option<(T, Duration)> {
        self.change(|items, now| {
            items.pop_front_if(|(_, item)| is_wanted(item)).map(|(due, item)| (item, now - due))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().items.is_empty()
    }

    pub fn wait_until_called(&self) {
        self.is_called_within(Duration::MAX);
    }

    pub fn is_called_within(&self, patience: Duration) -> bool {
        let (me, began) = (thread::current(), Instant::now());
        self.queue.lock().helpers.push(me.clone());
        loop {
            let mut queue = self.queue.lock();
            let Some(place) = queue.helpers.iter().position(|helper| helper.id() == me.id()) else {
                return true;
            };
            let Some(left) = patience.checked_sub(began.elapsed()) else {
                queue.helpers.remove(place);
                return false;
            };
            drop(queue);
            thread::park_timeout(left);
        }
    }

    fn change<R>(&self, change: impl FnOnce(&mut VecDeque<(Instant, T)>, Instant) -> R) -> R {
        let (now, patience) = (Instant::now(), CALL_HELP_AFTER + self.beat.length());
        let mut queue = self.queue.lock();
        let result = change(&mut queue.items, now);
        if queue.items.front().is_some_and(|&(due, _)| now > due.max(queue.called) + patience) {
            queue.called = now;
            let helper = queue.helpers.pop();
            drop(queue);
            helper.iter().for_each(Thread::unpark);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_can_wait_is_overtaken() {
        let pool = Pool::new(Arc::default());
        let (never, hour) = (Duration::ZERO, Duration::from_secs(3600));
        let was_empty =
            [(3, hour), (1, never), (4, hour), (2, never)].map(|(item, wait)| pool.add(item, wait));
        assert_eq!(was_empty, [true, false, false, false]);
        assert!(std::iter::from_fn(|| pool.take()).map(|(item, _)| item).eq(1..=4));
    }

    #[test]
    fn a_helper_that_gave_up_waiting_is_not_called() {
        let pool = Pool::<()>::new(Arc::default());
        assert!(!pool.is_called_within(Duration::from_millis(1)));
        assert!(pool.queue.lock().helpers.is_empty());
    }
}
