//! Gives the commits of one gateway rising versions, although its nodes' clocks differ.
//!
//! A node tells the gateway each commit's version, and the gateway sends the highest with its next commits. Either node
//! disregards a version that is further ahead of its own clock than another right clock can be. So a group whose versions
//! lie in the future passes them on to no other. See journal/bugs/bug-4602-unrelated-groups-get-their-versions-in-the-order-of-clocks.md.

use std::time::Duration;

use parking_lot::Mutex;
use quorate_protocol::Instant;

use super::Call;

/// A node corrects a clock that is half a second from the median, so two nodes' stamps differ by less than this, in microseconds.
const MAX_LEAD: u64 = 1_500_000;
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

fn is_plausible(version: u64, stamp: u64) -> bool {
    version < stamp + MAX_LEAD
}

impl Call<'_> {
    /// Raises this node's `stamp` above the commits that the caller's gateway has answered.
    pub(super) fn after_earlier_commits(&self, stamp: u64) -> u64 {
        let earlier = self.caller.needs.above_version.filter(|&it| is_plausible(it, stamp));
        earlier.map_or(stamp, |it| stamp.max(it + 1))
    }

    /// Tells the caller's gateway the version of its commit.
    pub(super) fn report_version(&self, version: Option<u64>) {
        if let Some(errand) = self.caller.errand() {
            *errand.version.lock() = version.filter(|&it| is_plausible(it, self.node.stamp()));
        }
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
