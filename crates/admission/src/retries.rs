//! Knowing a refused call when it comes back, and letting it use only what new calls leave.
//!
//! Clients try again for many seconds. If their retries looked new, an overload would last for as long as its backlog does.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::Priority;

/// A refusal is remembered for once or twice this time, which is longer than a client's first pauses.
const GENERATION: Duration = Duration::from_millis(2500);
/// A generation ends early once it has so many calls.
const MAX_CALLS: usize = 1 << 16;
/// For this long after a new call has been refused, retries may fill the queues as far as new commits may.
const SHORTAGE_LASTS: Duration = Duration::from_secs(3);
/// What is then left of them gets only this part of that, which new calls hardly notice.
const FULLNESS_AFTERWARDS: f64 = 1.0 / 3.0;
/// About two commits with a message each.
const SLACK_BYTES: f64 = 8e3;

/// A retry starts only while all commits in progress, new ones included, hold less than this window. It has no floor, since
/// a floor for each worker adds up to most of what a large node can do. See `journal/speed/a-backlog-gets-what-is-left.md`.
#[derive(Default)]
pub struct BacklogWindow {
    pub bytes: f64,
    /// The time since a new call was last refused.
    pub calm_for: Duration,
}

impl BacklogWindow {
    /// `held` is the bytes of the commits in progress.
    pub fn adjust(&mut self, fullness: f64, held: usize, do_retries_wait: bool, elapsed: Duration) {
        self.calm_for += elapsed;
        let target = if self.calm_for < SHORTAGE_LASTS { 1.0 } else { FULLNESS_AFTERWARDS };
        let (held, room) = (held as f64, (1.0 - fullness / target).max(-2.0));
        self.bytes = match do_retries_wait {
            true => self.bytes + room * elapsed.as_secs_f64().min(0.25) * (self.bytes + 8.0 * SLACK_BYTES),
            false => held + SLACK_BYTES,
        }
        .clamp(held / 2.0, 2.0 * held + SLACK_BYTES)
        .max(SLACK_BYTES);
    }
}

/// How many calls of each hash have been refused and have not come back, in the present generation and the last. Their
/// retries will have that priority.
pub struct Refusals {
    generations: [FxHashMap<u64, (u32, Priority)>; 2],
    began: Instant,
}

impl Refusals {
    pub fn new(now: Instant) -> Refusals {
        Refusals { generations: Default::default(), began: now }
    }

    pub fn note(&mut self, now: Instant, hash: u64, priority: Priority) {
        self.age(now);
        let calls = self.generations[0].entry(hash).or_insert((0, priority));
        *calls = (calls.0 + 1, priority);
    }

    /// Forgets one refusal of that call, if there was any. A calm worker hashes nothing.
    pub fn take(&mut self, hash: impl FnOnce() -> u64) -> Option<Priority> {
        if self.generations.iter().all(FxHashMap::is_empty) {
            return None;
        }
        let hash = hash();
        let mut counts = self.generations.iter_mut().rev().filter_map(|calls| calls.get_mut(&hash));
        let (count, priority) = counts.find(|(count, _)| *count > 0)?;
        *count -= 1;
        Some(*priority)
    }

    pub fn age(&mut self, now: Instant) {
        if now >= self.began + GENERATION || self.generations[0].len() >= MAX_CALLS {
            (self.generations[1], self.began) = (std::mem::take(&mut self.generations[0]), now);
        }
    }
}
