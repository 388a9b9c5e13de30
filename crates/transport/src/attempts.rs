//! Overlapping attempts to reach one peer.
//!
//! A dark path needs frequent attempts, since TCP backs off. But a peer that takes connections and is slow
//! to greet them is short of CPU, and each further handshake would make it slower, for good.
//! journal/a-storm-of-handshakes.md tells how we knew.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The path may have gone dark in the middle of a handshake, so another may begin beside one that is this old.
const ALONE_FOR: Duration = Duration::from_secs(1);

/// The attempts to reach one peer for one purpose. It lets only one handshake begin at a time.
#[derive(Default)]
pub struct Attempts {
    /// When the latest handshake began, if it has not ended.
    latest: Mutex<Option<Instant>>,
}

/// A handshake in progress. It counts as ended when this is dropped.
pub struct Handshake<'a> {
    attempts: &'a Attempts,
    began: Instant,
}

impl Attempts {
    /// Whether a recent handshake is still in progress, so that no other should begin.
    pub fn are_enough(&self, now: Instant) -> bool {
        is_young(*self.latest.lock(), now)
    }

    /// Takes note that a handshake begins. Returns `None` if a recent one is still in progress.
    pub fn begin(&self, now: Instant) -> Option<Handshake<'_>> {
        let mut latest = self.latest.lock();
        if is_young(*latest, now) {
            return None;
        }
        *latest = Some(now);
        Some(Handshake { attempts: self, began: now })
    }
}

fn is_young(handshake: Option<Instant>, now: Instant) -> bool {
    handshake.is_some_and(|began| now < began + ALONE_FOR)
}

impl Drop for Handshake<'_> {
    fn drop(&mut self) {
        self.attempts.latest.lock().take_if(|latest| *latest == self.began);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handshake_is_left_alone_until_it_ends_or_is_old() {
        let (attempts, now) = (Attempts::default(), Instant::now());
        let first = attempts.begin(now).unwrap();
        assert!(attempts.begin(now + ALONE_FOR / 2).is_none());
        let second = attempts.begin(now + ALONE_FOR).unwrap();
        drop(first);
        assert!(attempts.are_enough(now + ALONE_FOR));
        drop(second);
        assert!(!attempts.are_enough(now + ALONE_FOR));
    }
}
