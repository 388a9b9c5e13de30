//! A node that cannot serve well says so, and does not leave others to find out by waiting.

use std::time::Duration;

use super::Host;
use crate::context::Env;
use crate::{GroupId, Instant, MAX_REGIONS, RegionId, RegionSet};

/// A region is silent once this node has run for so long without a message from it.
const SILENT_AFTER: Duration = Duration::from_millis(850);
/// The first links may take this long.
const FIRST_MESSAGE_WITHIN: Duration = Duration::from_secs(5);
/// A host with links is ticked at least this often. Any longer time is its own pause, and is not held against its peers.
const LONGEST_TICK: Duration = Duration::from_millis(110);
/// This is longer than a host counts as failing after one overload.
const HOPELESS_AFTER: Duration = Duration::from_secs(9);
/// Each change of a group's lease regions or leader is a write, so a host makes only so many a second.
pub(super) const CHANGES_PER_SECOND: u32 = 2000;
/// Without room, it makes this many, and one more for so many slots that it has lately proposed.
const FEWEST_CHANGES: u32 = 16;
const SLOTS_PER_CHANGE: u32 = 16;

/// How well a host's thread keeps up with its work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Vigour {
    /// It could take on more.
    #[default]
    HasRoom,
    /// It keeps up, or has only just stopped doing so.
    Stretched,
    /// It has been overloaded or paused lately.
    Failing,
}

/// For each region, how much longer it may be silent.
#[derive(Clone, Debug)]
pub(crate) struct Silences {
    left: [Duration; MAX_REGIONS],
    counted: Option<Instant>,
}

impl Default for Silences {
    fn default() -> Silences {
        Silences { left: [FIRST_MESSAGE_WITHIN; MAX_REGIONS], counted: None }
    }
}

impl Silences {
    pub fn hear(&mut self, region: RegionId) {
        self.left[region.index()] = SILENT_AFTER;
    }
}

impl Env {
    pub fn count_silences(&mut self) {
        let has_links = self.links.all.values().any(|link| link.since.is_some());
        let Silences { left, counted } = &mut self.links.silences;
        let passed = self.now.since(counted.replace(self.now).unwrap_or(self.now));
        let passed = if has_links || passed > 2 * SILENT_AFTER { passed.min(LONGEST_TICK) } else { passed };
        left.iter_mut().for_each(|left| *left = left.saturating_sub(passed));
    }

    /// Whether this node should leave its leases and its groups to a majority that has room for them. If all are overloaded,
    /// that would only add to their work. But it does not return merely because its own work has used their room up.
    /// Script: health/a_node_that_cannot_keep_up_stands_aside
    pub fn stands_aside(&self) -> bool {
        self.links.vigour == Vigour::Failing && self.can_others_stand_in(!self.links.has_stood_aside)
    }

    /// How many groups may change their lease regions or their leader in the next second, without any need. A fault gives
    /// every group in use a reason to, just when the cores are short, and every replica pays. Nor may they take the place of
    /// commits that are held back for the links. Script: placement/full_links_ration_changes
    pub(super) fn changes_to_afford(&self) -> u32 {
        let has_room = self.links.vigour == Vigour::HasRoom && !self.backlog.is_coming_back;
        match has_room && !self.links.state.is_full() && self.can_others_stand_in(true) {
            true => CHANGES_PER_SECOND,
            false => FEWEST_CHANGES + self.links.proposed / SLOTS_PER_CHANGE,
        }
    }

    fn can_others_stand_in(&self, need_room: bool) -> bool {
        if need_room && self.must_sit_overload_out() {
            return false;
        }
        // To a node that lags, every peer seems late. So it takes their word.
        // Script: health/a_node_stays_aside_when_the_others_have_filled_up
        let fit = self.links.all.iter().filter(|(_, link)| {
            link.is_reachable(self.now)
                && link.health().is_some_and(|it| it.well && (it.has_room || !need_room))
        });
        fit.map(|(peer, _)| peer.region).collect::<RegionSet>().count() >= self.quorum().majority()
    }

    /// Whether a shortage of cores is put down to a node that has just left or returned. That passes by itself, and short waits do
    /// not show that the others could also bear a takeover and a fence in each of this node's groups.
    /// Script: health/a_node_that_keeps_failing_stands_aside
    fn must_sit_overload_out(&self) -> bool {
        // A node that goes on failing delays every write to them.
        let is_hopeless = self.links.failing_since.is_some_and(|it| self.now.since(it) > HOPELESS_AFTER);
        self.are_cores_short() && self.now < self.links.unsettled_until && !is_hopeless
    }
}

impl Host {
    /// Says how well the host's thread keeps up. One that is failing goes on voting, but stops being well. It does not resign,
    /// since a pong from before a resignation could later give it a lease that no writer waits for.
    pub fn set_vigour(&mut self, vigour: Vigour) {
        let Env { links, now, .. } = &mut self.env;
        links.failing_since = (vigour == Vigour::Failing).then(|| links.failing_since.unwrap_or(*now));
        links.vigour = vigour;
    }

    /// Says what the disk has room for. Returns whether any copy has waited for more since the last call.
    pub fn set_room_for_copies(&mut self, room: crate::RoomForCopies) -> bool {
        self.env.room_for_copies = room;
        std::mem::take(&mut self.env.has_waited_for_room)
    }

    /// Says whether the host's thread is hardly ever idle.
    pub fn set_saturated(&mut self, is_saturated: bool) {
        self.env.links.is_saturated = is_saturated;
    }

    /// Whether a majority of the regions could take on this host's work.
    pub fn do_others_have_room(&self) -> bool {
        self.env.can_others_stand_in(true)
    }

    /// Whether several regions have been saturated lately.
    pub fn are_cores_short(&self) -> bool {
        self.env.are_cores_short()
    }

    /// The silent regions, if neither this host nor any peer that it hears is in touch with a majority.
    /// Script: health/a_node_knows_within_a_second_that_it_is_cut_off
    pub fn cut_off_from(&self) -> Option<RegionSet> {
        let (Env { me, links, .. }, quorum) = (&self.env, self.quorum());
        let is_silent = |region: &RegionId| links.silences.left[region.index()].is_zero();
        let silent: RegionSet = quorum.others(me.region).filter(is_silent).collect();
        let mut heard = links.all.iter().filter(|(peer, _)| !silent.contains(peer.region));
        let has_majority =
            |trips: &[u16]| trips.iter().filter(|&&it| it < u16::MAX).count() >= quorum.majority();
        let is_cut_off = silent.count() > quorum.spare()
            && !heard.any(|(_, link)| link.health().is_none_or(|it| has_majority(&it.round_trips_ms)));
        is_cut_off.then_some(silent)
    }

    /// The same, if this host has the group's replica, in good standing or recovering. Otherwise its links say nothing of that group.
    pub fn cut_off_in(&self, group: GroupId) -> Option<RegionSet> {
        let replica = || self.replicas.get(group.shard(self.env.settings.shards));
        self.cut_off_from()
            .filter(|_| replica().is_some_and(|it| it.status != crate::ReplicaStatus::Superseded))
    }
}
