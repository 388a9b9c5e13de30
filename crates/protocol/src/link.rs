//! Links to peer nodes: pings, and what they tell of health. Nothing here grows with shards or groups.

use std::time::Duration;

use crate::ceiling::Ceilings;
use crate::context::Env;
use crate::dense_map::DenseMap;
use crate::host::fitness::{Silences, Vigour};
use crate::lease::{Lease, with_margin};
use crate::pressure::{PATIENCE_WHILE_FULL, Pressure};
use crate::rules::Rule;
use crate::{
    ClockName, Health, Instant, LeasePolicy, LostTime, MAX_REGIONS, Message, NodeId, Notice, PeerClock,
    PerRegion, Ping, Pong, Quorum, RegionId, RegionSet, Seq, Settings, Yardstick,
};

/// Pings that barriers ask for are at least this far apart, so that many reads share one.
const PING_SPACING: Duration = Duration::from_millis(2);
/// A peer whose pongs still arrive this often is reachable, however late they are.
const SILENCE: Duration = Duration::from_secs(1);
/// Saturation comes and goes with each checkpoint, and its queues outlast it. So it counts for this much longer.
const SATURATED_FOR: Duration = Duration::from_secs(2);
/// After a node has left or returned, its groups, leases and calls move for about so long.
const SETTLES_IN: Duration = Duration::from_secs(20);
const UNLINKED_AFTER: Duration = Duration::from_secs(10);
/// If the link to a lease region is cut, one in this many of a node's slots may wait for it before its grants
/// are suspended.
const TOLERATED_ONE_IN: u32 = 5;
/// A disk may lag this much before the peers' reads begin to have doubts.
const NAME_PROPOSALS_AFTER: Duration = Duration::from_millis(600);

#[derive(Clone, Debug, Default)]
pub(crate) struct Link {
    /// Whether the peer's last ping said that it is stopping. Such a link is not forgotten.
    pub has_resigned: bool,
    /// When the session began, if there is one.
    pub since: Option<Instant>,
    pub lease: Lease,
    pub ceilings: Ceilings,
    /// The floor that the peer has pushed in this session, for all its shards.
    pub floor: u64,
    last_ping: Instant,
    /// When the clock or a barrier wants the next one.
    next_ping: Instant,
    /// No ping leaves before this, because earlier ones are late.
    held_until: Instant,
    /// If a ping is unanswered: the oldest such one was sent at this time, or is the next after it.
    awaited_since: Option<Instant>,
    /// The newest pong of this session, and when it came.
    pong: Option<(Pong, Instant)>,
    /// What the pongs of this session have told of the peer's clock.
    clock: Option<PeerClock>,
    round_trip: Duration,
    pub pressure: Pressure,
    was_healthy: bool,
    /// The last tick at which the peer was healthy.
    pub healthy_at: Instant,
    /// How many of the slots that this node has proposed lately had to wait for the peer.
    waits: u32,
    /// As in [`Writer::proposals_beyond`](crate::writer::Writer::proposals_beyond), for what this session has been told.
    named_proposals: u64,
}

impl Link {
    fn ping_due(&self) -> Instant {
        self.next_ping.max(self.held_until)
    }

    /// Whether a message that only the clock asks for must be left out, as this interval's ping is.
    pub fn is_held_back(&self, now: Instant) -> bool {
        self.next_ping <= now && now < self.held_until
    }

    /// Counts a ping, and holds the next back by half of how late the pongs are. A queue thus makes the pings fewer, whoever asks
    /// for them. Otherwise they could keep up the queue that ends the leases, and the barriers would add to it.
    /// See journal/bugs/bug-9301-pings-keep-a-network-full.md.
    fn note_ping(&mut self, now: Instant, settings: &Settings) {
        let usual = self.pressure.path() + settings.ping_every * settings.idle_ping_factor;
        let overdue = now.since(*self.awaited_since.get_or_insert(now)).saturating_sub(usual);
        let spacing = (overdue.max(self.pressure.delay()) / 2).min(SILENCE / 4);
        let on_the_beat = (now + spacing).rounded_down(settings.ping_every);
        (self.last_ping, self.held_until) =
            (now, if on_the_beat > now { on_the_beat } else { now + spacing });
    }

