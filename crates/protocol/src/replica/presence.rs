//! Up to what time this replica knows of the votes that others have cast. See `group/fence.rs`.

use std::time::Duration;

use super::Replica;
use crate::context::Env;
use crate::{Ballot, GroupId, Incarnation, Instant, PerRegion, RegionId, Slot};

impl Replica {
    /// This replica knows of every vote that the region cast before this time, under that incarnation.
    pub fn votes_known_until(
        &self,
        env: &Env,
        region: RegionId,
        incarnation: Incarnation,
    ) -> Option<Instant> {
        let known = if region == env.me.region {
            Some((self.incarnation(region), env.now))
        } else {
            self.streams.get(region.index())?.votes_known_until(env)
        };
        known.filter(|known| known.0 == incarnation).map(|(_, until)| until)
    }

    /// It knows of every slot that was chosen before this time, since each has a vote from any majority.
    pub fn chosen_slots_known_until(&self, env: &Env) -> Option<Instant> {
        let mut times = self.known_of_each(env);
        times.sort_unstable();
        times[env.quorum().spare()]
    }

    /// It knows of every proposal that any region made before this time.
    pub fn proposals_known_until(&self, env: &Env) -> Option<Instant> {
        self.known_of_each(env).into_iter().min().flatten()
    }

    fn known_of_each(&self, env: &Env) -> PerRegion<Option<Instant>> {
        env.quorum().each(|region| self.votes_known_until(env, region, self.incarnation(region)))
    }

    /// Keeps word of a promise for a group that is not at hand. The mark sees to it that the group takes it up.
    pub fn mark_promise(&mut self, group: GroupId, ballot: Ballot) {
        self.marks.add(group, Slot(0));
        let marked = self.marked_promises.entry(group).or_default();
        *marked = ballot.max(*marked);
    }

    /// For how long that region's replica has been unhealthy or out of good standing.
    pub fn time_away(&self, env: &Env, region: RegionId) -> Duration {
        let link = self.holder(region).and_then(|holder| env.links.get(holder));
        let left =
            self.streams.get(region.index()).filter(|it| it.peer().is_none()).map_or(env.now, |it| it.since);
        env.now.since(link.map_or(left, |link| link.healthy_at.min(left)).max(env.started))
    }

    /// Whether that replica can send its votes to this one, or to a peer. No read relies on it.
    pub fn is_in_touch(&self, env: &Env, region: RegionId) -> bool {
        let Some(holder) = self.holder(region) else { return false };
        if self.peer(region).is_none() && self.knows(holder) {
            // It says itself that it is not in good standing.
            return false;
        }
        let trusts = |peer| env.is_reachable(peer) && env.links.get(peer).is_some_and(|it| it.trusts(holder));
        // To a node that is not well, every peer seems late.
        env.is_healthy(holder) || self.peers().any(trusts) || (env.is_reachable(holder) && !env.is_well())
    }
}
