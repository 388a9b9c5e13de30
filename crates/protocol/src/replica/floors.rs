//! Closing times. A time is *closed* at a replica once it has heard of every slot in which an entry with a lower floor
//! will ever be executed. Times are only numbers here, and no closed time rests on a wall clock.
//!
//! A proposal is its leader's vote. So a region that has told of its floor, behind its votes, hides no proposal and makes
//! no more. One that does not answer is *barred* by a majority instead (`group/barred.rs`). `docs/protocol.md` has the
//! argument. Script: times/a_closed_time_gains_no_write
//!
//! One group needs no bar. A majority's floors reach every later leader with a promise, so only its present one is waited for.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::context::Env;
use crate::report::Event;
use crate::rules::Rule;
use crate::writer::AfterSync;
use crate::{Incarnation, Instant, Lane, Message, NodeId, RegionId, Seq, ShardMessage};

/// A region that has left a close unanswered for this long is barred.
const BAR_AFTER: Duration = Duration::from_millis(500);
/// One that this replica hears, and that is well as far as it can tell, gets this long. The delay may be in its own link.
const BAR_IN_TOUCH_AFTER: Duration = Duration::from_secs(3);
/// A peer that has put a bar off is asked again after this long, since the region may have fallen silent.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(300);
/// A link loses nothing while it is up, so a peer that has yet to answer is asked again only after this long.
const REPEAT_AFTER: Duration = Duration::from_secs(4);
/// Floors never fall. So none is raised unasked to a time that is this far from it, or from the date, which a wrong clock may have given.
pub(crate) const MAX_GAP: Duration = Duration::from_secs(120);

/// For each region, the least floor that its entries must have for this replica to vote on them. That of the replica's
/// own region is the floor that it gives its entries, and no other is higher. They only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Floors([u64; 7]);

impl Floors {
    /// Whether no time has ever been closed, as in every cluster below version 13. Such floors are neither stored nor sent.
    pub fn are_unused(&self) -> bool {
        *self == Floors::default()
    }

    pub(super) fn of(&self, region: RegionId) -> u64 {
        self.0.get(region.index()).copied().unwrap_or_default()
    }

    pub(super) fn with(mut self, region: RegionId, floor: u64) -> Floors {
        self.0[region.index()] = floor.max(self.of(region));
        self
    }

    pub(super) fn without(mut self, region: RegionId) -> Floors {
        self.0[region.index()] = 0;
        self
    }

    /// The higher floor for each region.
    #[must_use]
    pub fn union(self, other: Floors) -> Floors {
        Floors(std::array::from_fn(|index| self.0[index].max(other.0[index])))
    }