    /// Whether the peer has answered that round of pings, or a later one.
    pub fn has_answered(&self, round: u64) -> bool {
        self.pong.as_ref().is_some_and(|(pong, _)| pong.ping.round >= round || Rule::FreshPing.is_off())
    }

    /// When the last answered ping was sent. Everything that the peer had put in its stream by then has
    /// arrived.
    pub fn heard_until(&self) -> Option<Instant> {
        self.pong.as_ref().map(|(pong, _)| pong.ping.sent)
    }

    /// Every proposal that the peer had made by this time has been sent or named, although its disk may lag.
    pub fn votes_sent_until(&self) -> Option<Instant> {
        let (pong, _) = self.pong.as_ref()?;
        Some(pong.ping.sent - with_margin(Duration::from_millis(pong.unsynced_ms.into())))
    }

    /// The peer's clock, and the count of its standstills for which that holds.
    pub fn clock(&self) -> Option<(PeerClock, u32)> {
        self.clock.zip(self.pong.as_ref().map(|(pong, _)| pong.standstills))
    }

    pub fn position(&self) -> Option<Seq> {
        self.pong.as_ref().map(|(pong, _)| pong.position)
    }

    pub fn health(&self) -> Option<&Health> {
        self.pong.as_ref().map(|(pong, _)| &pong.health)
    }

    /// Whether the peer last said that it finds that node healthy.
    pub fn trusts(&self, node: NodeId) -> bool {
        self.health().is_some_and(|health| health.trusted.contains(&node))
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.pong.as_ref().map(|_| self.round_trip)
    }

    pub fn is_reachable(&self, now: Instant) -> bool {
        self.pong.as_ref().is_some_and(|&(_, at)| now.since(at) < SILENCE)
    }

    /// Whether commits are being shed for this link or for the cores. The queue will then soon be short again, and to move leaders
    /// would only add to it. Script: leases/full_links_keep_their_leases_and_leaders
    fn is_draining(&self, expects_queues: bool) -> bool {
        expects_queues || self.health().is_some_and(|health| health.are_links_full)
    }

    fn is_prompt(&self, now: Instant, within: Duration, expects_queues: bool) -> bool {
        self.pong.as_ref().is_some_and(|(pong, arrived)| {
            let is_flowing = self.is_draining(expects_queues) && now.since(*arrived) < 2 * within;
            now.since(pong.ping.sent) < if is_flowing { PATIENCE_WHILE_FULL * within } else { within }
        })
    }

    fn is_healthy(&self, now: Instant, within: Duration, expects_queues: bool) -> bool {
        self.is_prompt(now, within, expects_queues) && self.health().is_some_and(|health| health.well)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Links {
    pub all: DenseMap<NodeId, Link>,
    pub next_round: u64,
    /// The last ceiling that this node has named, if it obeys one (`ceiling.rs`).
    pub ceiling: Option<u64>,
    /// The highest floor that any of its replicas has had.
    pub highest_floor: u64,
    /// How many slots this node has proposed lately.
    pub proposed: u32,
    resigned: bool,
    /// No ping is due before this.
    next_ping: Instant,
    /// The round trip to each region that could be heard at the last pong or tick.
    round_trips: [Option<Duration>; MAX_REGIONS],
    /// Whether every link was up and healthy at the last tick, and this node well.
    pub are_healthy: bool,
    pub state: crate::LinkState,
    pub vigour: Vigour,
    pub failing_since: Option<Instant>,
    /// Whether it [stood aside](Env::stands_aside) at the last tick.
    pub has_stood_aside: bool,
    /// As in [`Health::is_saturated`].
    pub is_saturated: bool,
    /// Until then the cluster is short of cores, since several regions are saturated.
    short_until: Instant,
    /// Until then, work may be moving because a session has begun or ended.
    pub unsettled_until: Instant,
    pub silences: Silences,
    /// Until then, large entries go to all peers.
    pub next_sparing: Instant,
    activity: Activity,
    /// One for each peer that has ever been heard. They outlast sessions, which a long pause ends.
    yardsticks: DenseMap<NodeId, Yardstick>,
    last_pong: Instant,
    /// How often this node has found that its clock stood still.
    pub standstills: u32,
    /// When it last did. What it knew of the time before then may be much older than it seems.
    pub last_standstill: Instant,
    /// The first round of pings since.
    first_round: u64,
}

/// Whether the host has had anything to do lately.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Activity {
    /// Something has happened in a group during this second.
    #[default]
    Busy,
    /// Nothing has happened yet in this second.
    Quiet,
    /// Nothing has happened for a whole second, so pings are further apart.
    Idle,
}

impl Links {
    pub fn get(&self, peer: NodeId) -> Option<&Link> {
        self.all.get(peer)
    }

