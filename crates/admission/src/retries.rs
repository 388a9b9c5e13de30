//! Knowing a refused call when it comes back.
//!
//! Some clients try again for many seconds. If their retries looked new, an overload would last for as long as its backlog does,
//! and refusing them again and again would take the time of the calls that are served. So a retry queues as
//! [`Priority::Retry`](crate::Priority::Retry). `journal/speed/one-queue-that-admits-by-deadline.md` has the trials.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

/// A refusal is remembered for once or twice this time, which is longer than a client's pauses.
const GENERATION: Duration = Duration::from_millis(2500);
/// A generation ends early once it has so many calls.
const MAX_CALLS: usize = 1 << 16;

/// How many calls of each hash have been refused and have not come back, in the present generation and the last.
pub struct Refusals {
    generations: [FxHashMap<u64, u32>; 2],
    began: Instant,
}

impl Refusals {
    /// It remembers none yet.
    pub fn new(now: Instant) -> Refusals {
        Refusals { generations: Default::default(), began: now }
    }

    /// Remembers the refusal of a call with this hash.
    pub fn note(&mut self, now: Instant, hash: u64) {
        self.age(now);
        *self.generations[0].entry(hash).or_default() += 1;
    }

    /// Forgets one refusal of that call, and returns whether there was any. A calm worker hashes nothing.
    pub fn take(&mut self, hash: impl FnOnce() -> u64) -> bool {
        if self.generations.iter().all(FxHashMap::is_empty) {
            return false;
        }
        let hash = hash();
        let mut counts = self.generations.iter_mut().rev().filter_map(|calls| calls.get_mut(&hash));
        counts.find(|count| **count > 0).map(|count| *count -= 1).is_some()
    }

    /// Forgets old refusals.
    pub fn age(&mut self, now: Instant) {
        if now >= self.began + GENERATION || self.generations[0].len() >= MAX_CALLS {
            (self.generations[1], self.began) = (std::mem::take(&mut self.generations[0]), now);
        }
    }
}
