//! What the parts of a host share.

use std::collections::VecDeque;
use std::time::Duration;

use crate::backlog::Backlog;
use crate::contention::Contention;
use crate::divergence::Disputes;
use crate::group::Applications;
use crate::job::Jobs;
use crate::link::{Link, Links};
use crate::replica::Replica;
use crate::report::{Counts, Event};
use crate::writer::Writer;
use crate::{
    Answer, Ballot, GroupId, GroupMessage, Instant, Lane, LinkState, Message, NodeId, Output, Quorum,
    RegionId, RegionSet, Settings, Ticket,
};

/// The node-wide state, and the time of the call that is being handled.
#[derive(Clone, Debug)]
pub(crate) struct Env {
    pub now: Instant,
    pub started: Instant,
    pub me: NodeId,
    pub settings: Settings,
    pub links: Links,
    pub writer: Writer,
    pub jobs: Jobs,
    pub recent: crate::recent::Recent,
    pub scans: crate::scans::Scans,
    pub backlog: Backlog,
    pub disputes: Disputes,
    pub contention: Contention,
    pub out: Output,
    pub counts: Counts,
    pub random: Random,
    /// How many more groups may change their lease regions in this second.
    pub changes_left: u32,
    pub applications: Applications,
    /// Groups whose lead this host lost while it was away, and the ballots under which it had led.
    pub ousted: VecDeque<(GroupId, Ballot)>,
    pub owners: crate::owners::Owners,
    /// Whether the groups that are catching up held too many entries between them, when that was last measured.
    pub is_short_of_memory: bool,
    pub room_for_copies: crate::RoomForCopies,
    /// Whether a copy has waited for room since the caller last asked.
    pub has_waited_for_room: bool,
    pub unapplied_shares: UnappliedShares,
    /// What [`Host::set_date`](crate::Host::set_date) was last told, and when.
    pub date: Option<(u64, Instant)>,
    /// What [`Host::set_version`](crate::Host::set_version) was last told.
    pub version: u32,
    /// No replica here has a lower floor, and none will after a restart (`host/pushed_floors.rs`).
    pub pushed_floor: u64,
}

/// If too many released entries waited for the disk when that was last measured, how many bytes of them one group may
/// have. Groups that wait for a long apply are counted apart, since their own projects decide how long that takes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct UnappliedShares {
    pub quick: Option<usize>,
    pub long: Option<usize>,
}

impl Env {
    pub fn quorum(&self) -> Quorum {
        self.settings.quorum
    }

    pub fn send(&mut self, peer: NodeId, message: Message) {
        self.send_on(Lane::Stream, peer, message);
    }

    pub fn send_on(&mut self, lane: Lane, peer: NodeId, message: Message) {
        if self.links.is_up(peer) {
            self.out.messages.push((peer, lane, message));
        }
    }

    /// The lane for a message of that size, if its order among other messages does not matter.
    pub fn lane_for(&self, bytes: usize) -> Lane {
        if bytes > self.settings.large_entry { Lane::Bulk } else { Lane::Stream }
    }

    pub fn answer(&mut self, ticket: Ticket, answer: Answer) {
        self.out.answers.push((ticket, answer));
    }

    pub fn count(&mut self, event: Event) {
        self.counts.add(event);
    }
}

/// SplitMix64, from the seed that the host was given.
#[derive(Clone, Debug)]
pub(crate) struct Random(pub u64);

impl Random {
    pub fn draw(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.draw() % (most.as_micros() as u64 + 1))
    }
}

/// The context in which a group handles an input: the host's shared state, and the replica of the group's
/// shard.
pub(crate) struct Cx<'a> {
    pub env: &'a mut Env,
    pub replica: &'a mut Replica,
}

impl Cx<'_> {
    pub fn quorum(&self) -> Quorum {
        self.env.quorum()
    }

    pub fn now(&self) -> Instant {
        self.env.now
    }

    pub fn region(&self) -> RegionId {
        self.env.me.region
    }

    pub fn tell(&mut self, peer: NodeId, group: GroupId, message: GroupMessage) {
        self.env.send(peer, Message::Group(group, message));
    }

    /// The node that holds that region's replica, if it is in good standing and healthy.
    pub fn healthy_peer(&self, region: RegionId) -> Option<NodeId> {
        self.replica.peer(region).filter(|&peer| self.env.is_healthy(peer))
    }

    /// The regions whose replicas are in good standing and can be heard, however slowly, together with this
    /// one.
    pub fn reachable(&self) -> RegionSet {
        let peers = self.replica.peers().filter(|&peer| self.env.is_reachable(peer));
        peers.map(|peer| peer.region).collect::<RegionSet>().with(self.region())
    }

    /// The peers to put a read's question to. A replica that awaits its summaries has one for every read, so it first asks
    /// only the nearest that make a majority.
    pub fn peers_to_ask(&self, is_first: bool) -> Vec<NodeId> {
        let mut peers = Vec::from_iter(self.replica.peers());
        if is_first && self.replica.awaits_summaries(self.env) {
            let round_trip = |peer| self.env.links.get(peer).and_then(Link::round_trip);
            peers.sort_by_key(|&peer| {
                (!self.env.is_reachable(peer), !self.env.is_healthy(peer), round_trip(peer))
            });
            peers.truncate(self.quorum().majority() - 1);
        }
        peers
    }

    pub fn has_majority(&self) -> bool {
        self.reachable().count() >= self.quorum().majority()
    }

    /// Whether no majority can be heard, with this replica or, if it is not in good standing, without it.
    pub fn is_alone(&self) -> bool {
        let others = self.replica.good_claimants().filter(|&peer| self.env.is_reachable(peer)).count();
        others + usize::from(self.replica.is_good()) < self.quorum().majority()
    }

    /// Whether this replica is one of a bare majority: of the replicas that can be heard, or of those that are healthy.
    pub fn has_none_to_spare(&self) -> bool {
        let healthy = self.replica.peers().filter(|&peer| self.env.is_healthy(peer)).count();
        healthy + 1 == self.quorum().majority() || self.reachable().count() == self.quorum().majority()
    }

    /// For how long after `then` the peer is known to have been answering. Time-outs are measured by this and
    /// not by the clock. While a link merely lags, the answer may be in its queue, and asking again would
    /// lengthen that queue.
    pub fn heard_since(&self, peer: NodeId, then: Instant) -> Duration {
        self.env.links.get(peer).and_then(Link::heard_until).map_or(Duration::ZERO, |heard| heard.since(then))
    }

    /// Whether an answer that the peer should have given `within` that time of `then` is to be sought elsewhere. On busy links
    /// it is probably in a queue, and a second one would lengthen the queues.
    /// Script: catch_up/a_fetch_that_waits_in_a_queue_is_not_repeated
    pub fn is_overdue(&self, peer: NodeId, then: Instant, within: Duration) -> bool {
        let waited = self.now().since(then);
        let may_be_queued = self.env.links.state != LinkState::Free
            && self.heard_since(peer, then) < within
            && waited < self.env.settings.request_timeout * 3 / 4;
        waited >= within && !may_be_queued
    }

    /// Whether a majority has been heard for longer than `span` after `then`.
    pub fn has_waited(&self, then: Instant, span: Duration) -> bool {
        let heard = self.replica.peers().filter(|&peer| self.heard_since(peer, then) > span);
        self.now().since(then) > span && heard.count() + 1 >= self.quorum().majority()
    }

    pub fn unavailable(&self) -> Answer {
        let reachable = self.reachable();
        Answer::Unavailable {
            silent: self.quorum().regions().filter(|&region| !reachable.contains(region)).collect(),
        }
    }
}