    pub(super) fn highest(&self) -> u64 {
        self.0.into_iter().fold(0, u64::max)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Closing {
    pub floors: Floors,
    /// The floors that are durable.
    saved: Floors,
    /// The floors that each batch will make durable, in order.
    saving: Vec<(Seq, Floors)>,
    asked: [Asked; crate::MAX_REGIONS],
    /// The highest time that has been found closed in all groups since the replica came into good standing.
    pub closed: u64,
    /// The same, but for a census. Only a campaign can add a lower entry in a slot that has not been heard of.
    pub closed_to_count: u64,
    /// The highest floor that a majority has told of since then. Every campaign that is not known here ends with that floor.
    pub of_majority: u64,
}

/// What a region has lately been asked for, when last, and in which of the replica's epochs.
#[derive(Clone, Copy, Debug, Default)]
struct Asked {
    floors: Floors,
    at: Instant,
    epoch: u64,
}

impl Closing {
    pub fn resuming(floors: Floors) -> Closing {
        Closing { floors, saved: floors, ..Closing::default() }
    }

    fn note_synced(&mut self, synced: Seq) {
        let done = self.saving.partition_point(|&(seq, _)| seq <= synced);
        self.saved = self.saving.drain(..done).next_back().map_or(self.saved, |(_, floors)| floors);
    }
}

impl Replica {
    /// The least floor of that region's entries on which this replica votes.
    pub fn floor(&self, region: RegionId) -> u64 {
        self.closing.floors.of(region)
    }

    pub fn closed_until(&self) -> u64 {
        self.closing.closed
    }

    pub fn closed_to_count_until(&self) -> u64 {
        self.closing.closed_to_count
    }

    /// The latest time at which single groups can be read.
    pub fn closed_to_fence_until(&self) -> u64 {
        self.closing.closed_to_count.max(self.closing.of_majority)
    }

    /// Up to what time all that can have proposed have told of their floors themselves, so that no vote is hidden.
    pub(super) fn told_by_all(&mut self, env: &Env) -> u64 {
        self.closing.note_synced(env.writer.synced());
        let told = env.quorum().regions().map(|region| self.floors_told_by(env, region).of(region));
        told.min().filter(|_| self.common_void().leaves_only(&self.table)).unwrap_or(0)
    }

    /// Whether this replica has asked for a bar at that time.
    pub(super) fn is_barring(&self, env: &Env, time: u64) -> bool {
        self.closing.asked[env.me.region.index()].floors.without(env.me.region).highest() >= time
    }

    /// This replica has heard of every proposal with a lower floor that the region makes under that incarnation.
    pub fn floor_told_by(&self, env: &Env, region: RegionId, incarnation: Incarnation) -> Option<u64> {
        (incarnation == self.incarnation(region)).then(|| self.floors_told_by(env, region).of(region))
    }

    fn floors_told_by(&self, env: &Env, region: RegionId) -> Floors {
        match self.streams.get(region.index()) {
            _ if region == env.me.region && Rule::FloorIsSyncedFirst.is_off() => self.closing.floors,
            _ if region == env.me.region => self.closing.saved.with(region, env.pushed_floor),
            Some(stream) if stream.is_gapless() => {
                let link = stream.peer().and_then(|peer| env.links.get(peer));
                stream.floors.with(region, link.map_or(0, |link| link.floor))
            }
            _ => Floors::default(),
        }
    }

    /// Does what is due before one group can be read at `time`, and returns whether it can. That read then waits for the
    /// group's leader, or fences it. Script: times/a_group_closes_without_a_slow_region
    pub fn close_to_fence(&mut self, env: &mut Env, time: u64, began: Instant) -> bool {
        // Below version 14, a peer's promises may come without its floor.
        if env.date.is_none() {
            return self.close_to_count(env, time, began);
        }
        if time > self.closed_to_fence_until() {
            self.closing.note_synced(env.writer.synced());
            let mut told = env.quorum().each(|region| self.floors_told_by(env, region).of(region));
            told.sort_unstable();
            let lacking = env.quorum().spare() + usize::from(Rule::GroupsCloseByMajority.is_off());
            self.closing.of_majority = self.closing.of_majority.max(told[lacking.min(told.len() - 1)]);
        }
        let is_closed = time <= self.closed_to_fence_until();
        if !is_closed {
            self.ask_for_floors(env, time);
        }
        is_closed
    }

    /// Asks every region that has not told of that floor to raise its own.
    pub fn ask_for_floors(&mut self, env: &mut Env, time: u64) {
        if self.reserve(env, time) {
            self.ask_to_close(env, Floors::default().with(env.me.region, time));
        }
    }

    /// The first step of [`Replica::close`]: each region tells of that floor, or is barred.
    pub fn close_to_count(&mut self, env: &mut Env, time: u64, began: Instant) -> bool {
        if time <= self.closing.closed_to_count {
            return true;
        }
        self.closing.note_synced(env.writer.synced());
        let closed = env.quorum().each(|region| self.closed_to(env, region));
        let least = closed.iter().copied().fold(u64::MAX, u64::min);
        self.closing.closed_to_count = self.closing.closed_to_count.max(least);
        if time <= least {
            return true;
        }
        if !self.reserve(env, time) {
            return false;
        }
        let lacking = env.quorum().others(env.me.region).filter(|region| closed[region.index()] < time);
        let barred = lacking.filter(|&region| self.is_absent(env, region, env.now.since(began)));
        let wanted = barred.chain([env.me.region]).fold(Floors::default(), |all, it| all.with(it, time));
        self.ask_to_close(env, wanted);
        false
    }

    /// All shards may be closing at once, so needless requests would fill a narrow link.
    /// Script: times/a_close_behind_a_slow_link_costs_no_write
    fn ask_to_close(&mut self, env: &mut Env, wanted: Floors) {
        for region in env.quorum().regions() {
            let (last, told) = (self.closing.asked[region.index()], self.streams[region.index()].floors);
            let has_answered = region == env.me.region || told.of(region) >= last.floors.highest();
            let is_done =
                told.of(region) >= wanted.highest() && told.union(wanted.without(env.me.region)) == told;
            let is_due = env.now.since(last.at)
                > env.patience(if has_answered { ASK_AGAIN_AFTER } else { REPEAT_AFTER })
                || self.has_come_since(region, last.epoch);
            let earlier = if is_due { Floors::default() } else { last.floors };
            if is_done || earlier.union(wanted) == earlier {
                continue;
            }
            self.closing.asked[region.index()] =
                Asked { floors: earlier.union(wanted), at: env.now, epoch: self.epoch };
            if region == env.me.region {
                self.take_close(env, region, wanted);
            } else if let Some(peer) = self.peer(region) {
                env.count(Event::CloseAsked);
                self.tell(env, peer, ShardMessage::Close(wanted));
            }
        }
    }

    /// Whether it is no use waiting for that region any longer. One that is merely unhealthy is waited for until it has been
    /// late once, and one that a majority needs for as long as it can be heard.
    pub fn is_absent(&self, env: &Env, region: RegionId, waited: Duration) -> bool {
        let is_heard = |peer: &NodeId| env.is_reachable(*peer);
        if !self.gapless().filter(is_heard).any(|peer| peer.region == region) {
            true
        } else if self.needs_all_that_it_hears(env) {
            false
        } else if self.is_in_touch(env, region) {
            waited > env.patience(BAR_IN_TOUCH_AFTER)
        } else {
            waited > env.patience(BAR_AFTER) || self.is_below_its_bar(region)
        }
    }

    pub fn needs_all_that_it_hears(&self, env: &Env) -> bool {
        self.peers().filter(|&peer| env.is_reachable(peer)).count() <= env.quorum().spare()
    }

    /// Up to what time that region can hide no proposal from this replica.
    fn closed_to(&self, env: &Env, region: RegionId) -> u64 {
        let mut told = env.quorum().each(|teller| self.floors_told_by(env, teller).of(region));
        let by_itself = told[region.index()];
        told.sort_unstable();
        by_itself.max(told[env.quorum().spare()])
    }

    /// Takes the higher floor for each region, and the highest of all for its own.
    pub(super) fn raise_floors(&mut self, env: &mut Env, floors: Floors) {
        let raised = self.closing.floors.union(floors).with(env.me.region, floors.highest());
        if std::mem::replace(&mut self.closing.floors, raised) != raised {
            self.closing.note_synced(env.writer.synced());
            self.closing.saving.pop_if(|(seq, _)| *seq == env.writer.open());
            self.closing.saving.push((env.writer.open(), raised));
            env.note_floor(raised.highest());
            self.save(env);
        }
    }

    /// The host's limit stands in for a record of that.
    pub fn take_pushed_floor(&mut self, env: &Env) {
        self.closing.floors = self.closing.floors.with(env.me.region, env.pushed_floor);
    }

    pub(super) fn on_close(&mut self, env: &mut Env, peer: NodeId, floors: Floors) {
        if self.peer(peer.region) == Some(peer) {
            self.take_close(env, peer.region, floors);
            self.tell_floors(env, peer);
        }
    }

    /// The floors leave once they are durable, and so behind every vote that has been cast until now.
    /// Script: times/a_floor_outlasts_a_crash
    pub(super) fn tell_floors(&self, env: &mut Env, peer: NodeId) {
        let message = Message::Shard(self.shard, ShardMessage::Floors(self.closing.floors));
        match self.closing.floors.are_unused() {
            true => {}
            false if Rule::FloorIsSyncedFirst.is_off() => env.send(peer, message),
            false => env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, message)),
        }
    }

