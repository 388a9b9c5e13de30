//! How much a search may take before it counts as a long read.

use std::cell::Cell;
use std::time::{Duration, Instant};

use crate::thread_time;

/// Of processor time, since a search that waits for a core is no larger for that.
const MAX_WORK: Duration = Duration::from_millis(30);
/// A search that waits for the disk, or for an index that another is building, must leave its thread too.
const MAX_STAY: Duration = Duration::from_secs(1);

/// What is left to the search on this thread.
pub struct Allowance {
    work_until: Duration,
    stay_until: Instant,
    /// The work cannot be used up before this. Reading the thread's clock takes a system call.
    next_look: Cell<Instant>,
}

impl Allowance {
    pub fn begin(now: Instant) -> Allowance {
        Allowance {
            work_until: thread_time() + MAX_WORK,
            stay_until: now + MAX_STAY,
            next_look: Cell::new(now + MAX_WORK),
        }
    }

    pub fn is_used_up(&self, now: Instant) -> bool {
        if now >= self.next_look.get() {
            self.next_look.set(self.stay_until.min(now + self.work_until.saturating_sub(thread_time())));
        }
        now >= self.next_look.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2284.
    #[test]
    fn work_uses_it_up_and_a_wait_for_a_core_does_not() {
        let began = Instant::now();
        let (waiting, working) = (Allowance::begin(began), Allowance::begin(began));
        assert!(!waiting.is_used_up(began + 20 * MAX_WORK) && waiting.is_used_up(began + MAX_STAY));
        while thread_time() < working.work_until {}
        assert!(working.is_used_up(began + MAX_WORK));
    }
}
