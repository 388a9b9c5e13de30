//! Knowing a refused call when it comes back, and letting it use only what new calls leave.
//!
//! Clients try again for many seconds. If their retries looked new, an overload would last for as long as its backlog does.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::Priority;
use crate::queue::Queue;

/// A refusal is remembered for once or twice this time, which is longer than a client's first pauses.
const GENERATION: Duration = Duration::from_millis(2500);
/// A generation ends early once it has so many calls.
const MAX_CALLS: usize = 1 << 16;
/// Retries may fill the queues to this part of the length at which new commits are held back.
const FULLNESS: f64 = 2.0 / 3.0;
/// Those that have waited in vain before are what a long overload leaves. They get only so much as new calls hardly notice.
const FULLNESS_IF_LATE: f64 = 1.0 / 3.0;
/// About two commits with a message each.
const SLACK_BYTES: f64 = 8e3;

/// A retry starts only while all commits in progress, new ones included, hold less than this window. It has no floor, since
/// a floor for each worker adds up to most of what a large node can do. See `journal/speed/a-backlog-gets-what-is-left.md`.
#[derive(Default)]
pub struct BacklogWindow {
    pub bytes: f64,
}

impl BacklogWindow {
    /// `held` is the bytes of the commits in progress.
    pub fn adjust<W>(&mut self, fullness: f64, held: usize, retries: &Queue<W>, elapsed: Duration) {
        let target = if retries.has_timely() { FULLNESS } else { FULLNESS_IF_LATE };
        let (held, room) = (held as f64, (1.0 - fullness / target).max(-2.0));
        self.bytes = match retries.len() > 0 {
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