    /// Has a candidate raise its floor to this replica's, which is above any bar, unless it has. The promise must follow at once.
    /// Scripts: times/a_candidate_takes_the_floor_of_its_promisers, times/a_candidate_learns_of_its_bar
    pub fn lift_candidate(&self, env: &mut Env, peer: NodeId) {
        let floor = self.floor(env.me.region);
        let is_lower = self.streams[peer.region.index()].floors.of(peer.region) < floor;
        if is_lower && !Rule::PromisesCarryTheFloor.is_off() {
            let close = ShardMessage::Close(Floors::default().with(env.me.region, floor));
            env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, Message::Shard(self.shard, close)));
        }
    }

    pub fn hear_of_bar(&mut self, env: &mut Env, bar: u64) {
        if bar > self.floor(env.me.region) {
            self.raise_floors(env, Floors::default().with(env.me.region, bar));
            self.peers().for_each(|peer| self.tell_floors(env, peer));
        }
    }

    fn is_below_its_bar(&self, region: RegionId) -> bool {
        self.streams[region.index()].floors.of(region) < self.floor(region)
    }

    /// A replica that recovers takes its peers' bars too, since its predecessor may have been counted in any of them.
    /// Script: times/a_floor_outlasts_a_lost_disk
    pub(super) fn on_floors(&mut self, env: &mut Env, peer: NodeId, floors: Floors) {
        if self.peer(peer.region) == Some(peer) {
            self.streams[peer.region.index()].floors = floors;
            self.hear_of_bar(env, floors.of(env.me.region));
        } else if self.recovery.is_some() && !Rule::RecoveryCopiesFloors.is_off() {
            self.raise_floors(env, floors.without(peer.region).with(env.me.region, floors.highest()));
        }
    }
}