    pub fn is_up(&self, peer: NodeId) -> bool {
        self.get(peer).is_some_and(|link| link.since.is_some())
    }

    /// Whether something sent to `peer` at that time is sure to arrive, unless the link goes down.
    pub fn is_up_since(&self, peer: NodeId, sent: Instant) -> bool {
        self.get(peer).and_then(|link| link.since).is_some_and(|since| since <= sent)
    }

    pub fn up(&mut self, now: Instant, peer: NodeId) {
        let link = self.all.get_or_insert_with(peer, Link::default);
        (link.since, link.named_proposals) = (Some(now), 0);
        (link.next_ping, link.held_until, link.awaited_since, self.next_ping) = (now, now, None, now);
        self.unsettled_until = now + SETTLES_IN;
    }

    pub fn down(&mut self, now: Instant, peer: NodeId) {
        if let Some(link) = self.all.get_mut(peer) {
            if link.since.take().is_some() {
                self.unsettled_until = now + SETTLES_IN;
            }
            (link.pong, link.clock, link.ceilings, link.floor) = Default::default();
            link.lease.end_session();
        }
        self.are_healthy = false;
        self.measure_round_trips(now);
    }

    fn measure_round_trips(&mut self, now: Instant) {
        self.round_trips = [None; MAX_REGIONS];
        for (peer, link) in self.all.iter().filter(|(_, link)| link.is_reachable(now)) {
            let shortest = &mut self.round_trips[peer.region.index()];
            *shortest = Some(shortest.unwrap_or(Duration::MAX).min(link.round_trip));
        }
    }

    /// Something has happened in a group. A host that was idle pings at once, so that it has fresh news of its peers.
    pub fn note_activity(&mut self) {
        if std::mem::take(&mut self.activity) == Activity::Idle {
            self.ping_now();
        }
    }

    pub fn ping_now(&mut self) {
        self.next_ping = Instant::default();
        self.all.values_mut().for_each(|link| (link.next_ping, link.held_until) = Default::default());
    }

    pub fn round_trip(&self, now: Instant, region: RegionId) -> Option<Duration> {
        let links = self.all.iter().filter(|(peer, link)| peer.region == region && link.is_reachable(now));
        links.filter_map(|(_, link)| link.round_trip()).min()
    }

    /// Begins a new second, and halves the counts of recent slots so that old ones fade. `is_at_rest` says that
    /// nothing is under way in any group or shard.
    pub fn age(&mut self, is_at_rest: bool) {
        self.activity =
            if is_at_rest && self.activity != Activity::Busy { Activity::Idle } else { Activity::Quiet };
        self.proposed /= 2;
        self.all.values_mut().for_each(|link| link.waits /= 2);
    }

    pub fn resign(&mut self) {
        self.resigned = true;
        self.all.values_mut().for_each(|link| link.lease.drop_held());
        self.ping_now();
    }

    /// The earliest time at which a ping may be due.
    pub fn next_ping(&self) -> Instant {
        self.next_ping
    }

    /// Asks for a ping to each peer soon. Returns a round that no ping has had yet.
    pub fn hurry(&mut self, peers: impl Iterator<Item = NodeId>) -> u64 {
        for peer in peers {
            if let Some(link) = self.all.get_mut(peer) {
                link.next_ping = link.next_ping.min(link.last_ping + PING_SPACING);
                self.next_ping = self.next_ping.min(link.ping_due());
            }
        }
        self.next_round
    }

