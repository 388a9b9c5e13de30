//! Whether another region's replica may hold old votes that nobody here knows of. See `group/fence.rs`.

use std::time::Duration;

use super::Replica;
use crate::context::Env;
use crate::{Instant, RegionId};

/// A replica that was seen this lately still counts as heard, so that a short hitch costs no writes. And one that was
/// missed this lately has not had the time to send its votes again.
const LATELY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Presence {
    Absent,
    /// It is back, and its votes are about to become known.
    Returning,
    Heard,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sightings {
    seen: Option<Instant>,
    missed: Option<Instant>,
}

impl Replica {
    pub fn presence(&self, env: &Env, region: RegionId) -> Presence {
        let Sightings { seen, missed } = self.sightings[region.index()];
        let lately = |at: Option<Instant>| at.is_some_and(|at| env.now.since(at) < LATELY);
        if self.gapless().any(|peer| peer.region == region && env.is_healthy(peer)) {
            return Presence::Heard;
        }
        match (self.is_in_touch(env, region), lately(missed)) {
            (true, true) => Presence::Returning,
            (true, false) => Presence::Heard,
            (false, false) if lately(seen) => Presence::Heard,
            (false, _) => Presence::Absent,
        }
    }

    /// Whether that replica can send its votes to this one, or to a peer that would then vote too.
    fn is_in_touch(&self, env: &Env, region: RegionId) -> bool {
        let Some(holder) = self.holder(region) else { return false };
        if self.peer(region).is_none() && self.knows(holder) {
            // It says itself that it is not in good standing.
            return false;
        }
        let trusts = |peer| env.is_reachable(peer) && env.links.get(peer).is_some_and(|it| it.trusts(holder));
        // To a node that is not well, every peer seems late.
        env.is_healthy(holder) || self.peers().any(trusts) || (env.is_reachable(holder) && !env.is_well())
    }

    /// It is called once a second.
    pub fn review_presence(&mut self, env: &Env) {
        for region in env.me.region.others() {
            if self.is_in_touch(env, region) {
                self.sightings[region.index()].seen = Some(env.now);
            } else if self.is_good() && env.is_well() && self.presence(env, region) == Presence::Absent {
                self.sightings[region.index()].missed = Some(env.now);
            }
        }
    }
}
