//! The highest version that a gateway has been told, which it sends with its next commits.

use std::time::Duration;

use parking_lot::Mutex;
use quorate_protocol::Instant;

/// After this time every right clock has passed a version. One that is still ahead came from clocks that have been put right.
const FORGET_AFTER: Duration = Duration::from_secs(5);

/// The highest version of a gateway's recent commits, and when it has heard of that.
#[derive(Default)]
pub struct HighestVersion(Mutex<Option<(u64, Instant)>>);

impl HighestVersion {
    /// Takes in the version of a commit, before its client is answered.
    pub fn note(&self, version: u64, now: Instant) {
        let mut highest = self.0.lock();
        if highest.is_none_or(|(known, heard)| version > known || now.since(heard) > FORGET_AFTER) {
            *highest = Some((version, now));
        }
    }

    /// The version that a new commit should exceed.
    pub fn get(&self) -> Option<u64> {
        self.0.lock().map(|(version, _)| version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_keeps_the_highest_version_until_every_right_clock_has_passed_it() {
        let highest = HighestVersion::default();
        let after = |version, second: u64| {
            highest.note(version, Instant(second * 1_000_000));
            highest.get().unwrap()
        };
        assert_eq!([after(7, 0), after(90, 1), after(8, 6), after(9, 7)], [7, 90, 90, 9]);
    }
}