    /// Holds this node's clock against a reading of the peer's. A pong names no clock, since a ping has come before it.
    /// Script: clocks/a_peer_ends_the_lease_of_a_node_whose_clock_stood
    pub fn check_clock(
        &mut self,
        now: Instant,
        peer: NodeId,
        reading: Instant,
        name: Option<ClockName>,
    ) -> Option<LostTime> {
        let yardstick = self.yardsticks.get_or_insert_with(peer, Yardstick::default);
        name.into_iter().for_each(|name| yardstick.follow(name));
        let (lost, news) = yardstick.check(reading, now, self.last_pong)?;
        self.yardsticks.values_mut().for_each(|yardstick| yardstick.allow_for(news));
        (self.standstills, self.last_standstill) = (self.standstills.wrapping_add(1), now);
        if !Rule::StandstillEndsLeases.is_off() {
            for link in self.all.values_mut() {
                (link.pong, link.awaited_since) = (None, None);
                link.lease.drop_held();
            }
            (self.first_round, self.are_healthy) = (self.next_round, false);
            self.ping_now();
        }
        Some(lost)
    }

    /// `is_level` says that this host has nothing to catch up on.
    pub fn on_pong(&mut self, now: Instant, peer: NodeId, pong: Pong, is_level: bool) {
        // No ping of ours is from the future. To believe in one would stretch the lease without end.
        let counts = pong.ping.sent <= now && pong.ping.round >= self.first_round;
        let Some(link) = self.all.get_mut(peer).filter(|_| counts) else { return };
        self.yardsticks.get_or_insert_with(peer, Yardstick::default).mark(pong.sent, pong.ping.sent);
        self.last_pong = now;
        // The estimate falls at once and rises slowly, so that it follows the path and not the queues on it. A pong counts
        // for more if the pings are further apart.
        let sample = now.since(pong.ping.sent);
        let gap = pong.ping.sent.since(link.heard_until().unwrap_or(now));
        let weight = gap.div_duration_f64(SILENCE).clamp(1.0 / 16.0, 1.0 / 4.0);
        let rise = |old: Duration| old + sample.saturating_sub(old).mul_f64(weight);
        link.round_trip = link.round_trip().map_or(sample, |old| sample.min(rise(old)));
        let Health { are_links_full, is_saturated, is_behind, .. } = pong.health;
        let is_pressed =
            are_links_full || is_saturated || is_behind || self.state.is_full() || self.is_saturated;
        link.pressure.observe(pong.ping.sent, sample, is_level && !is_pressed);
        link.ceilings.on_pong(pong.ping.round);
        link.awaited_since = Some(pong.ping.sent).filter(|&sent| sent < link.last_ping);
        if link.awaited_since.is_none() {
            link.held_until = link.held_until.min(now);
            self.next_ping = self.next_ping.min(link.ping_due());
        }
        if !self.resigned {
            link.lease.hold(pong.ping.sent, Duration::from_millis(pong.grant_ms.into()));
        }
        let known = link.clock().filter(|&(_, standstills)| standstills == pong.standstills);
        link.clock = Some(PeerClock::hear(known.map(|(clock, _)| clock), pong.sent, now));
        link.pong = Some((pong, now));
        self.measure_round_trips(now);
    }
}

impl Env {
    /// Script: leases/saturated_regions_keep_their_leaders
    pub fn are_cores_short(&self) -> bool {
        self.now < self.links.short_until
    }

    fn expects_queues(&self) -> bool {
        self.links.state.is_full() || self.are_cores_short()
    }

    /// Whether the peer answers promptly, and says that it is well.
    pub fn is_healthy(&self, peer: NodeId) -> bool {
        self.links
            .get(peer)
            .is_some_and(|link| link.is_healthy(self.now, self.settings.suspect_after, self.expects_queues()))
    }

    /// Whether the peer has said that its thread is hardly ever idle.
    pub fn is_saturated(&self, peer: NodeId) -> bool {
        self.links.get(peer).and_then(Link::health).is_some_and(|health| health.is_saturated)
    }

