//! The map's section for the policies by which entities expire, and for the time by which they do.
//!
//! A majority of wrong clocks can move the date by years, and must not empty a kind. So expiry keeps its own time. That goes on with the
//! running time, which no wall clock moves, and never passes the date. The running time stands still while a cluster is down, so expiry
//! must also catch up. It does that only as far as every region's clock has come, and at no more than twice the running time.

use quorate_entity::due::Policies;
use quorate_protocol::version::Feature;
use serde::{Deserialize, Serialize};

use crate::ClusterMap;

pub(crate) const SECTION: &str = "expiry";
/// The anchor is moved once it is this many microseconds old. That is as far as expiry's time can leap.
const ANCHOR_LASTS: u64 = 300_000_000;
/// The running time follows the fastest boot clock, so one part in this many of it is left out.
const DRIFT: u64 = 1000;

/// What a node knows of the time, in microseconds.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// The time that a majority has confirmed.
    pub date: u64,
    /// The least of that, and of what the clocks show that have been heard lately.
    pub slowest: u64,
    /// Those are the clocks of all regions.
    pub are_all_heard: bool,
    /// The cluster's running time.
    pub running: u64,
}

/// The section.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// Those of all projects.
    pub policies: Policies,
    /// A time that had surely come, and the running time then. There is none until a policy is set or resumed.
    pub anchor: Option<(u64, u64)>,
}

impl Expiry {
    /// The time that has surely come, whatever the date is.
    fn reached(&self, clocks: Clocks) -> Option<u64> {
        let (time, running) = self.anchor?;
        let since = clocks.running.saturating_sub(running);
        let agreed = if clocks.are_all_heard { clocks.slowest.min(time + 2 * since) } else { 0 };
        Some(agreed.max(time + since - since / DRIFT))
    }

    /// The time by which entities expire.
    pub fn time(&self, clocks: Clocks) -> Option<u64> {
        self.reached(clocks).map(|time| time.min(clocks.date))
    }

    /// Moves the anchor to the present if it is old, or `patience` older than that. Returns whether it has.
    pub fn renew(&mut self, clocks: Clocks, patience: u64) -> bool {
        let is_old = self
            .anchor
            .is_some_and(|(_, running)| clocks.running.abs_diff(running) > ANCHOR_LASTS + patience);
        if is_old {
            self.anchor = self.reached(clocks).map(|time| (time, clocks.running));
        }
        is_old
    }

    /// Takes an operator's word that the slowest clock is not ahead.
    pub fn trust(&mut self, clocks: Clocks) {
        self.anchor = Some((clocks.slowest, clocks.running));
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

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: u64 = 60_000_000;
    const YEAR: u64 = 525_600 * MINUTE;

    /// A cluster whose true time is `truth`, and whose anchor is renewed as a node does that.
    struct World {
        expiry: Expiry,
        truth: u64,
        running: u64,
    }

    impl World {
        fn new() -> World {
            World {
                expiry: Expiry { anchor: Some((50 * YEAR, 0)), ..Expiry::default() },
                truth: 50 * YEAR,
                running: 0,
            }
        }

        /// Runs for some minutes with these errors of the date and of the slowest clock, and returns by how many minutes expiry leads.
        fn run(&mut self, minutes: u64, errors: [i64; 2], are_all_heard: bool) -> i64 {
            let mut time = 0;
            for _ in 0..minutes {
                (self.truth, self.running) = (self.truth + MINUTE, self.running + MINUTE);
                let [date, slowest] = errors.map(|it| self.truth.saturating_add_signed(it * YEAR as i64));
                let clocks = Clocks { date, slowest, are_all_heard, running: self.running };
                self.expiry.renew(clocks, 0);
                time = self.expiry.time(clocks).unwrap();
            }
            (time as i64 - self.truth as i64) / MINUTE as i64
        }
    }

    #[test]
    fn wrong_clocks_bring_nothing_forward_unless_all_are_wrong() {
        let mut world = World::new();
        assert_eq!(world.run(600, [1, 0], true), 0, "a fast majority");
        assert_eq!(world.run(600, [1, 1], false), 0, "the right clocks are cut off");
        assert_eq!(world.run(600, [0, -1], true), -1, "one slow clock");
        assert_eq!(world.run(600, [-1, -1], true), -525_600, "a slow majority");
        assert_eq!(world.run(10, [0, 0], true), 0, "the clocks have been put right");
        assert!((60..=66).contains(&world.run(60, [1, 1], true)), "all clocks are fast");
        assert_eq!(world.run(1, [0, 0], true), 0);
    }

    #[test]
    fn an_outage_is_made_up_for_in_as_long_as_it_has_lasted() {
        let mut world = World::new();
        world.truth += 120 * MINUTE;
        assert_eq!([60, 60].map(|minutes| world.run(minutes, [0, 0], true)), [-60, 0]);
    }
}
