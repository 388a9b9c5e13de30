//! The map's section for the policies by which entities expire, and for the time by which they do.
//!
//! A majority of wrong clocks can move the date by years, and must not empty a kind. So expiry keeps its own time, by one rule: **it never
//! leads a right clock, whichever region has that.** Only two things prove that a time has come. One is that the clocks of all regions show
//! it. The other is that enough running time, which no wall clock moves, has passed since an earlier proof.
//!
//! The running time stands still while a cluster is down, so expiry must catch up by the clocks. It does that at no more than twice the
//! running time, in case all of them are wrong. A new policy's wait is counted in running time alone.
//! See journal/protocol/expirys-time-never-leads-a-right-clock.md.

mod change;
#[cfg(test)]
mod tests;

pub use change::{ExpiryChange, Obstacle};
use quorate_entity::due::Policies;
use quorate_protocol::version::Feature;
use serde::{Deserialize, Serialize};

use crate::ClusterMap;

pub(crate) const SECTION: &str = "expiry";
const SECOND: u64 = 1_000_000;
/// The stored anchor is moved once it is this many microseconds old. That is as far as expiry's time can leap.
const ANCHOR_LASTS: u64 = 300 * SECOND;
/// Nodes hear of the running time, and of each other's clocks, with a delay of up to this.
const DELAY: u64 = SECOND;
/// Clocks that are this close count as agreeing, and expiry's time as up to date.
const AGREEMENT: u64 = 120 * SECOND;
/// A new policy deletes nothing for this long, so that a mistake can be taken back.
const GRACE: u64 = 3600 * SECOND;

/// The time that has surely passed while a boot clock has measured this much. Clocks run within 5% of each other's speed.
pub fn at_the_least(measured: u64) -> u64 {
    measured - measured.div_ceil(20)
}

/// What a node knows of the time, in microseconds.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// The time that a majority has confirmed.
    pub date: u64,
    /// Each clock that has been heard lately shows this or more.
    pub slowest: u64,
    /// All but one of them do. With one region, that is its clock.
    pub second_slowest: u64,
    /// The slowest shows a time that the date has leapt over, so it may have been put right.
    pub is_slowest_within_a_leap: bool,
    /// What the fastest of them shows.
    pub fastest: u64,
    /// Those are the clocks of all regions.
    pub are_all_heard: bool,
    /// The cluster has one region.
    pub is_alone: bool,
    /// The cluster's running time.
    pub running: u64,
}

/// A time that had surely come, and the running time then.
type Anchor = (u64, u64);

/// The section.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// Those of all projects. One whose wait ends after the anchor's time has that much running time left from the anchor.
    pub policies: Policies,
    /// There is none until a policy is set or resumed.
    pub anchor: Option<Anchor>,
}

impl Expiry {
    /// Moves the anchor, and every unfinished wait with it. Without an anchor nothing has counted a wait, so it begins anew.
    fn move_anchor(&mut self, (time, running): Anchor) {
        let left = |end: u64| match self.anchor {
            Some((from, then)) => end.saturating_sub(from + running.saturating_sub(then)),
            None => end.min(GRACE),
        };
        for policy in self.policies.0.values_mut().flat_map(|own| own.values_mut()) {
            let moved = |end| Some(left(end)).filter(|&it| it > 0).map(|left| time + left);
            policy.from = policy.from.map(|from| moved(from).unwrap_or(from.min(time)));
            policy.earliest = moved(policy.earliest).unwrap_or(0);
        }
        self.anchor = Some((time, running));
    }
}

/// What one node has proved since the stored anchor. Without it, a region that goes dark would take back a part of that.
#[derive(Clone, Copy, Default)]
pub struct Reckoning {
    stored: Option<Anchor>,
    latest: Anchor,
}

/// The section as it stands at one moment.
pub struct Present {
    /// What would be stored. Its anchor is that moment.
    pub expiry: Expiry,
    /// The time by which entities expire, if there is an anchor.
    pub time: Option<u64>,
    /// The policies as they stand to that time. One whose wait is over is in force, however far the clocks hold the time back.
    pub policies: Policies,
    /// The stored anchor should have been replaced by this one so much running time ago.
    pub overdue: Option<u64>,
}

impl Reckoning {
    /// Brings the `stored` section up to the present.
    pub fn present(&mut self, stored: &Expiry, clocks: Clocks) -> Present {
        let (mut expiry, running) = (stored.clone(), clocks.running);
        let Some(anchor @ (from, then)) = stored.anchor else {
            return Present { policies: expiry.policies.clone(), expiry, time: None, overdue: None };
        };
        if self.stored.replace(anchor) != Some(anchor) {
            self.latest = anchor;
        }
        let mut reckoned = self.latest.0 + at_the_least(running.saturating_sub(self.latest.1));
        // All clocks have once been fast, or all are slow now. Only the first does harm, and none where the one clock is the date.
        let is_refuted = clocks.are_all_heard && !clocks.is_alone && reckoned > clocks.fastest + DELAY;
        // One clock is enough for that if it has gone back to where all were before they leapt.
        let is_undone =
            clocks.is_slowest_within_a_leap && !clocks.is_alone && reckoned > clocks.slowest + DELAY;
        if is_undone {
            reckoned = clocks.slowest;
        } else if is_refuted {
            reckoned = clocks.slowest.max(clocks.fastest.saturating_sub(AGREEMENT));
        }
        let limit = from + 2 * running.saturating_sub(then);
        let shown = if clocks.are_all_heard { clocks.slowest.min(limit) } else { 0 };
        if is_undone || is_refuted || shown > reckoned {
            self.latest = (reckoned.max(shown), running);
        }
        let reached = reckoned.max(shown);
        expiry.move_anchor((reached, running));
        let is_taken_back = reached < from + at_the_least(running.saturating_sub(then));
        let overdue = running.abs_diff(then).checked_sub(if is_taken_back { 0 } else { ANCHOR_LASTS });
        // Two clocks that are behind may have been put right after all were fast. One alone must not stop expiry.
        let time = shown.max(reckoned.saturating_sub(DELAY)).min(clocks.date).min(clocks.second_slowest);
        let mut policies = expiry.policies.clone();
        for from in policies.0.values_mut().flat_map(|own| own.values_mut()).flat_map(|it| &mut it.from) {
            if *from > time {
                *from = if *from > reached { time + (*from - reached) } else { 0 };
            }
        }
        Present { expiry, time: Some(time), policies, overdue }
    }
}

impl ClusterMap {
    /// The policies for expiry. A section that cannot be read has none, and so deletes nothing.
    pub fn expiry(&self) -> Expiry {
        self.sections.get(SECTION).and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default()
    }

    /// Replaces them, if the cluster's version allows any.
    pub fn set_expiry(&mut self, expiry: &Expiry) {
        self.sections.remove(SECTION);
        if !expiry.policies.0.is_empty() && self.allows(Feature::Expiry) {
            self.sections.insert(SECTION.into(), postcard::to_stdvec(expiry).expect("policies serialize"));
        }
    }
}