    pub fn is_reachable(&self, peer: NodeId) -> bool {
        self.links.get(peer).is_some_and(|link| link.is_reachable(self.now))
    }

    /// Whether this node is fit to lead and to hold a lease.
    pub fn is_well(&self) -> bool {
        let is_disk_prompt =
            self.writer.delay(self.now) < self.settings.suspect_after && !self.is_disk_late();
        self.hears_majority() && is_disk_prompt && !self.links.resigned && !self.stands_aside()
    }

    /// Whether a majority of the regions answer this node's pings promptly.
    ///
    /// A node that is coming back expects a queue: the answers to its region's calls take several times the bandwidth of votes,
    /// until it takes those calls back. Script: health/a_node_that_comes_back_tells_a_queue_from_silence
    pub fn hears_majority(&self) -> bool {
        let is_of_cores = self.are_cores_short() && !self.is_far_from_the_others();
        let expects_queue = self.links.state.is_full() || is_of_cores || self.backlog.is_coming_back;
        let within = self.settings.suspect_after;
        let mut heard = RegionSet::NONE.with(self.me.region);
        let mut prompt =
            self.links.all.iter().filter(|(_, link)| link.is_prompt(self.now, within, expects_queue));
        self.quorum() == Quorum::ONE
            || prompt.any(|(peer, _)| {
                heard = heard.with(peer.region);
                heard.count() >= self.quorum().majority()
            })
    }

    /// Whether this node has time, and has long been late to every majority, while a majority of the others are not. Short cores
    /// do not explain that. If they excused it, its calls would come and go with the others' load (bug 6105).
    /// Script: health/short_cores_do_not_excuse_a_region_that_is_far_away
    fn is_far_from_the_others(&self) -> bool {
        let (majority, within) = (self.quorum().majority(), self.settings.suspect_after);
        let is_near_a_majority = |trips: &[u16]| {
            trips.iter().filter(|&&ms| Duration::from_millis(ms.into()) < within).count() >= majority
        };
        if self.links.is_saturated || is_near_a_majority(&self.round_trips_ms()) {
            return false;
        }
        let is_near = |link: &Link| link.health().is_some_and(|it| is_near_a_majority(&it.round_trips_ms));
        let near = self.links.all.iter().filter(|(_, link)| link.is_reachable(self.now) && is_near(link));
        near.map(|(peer, _)| peer.region).collect::<RegionSet>().count() >= majority
    }

    pub fn round_trips_ms(&self) -> PerRegion<u16> {
        self.quorum().each(|region| match self.links.round_trips[region.index()] {
            _ if region == self.me.region => 0,
            Some(span) => u16::try_from(span.as_millis()).unwrap_or(u16::MAX),
            None => u16::MAX,
        })
    }

    pub fn send_due_pings(&mut self) {
        self.tell_ceiling();
        let Env { now, settings, links, .. } = self;
        // The longer interval must leave a margin before the peer would seem late, or its grant would run out.
        let limit = settings.suspect_after.min(settings.lease) * 3 / 4;
        let is_idle = links.activity == Activity::Idle;
        links.next_ping = Instant(u64::MAX);
        for (peer, link) in links.all.iter_mut().filter(|(_, link)| link.since.is_some()) {
            if link.ping_due() <= *now {
                let ping = Ping {
                    round: links.next_round,
                    sent: *now,
                    clock: settings.clock,
                    resigned: links.resigned,
                };
                links.next_round += 1;
                link.note_ping(*now, settings);
                let longer = settings.ping_every * settings.idle_ping_factor;
                let can_wait = is_idle && link.round_trip().is_some_and(|trip| trip + longer <= limit);
                let every = if can_wait { longer } else { settings.ping_every };
                // All pings are due at multiples of the interval, so that a node wakes once for all its links.
                link.next_ping = now.rounded_down(every) + every;
                self.out.messages.push((peer, crate::Lane::Stream, Message::Ping(ping)));
            }
            links.next_ping = links.next_ping.min(link.ping_due());
        }
    }

