//! When a replica sets the bars that a close asks for. Safety needs only that it tells of none before it has.
//!
//! A bar costs a leader the entries that are on their way, and the closer may be the only one that cannot hear it. So a
//! replica that hears it first tells it of the floor, and lets its lower entries be decided.
//! Script: times/a_cut_link_costs_no_write

use std::time::Duration;

use super::{Floors, Replica};
use crate::context::Env;
use crate::report::Event;
use crate::{GroupId, Instant, RegionId, ShardMessage, Slot};

/// A group that gets nowhere holds a bar up for no longer than this.
const DRAIN_WITHIN: Duration = Duration::from_millis(800);

#[derive(Clone, Debug, Default)]
pub(super) struct OwedBars {
    asked: Floors,
    draining: Option<Draining>,
}

/// Bars whose regions know of them, and the slots that had been heard of by then.
#[derive(Clone, Debug)]
struct Draining {
    bars: Floors,
    goals: Vec<(GroupId, Slot)>,
    since: Instant,
}

impl Replica {
    /// The closer's own floor is no bar. Script: times/a_close_costs_its_own_region_no_write
    pub(super) fn take_close(&mut self, env: &mut Env, closer: RegionId, asked: Floors) {
        let own = Floors::default().with(env.me.region, asked.highest());
        let mut at_once = asked.without(closer).union(own);
        for peer in Vec::from_iter(self.peers().filter(|it| at_once.of(it.region) > self.floor(it.region))) {
            if env.is_reachable(peer) && self.is_in_touch(env, peer.region) {
                env.count(Event::BarPutOff);
                self.owed.asked = self.owed.asked.with(peer.region, at_once.of(peer.region));
                at_once = at_once.without(peer.region);
                self.tell(env, peer, ShardMessage::Close(own));
            }
        }
        self.raise_floors(env, at_once);
    }

    /// The bars that are owed, as far as their regions have told of such floors, if any is news.
    fn due_bars(&self) -> Option<Floors> {
        let bar =
            |region: RegionId| self.owed.asked.of(region).min(self.streams[region.index()].floors.of(region));
        let due = self.peers().map(|peer| peer.region).filter(|&region| bar(region) > self.floor(region));
        due.map(|region| Floors::default().with(region, bar(region))).reduce(Floors::union)
    }

    pub fn has_bars_to_set(&self) -> bool {
        self.owed.draining.is_some() || self.due_bars().is_some()
    }

    /// `heard` lists what the shard's groups in memory have heard of.
    pub fn advance_bars(
        &mut self,
        env: &mut Env,
        heard: impl Iterator<Item = (GroupId, Slot)>,
        has_applied: impl Fn(GroupId, Slot) -> bool,
    ) {
        let begin = |bars| Draining { bars, goals: heard.collect(), since: env.now };
        let Some(mut draining) = self.owed.draining.take().or_else(|| self.due_bars().map(begin)) else {
            return;
        };
        draining.goals.retain(|&(group, slot)| !has_applied(group, slot));
        if draining.goals.is_empty() || env.now.since(draining.since) > env.patience(DRAIN_WITHIN) {
            self.raise_floors(env, draining.bars);
            self.peers().for_each(|peer| self.tell_floors(env, peer));
        } else {
            self.owed.draining = Some(draining);
        }
    }
}
