//! Gives the commits of one gateway rising versions, although its nodes' clocks differ.
//!
//! A node tells the gateway each commit's version, and the gateway sends the highest with its next commits. Either node
//! disregards a version that is further ahead of its own clock than another right clock can be. So a group whose versions
//! lie in the future passes them on to no other. See journal/bugs/bug-4602-unrelated-groups-get-their-versions-in-the-order-of-clocks.md.

use quorate_entity::Stamp;

use super::Call;

/// A node corrects a clock that is half a second from the median, so two nodes' stamps differ by less than this, in microseconds.
const MAX_LEAD: u64 = 1_500_000;

fn is_plausible(version: u64, stamp: u64) -> bool {
    version < stamp + MAX_LEAD
}

impl Call<'_> {
    /// Raises this node's `stamp` above the commits that the caller's gateway has answered.
    pub(super) fn after_earlier_commits(&self, stamp: Stamp) -> Stamp {
        let earlier = self.caller.needs.above_version.filter(|&it| is_plausible(it, stamp.version()));
        earlier.map_or(stamp, |it| stamp.at_least(it + 1))
    }

    /// Tells the caller's gateway the version of its commit.
    pub(super) fn report_version(&self, version: Option<u64>) {
        if let Some(errand) = self.caller.errand() {
            *errand.version.lock() = version.filter(|&it| is_plausible(it, self.node.stamp()));
        }
    }
}