    pub fn on_ping(&mut self, peer: NodeId, ping: Ping) {
        let grant = if !ping.resigned && self.may_grant(peer) { self.settings.lease } else { Duration::ZERO };
        let expects_queues = self.expects_queues();
        let Some(link) = self.links.all.get_mut(peer) else { return };
        let is_draining = link.is_draining(expects_queues);
        let grant = if is_draining { crate::LONGEST_LEASE.min(2 * grant) } else { grant };
        (link.has_resigned, link.ceilings.has_answered) = (ping.resigned, true);
        if ping.resigned {
            link.lease.peer_resigned();
        } else if !grant.is_zero() {
            link.lease.grant(self.now + grant);
        }
        let grant_ms = grant.as_millis() as u16;
        let mut unsynced_ms = self.writer.delay(self.now).as_micros().div_ceil(1000) as u32;
        // A stalled disk may keep a proposal for any time. Readers would have to fence every group that this node leads, unless
        // they knew which have one. Script: late/a_leader_whose_disk_stalls_names_its_proposals
        if self.writer.delay(self.now) > NAME_PROPOSALS_AFTER {
            unsynced_ms = 0;
            for (group, slot) in self.writer.proposals_beyond(&mut link.named_proposals) {
                if !Rule::StalledProposalsAreNamed.is_off() {
                    let message = Message::Group(group, crate::GroupMessage::Unsynced { slot });
                    self.out.messages.push((peer, crate::Lane::Stream, message));
                }
            }
        }
        let (position, health, standstills) = (self.writer.synced(), self.health(), self.links.standstills);
        self.send(
            peer,
            Message::Pong(Pong {
                ping,
                position,
                unsynced_ms,
                grant_ms,
                sent: self.now,
                standstills,
                health,
            }),
        );
    }

    /// Whether the peer may have a grant. One that lags loses its lease before writers have to wait for it
    /// again.
    fn may_grant(&self, peer: NodeId) -> bool {
        let reported = self.links.all.iter().any(|(witness, link)| {
            link.health().is_some_and(|health| health.suspended.contains(&peer)) && self.is_healthy(witness)
        });
        let suspended =
            reported || self.links.get(peer).is_some_and(|link| link.lease.is_suspended(self.now));
        self.settings.lease_policy != LeasePolicy::None
            && self.is_healthy(peer)
            && !self.is_later_than_majority(peer)
            && !suspended
    }

    /// For how long the nearest majority has left this node's pings unanswered, if it is in reach.
    pub fn delay_of_majority(&self) -> Option<Duration> {
        let mut heard = self.quorum().each(|region| (region == self.me.region).then_some(self.now));
        for (peer, link) in self.links.all.iter().filter(|(_, link)| link.is_reachable(self.now)) {
            heard[peer.region.index()] = heard[peer.region.index()].max(link.heard_until());
        }
        heard.sort_unstable();
        heard[self.quorum().spare()].map(|until| self.now.since(until))
    }

    /// Whether the peer's votes would hold a write up for long after it has its majority. A queue that delays all peers alike does not.
    /// Script: leases/a_peer_that_is_later_than_the_majority_gets_no_lease
    fn is_later_than_majority(&self, peer: NodeId) -> bool {
        let delay = self.links.get(peer).and_then(Link::heard_until).map(|until| self.now.since(until));
        delay.filter(|&delay| delay >= self.settings.suspect_after).is_some_and(|delay| {
            self.delay_of_majority().is_some_and(|usual| delay > usual + self.settings.lease / 2)
        })
    }

    fn health(&self) -> Health {
        let suspended = self.links.all.iter().filter(|(_, link)| link.lease.is_suspended(self.now));
        Health {
            well: self.is_well(),
            has_room: self.links.vigour == Vigour::HasRoom,
            are_links_full: self.links.state.is_full(),
            is_saturated: self.links.is_saturated,
            is_behind: !self.backlog.is_level,
            trusted: self
                .links
                .all
                .iter()
                .map(|(peer, _)| peer)
                .filter(|&peer| self.is_healthy(peer))
                .collect(),
            suspended: suspended.map(|(peer, _)| peer).collect(),
            round_trips_ms: self.round_trips_ms(),
        }
    }

