//! Overlapping attempts to reach one peer.
//!
//! A dark path needs frequent attempts, since TCP backs off. But a peer that takes connections and is slow
//! to greet them is short of CPU, and each further handshake would make it slower, for good.
//! journal/network/a-storm-of-handshakes.md tells how we knew.
//!
//! The same goes for a gateway that is slow to connect. So the frequent attempts are counted for the whole node, in
//! one [`Path`] for each peer, and not for each of the partitions and workers that want a connection.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The path may have gone dark in the middle of a handshake, so another may begin beside one that is this old.
const ALONE_FOR: Duration = Duration::from_secs(1);

/// How often a peer is tried while connections to it do not come about.
const PROBE_EVERY: Duration = Duration::from_millis(200);
/// The same, once an attempt has had no answer at all. Such attempts may be piling up in a gateway.
const PROBE_SILENCE_EVERY: Duration = Duration::from_millis(400);

/// What all of a node's attempts to connect to one peer have shown.
#[derive(Default)]
pub struct Path {
    /// When the latest attempt began that got through.
    succeeded: Option<Instant>,
    /// When the latest attempt began that failed, and how it did.
    failed: Option<(Instant, io::ErrorKind, String)>,
    /// When the latest attempt began.
    tried: Option<Instant>,
}

impl Path {
    /// Decides whether a caller may try to connect now. One that may not is told `false` if it should wait for its
    /// earlier attempt, and otherwise how the latest attempt failed.
    pub fn admit(&mut self, attempts: &Attempts, now: Instant) -> io::Result<bool> {
        let mut connecting = attempts.connecting.lock();
        let failure = self.failed.as_ref().filter(|(began, ..)| Some(*began) > self.succeeded);
        // An attempt that a later one has overtaken was lost in the dark.
        let is_waiting = connecting.is_some() && *connecting >= self.succeeded;
        let is_silent = failure.is_some_and(|(_, kind, _)| *kind == io::ErrorKind::TimedOut);
        let pause = if is_silent { PROBE_SILENCE_EVERY } else { PROBE_EVERY };
        let is_probe_due = self.tried.is_none_or(|tried| now >= tried + pause);
        if is_probe_due || (failure.is_none() && !is_waiting) {
            (self.tried, *connecting) = (Some(now), Some(now));
            return Ok(true);
        }
        failure.map_or(Ok(false), |(_, kind, why)| Err(io::Error::new(*kind, why.clone())))
    }

    /// Takes note of how the attempt ended that was admitted at `began`.
    pub fn note(&mut self, attempts: &Attempts, began: Instant, error: Option<&io::Error>) {
        attempts.connecting.lock().take_if(|latest| *latest == began);
        match error {
            None => self.succeeded = self.succeeded.max(Some(began)),
            Some(_) if self.failed.as_ref().is_some_and(|(later, ..)| *later > began) => {}
            Some(error) => self.failed = Some((began, error.kind(), error.to_string())),
        }
    }
}

/// The attempts to reach one peer for one purpose. It lets only one handshake begin at a time.
#[derive(Default)]
pub struct Attempts {
    /// When the latest handshake began, if it has not ended.
    latest: Mutex<Option<Instant>>,
    /// When the latest attempt to connect began, if it has not ended.
    connecting: Mutex<Option<Instant>>,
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
    fn any_number_of_callers_probe_a_silent_peer_as_one_and_all_connect_once_it_answers() {
        let (mut path, callers, start) =
            (Path::default(), [(); 20].map(|()| Attempts::default()), Instant::now());
        let round = |path: &mut Path, number: u32| {
            let now = start + PROBE_EVERY * number;
            callers.iter().filter(|caller| path.admit(caller, now).unwrap_or(false)).count()
        };
        assert_eq!(round(&mut path, 0), callers.len());
        assert!((1..20).all(|number| round(&mut path, number) == 1));
        path.note(&callers[0], start, Some(&io::ErrorKind::TimedOut.into()));
        assert_eq!((20..40).map(|number| round(&mut path, number)).sum::<usize>(), 10);

        path.note(&callers[0], start + PROBE_EVERY * 39, None);
        assert_eq!(round(&mut path, 40), callers.len());
        assert_eq!(round(&mut path, 41), 1, "the attempts that wait in a gateway are not repeated");
    }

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