    /// Whether only this node's link to the peer is bad.
    pub fn is_cut_from(&self, peer: NodeId) -> bool {
        let witnesses =
            self.links.all.iter().filter(|&(witness, link)| link.trusts(peer) && self.is_healthy(witness));
        !self.is_healthy(peer) && witnesses.take(self.quorum().spare()).count() == self.quorum().spare()
    }

    /// Takes note that a slot of this node's has had to wait for that peer, and usually stops granting to it.
    ///
    /// Losing its lease slows every read at the peer. So if only this link is bad and few slots wait, the
    /// grants go on, and the peer's region is dropped from those groups' lease regions instead.
    pub fn suspend_grants(&mut self, peer: NodeId) {
        // Its grants are being withheld already, and they resume as soon as it has caught up.
        if self.is_healthy(peer) && self.is_later_than_majority(peer) {
            return;
        }
        let can_drop = self.settings.lease_policy == LeasePolicy::Adaptive && self.is_cut_from(peer);
        let link = self.links.all.get_or_insert_with(peer, Link::default);
        link.waits += 1;
        if can_drop && link.waits * TOLERATED_ONE_IN < self.links.proposed {
            return;
        }
        if let Some(penalty) = link.lease.suspend_grants(self.now) {
            self.out.notices.push(Notice::GrantsSuspended { peer, millis: penalty.as_millis() as u64 });
        }
    }

    /// Notes changes of health, and forgets peers that are long gone.
    pub fn review_links(&mut self) {
        self.links.has_stood_aside = self.stands_aside();
        let (now, well) = (self.now, self.is_well());
        self.links.measure_round_trips(now);
        self.links.are_healthy = well;
        let is_saturated = |it: &Link| it.is_reachable(now) && it.health().is_some_and(|it| it.is_saturated);
        let saturated = self.links.all.iter().filter(|(_, link)| is_saturated(link)).map(|(peer, _)| peer);
        let saturated = saturated.chain(self.links.is_saturated.then_some(self.me));
        if saturated.map(|node| node.region).collect::<RegionSet>().count() > 1 {
            self.links.short_until = now + SATURATED_FOR;
        }
        let (are_cores_short, expects_queues) = (self.are_cores_short(), self.expects_queues());
        for (peer, link) in self.links.all.iter_mut() {
            let healthy = link.is_healthy(now, self.settings.suspect_after, expects_queues);
            self.links.are_healthy &= healthy;
            if healthy {
                link.healthy_at = now;
            }
            link.pressure.is_of_cores = are_cores_short && link.is_reachable(now);
            if std::mem::replace(&mut link.was_healthy, healthy) != healthy {
                self.out.notices.push(Notice::Health { peer, healthy });
            }
            // A node that is unwell itself finds everybody unhealthy, which says nothing about them. Nor does
            // the silence of a peer that it no longer links to, whose penalty would otherwise never end.
            if well && !healthy && now.since(link.last_ping) < UNLINKED_AFTER {
                link.lease.seen_unhealthy(now);
            }
        }
        self.links
            .all
            .retain(|link| link.since.is_some() || link.has_resigned || !link.lease.can_be_forgotten(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pong_to_a_ping_from_the_future_is_ignored() {
        let (peer, now) = (NodeId { region: RegionId::new(1), number: 1 }, Instant(1000));
        for (sent, believed) in [(now, true), (Instant(1 << 42), false)] {
            let mut links = Links::default();
            links.up(now, peer);
            let ping = Ping { round: 1, sent, clock: ClockName(0), resigned: false };
            links.on_pong(
                now,
                peer,
                Pong {
                    ping,
                    position: Seq(0),
                    unsynced_ms: 0,
                    grant_ms: 500,
                    sent,
                    standstills: 0,
                    health: Health {
                        well: false,
                        has_room: false,
                        are_links_full: false,
                        is_saturated: false,
                        is_behind: false,
                        trusted: Vec::new(),
                        suspended: Vec::new(),
                        round_trips_ms: [0; 5].into(),
                    },
                },
                true,
            );
            assert_eq!(
                links.get(peer).is_some_and(|link| link.lease.is_held(now, crate::ReadStamp::NONE)),
                believed
            );
        }
    }
}
