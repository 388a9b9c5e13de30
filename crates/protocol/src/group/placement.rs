//! Moves a group's lease regions and its leader to where its user is. The leader decides, from what the other
//! replicas report.
//!
//! Everything here is counted in requests and not in time, so idleness changes nothing. It is a guess that is
//! kept only in memory: losing it costs a few slow requests, and never a wrong answer.

use std::time::Duration;

use super::{Group, IdleGroup};
use crate::context::Cx;
use crate::report::Event;
use crate::writer::AfterSync;
use crate::{
    Ballot, Footprint, Freshness, GroupMessage, Instant, Lane, LeasePolicy, MAX_REGIONS, Message, PerRegion,
    RegionId, RegionSet, Vigour,
};

/// A replica reports its reads to the leader once they reach this score. A plain read scores two, and a read
/// for update one.
const REPORT_AT: u8 = 6;
/// A lease region is dropped once the others have reported this many requests each while it has reported
/// none.
const SILENT: u8 = 24;
/// A region's reads make up for later writes that wait for it, but for no more than this many milliseconds.
const CREDIT_MS: i16 = 2000;
/// A lease region is dropped when writes have lost this much more than its reads have gained. That is a little more than the
/// reads which it may not have reported yet.
const DEBT_MS: i16 = 300;
/// A group is hot while it takes this many transactions within `HOT_WINDOW`.
const HOT_TXNS: u16 = 32;
const HOT_WINDOW: Duration = Duration::from_millis(1500);
/// A reboot or a short fault is over within this time. Until then, leases and leaders that moved for reads would only have to move back.
const LONG_OUTAGE: Duration = Duration::from_secs(20);
const INVITE_EVERY: Duration = Duration::from_secs(1);

/// What has been learnt of who uses a group. It outlasts the group's eviction from memory.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Habits {
    /// This replica's reads since its last report: plain, and for update.
    unreported: (u8, u8),
    /// Whether this region has asked to become a lease region since it last was one.
    has_applied: bool,
    /// For each region: the time that its reads would have saved as a lease region, less the time that writes
    /// would have lost by waiting for it.
    credit_ms: [i16; MAX_REGIONS],
    silence: [u8; MAX_REGIONS],
    /// Where recent writes came from.
    writes: [u16; MAX_REGIONS],
    /// The region and the length of the latest unbroken run of reads for update from outside the lease
    /// regions.
    streak: (RegionId, u8),
}

/// Who has used a group lately.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    pub habits: Habits,
    halved: Instant,
    window: (Instant, u16),
    hot_until: Instant,
    next_invite: Instant,
    /// Until then this replica leads only if it must, because its large entries have got stuck.
    pub stands_back_until: Instant,
    /// Whether this replica lost the lead while it was away, and has not tried to take it back.
    pub is_ousted: bool,
    /// Whether the leader has yet to look at this since it last changed.
    pub has_changed: bool,
}

impl Usage {
    pub fn resuming(habits: Habits) -> Usage {
        Usage { habits, ..Usage::default() }
    }

    pub fn is_hot(&self, now: Instant) -> bool {
        now < self.hot_until
    }

    pub fn has_just_invited(&self, now: Instant) -> bool {
        now < self.next_invite
    }

    /// That region has sent a write, or waits to.
    pub fn note_writer(&mut self, now: Instant, origin: RegionId) {
        let Usage { habits, halved, has_changed, .. } = self;
        // Retries come in bursts from one region, so a hot group's last few writes say little.
        if habits.writes.map(u32::from).iter().sum::<u32>() >= 64 && now.since(*halved) > HOT_WINDOW {
            *halved = now;
            habits.writes = habits.writes.map(|writes| writes / 2);
        }
        habits.writes[origin.index()] = habits.writes[origin.index()].saturating_add(1);
        *has_changed = true;
    }

    /// Forgets what this replica knew of the group's use when it last led, which is out of date. The lease regions
    /// have time to report before they are dropped.
    pub fn begin_leading(&mut self, now: Instant, lease_regions: RegionSet) {
        let next_invite = if self.is_hot(now) { now + INVITE_EVERY } else { now };
        *self = Usage {
            window: self.window,
            hot_until: self.hot_until,
            halved: now,
            next_invite,
            ..Usage::default()
        };
        lease_regions.iter().for_each(|region| self.habits.credit_ms[region.index()] = DEBT_MS);
    }
}

impl IdleGroup {
    /// Counts a plain read under a lease, unless a report or a decision would then be due. Returns whether it has.
    pub(super) fn try_count_read(&mut self, cx: &mut Cx) -> bool {
        let (is_settled, Usage { habits, has_changed, .. }) =
            (self.is_settled_in(cx.region()), &mut self.usage);
        let (reads, for_update) = &mut habits.unreported;
        if *has_changed || (!is_settled && 2 * (*reads + 1) + *for_update >= REPORT_AT) {
            return false;
        }
        if is_settled {
            habits.hear_from(cx.region(), 1);
        } else {
            *reads += u8::from(cx.env.settings.lease_policy == LeasePolicy::Adaptive);
        }
        habits.has_applied = false;
        cx.env.applications.earn();
        true
    }

    /// Whether that region leads, and is the only lease region. Its own reads can then change nothing.
    fn is_settled_in(&self, region: RegionId) -> bool {
        self.leader.region == region && self.head.lease_regions == RegionSet::NONE.with(region)
    }

    /// What is worth remembering once the group has left the memory of that region's replica.
    pub fn habits(&self, region: RegionId) -> Option<Habits> {
        let habits = self.usage.habits;
        let is_of_use = match self.leader.region == region {
            true => !self.is_settled_in(region) || habits.streak.1 > 0,
            false => habits.unreported != (0, 0),
        };
        (is_of_use && self.leader.round > 0).then_some(habits)
    }
}

/// How many groups a host may ask to become a lease region of, on their first read. Each costs a slot, and an export reads
/// every group just once. So beyond a few a second they are earned, by reads that a lease has served.
/// Script: placement/a_scan_of_all_groups_changes_few
#[derive(Clone, Copy, Debug)]
pub(crate) struct Applications(u32);

impl Applications {
    /// In reads under a lease.
    const PRICE: u32 = 16;
    const MOST: u32 = 500 * Self::PRICE;

    pub fn new(free: u32) -> Applications {
        Applications(free * Self::PRICE)
    }

    pub fn top_up(&mut self, free: u32) {
        self.0 = self.0.max(free * Self::PRICE);
    }

    fn earn(&mut self) {
        self.0 += u32::from(self.0 < Self::MOST);
    }

    fn try_spend(&mut self) -> bool {
        self.0.checked_sub(Self::PRICE).map(|left| self.0 = left).is_some()
    }
}

impl Habits {
    fn hear_from(&mut self, region: RegionId, requests: u8) {
        self.silence = self.silence.map(|silence| silence.saturating_add(requests));
        self.silence[region.index()] = 0;
        self.streak.1 = 0;
    }
}

/// The round trip to the nearest majority.
fn floor_ms(mut round_trips: PerRegion<u16>) -> u16 {
    round_trips.sort_unstable();
    round_trips[round_trips.quorum().spare()]
}

/// The round trips from that region to every region, if its replica is healthy.
fn round_trips_of(cx: &Cx, region: RegionId) -> Option<PerRegion<u16>> {
    if region == cx.region() {
        return Some(cx.env.round_trips_ms());
    }
    let told = cx.env.links.get(cx.healthy_peer(region)?)?.health()?.round_trips_ms;
    (told.quorum() == cx.quorum()).then_some(told)
}

/// How much later a write from `origin` is released there if it waits for each region's vote. A vote gets there by way of the
/// leader's request. Script: placement/a_hot_group_drops_a_lease_region_that_never_reads
fn delays_ms(cx: &Cx, origin: RegionId) -> PerRegion<u16> {
    let out = cx.env.round_trips_ms();
    let back = round_trips_of(cx, origin).unwrap_or(out);
    // A region that the origin cannot hear reaches it through the leader.
    let back = |at: usize| u32::from(back[at].min(out[at].saturating_add(out[origin.index()])));
    let arrivals = cx.quorum().each(|it| ((u32::from(out[it.index()]) + back(it.index())) / 2) as u16);
    let majority_ms = floor_ms(arrivals);
    arrivals.map(|arrival| arrival.saturating_sub(majority_ms))
}

impl Group {
    /// Reports reads to the leader, a few at a time. A region that is no lease region reports its first plain read at once.
    /// Script: placement/a_backup_moves_nothing
    pub(super) fn note_read(&mut self, cx: &mut Cx, freshness: Freshness, reads: &Footprint) {
        let leader = self.state.leader;
        let counts = cx.env.settings.lease_policy == LeasePolicy::Adaptive
            && !matches!(freshness, Freshness::Survey | Freshness::Watching);
        if !counts || leader.round == 0 {
            return;
        }
        let lease_regions = self.learner.released.lease_regions;
        let is_lease_region = lease_regions.contains(cx.region());
        // A visitor will soon be back at home, and its writes would then wait for this region.
        // Script: placement/a_visitor_earns_a_lease_only_in_a_long_outage
        let is_long_gone = |it| it != cx.region() && cx.replica.time_away(cx.env, it) > LONG_OUTAGE;
        let may_stay = || is_lease_region || lease_regions.iter().all(is_long_gone);
        // Only a leader can add a lease region, and reads alone replace none unless there is room for that.
        // Script: placement/a_group_that_is_only_read_gets_a_leader_in_a_long_outage
        let has_room = || cx.env.links.vigour == Vigour::HasRoom && !cx.env.are_cores_short();
        let needs_leader = !is_lease_region && is_long_gone(leader.region) && has_room();
        let is_at_home = freshness == Freshness::Current || (freshness == Freshness::Visiting && may_stay());
        // A lease saves little to a read that must wait for a write, and in a hot group the next read will have to as well.
        // Script: placement/a_hot_group_keeps_no_lease_region_for_reads_that_wait_anyway
        let must_wait = || self.learner.last_relevant(self.applied(), cx.region(), reads) > self.applied();
        let is_plain = is_at_home && !(self.state.usage.is_hot(cx.now()) && must_wait());
        let Habits { unreported: (reads, for_update), has_applied, .. } = &mut self.state.usage.habits;
        *(if is_plain { &mut *reads } else { &mut *for_update }) += 1;
        let applies = is_plain && !is_lease_region && !*has_applied && cx.env.applications.try_spend();
        *has_applied = !is_lease_region && (*has_applied || applies);
        if 2 * *reads + *for_update < REPORT_AT && !applies {
            return;
        }
        let (reads, for_update) = (std::mem::take(reads), std::mem::take(for_update));
        if leader.region == cx.region() {
            self.on_interest(cx, leader.region, reads, for_update);
        } else if let Some(peer) = cx.healthy_peer(leader.region) {
            cx.tell(peer, self.id, GroupMessage::Interest { reads, for_update });
        } else if needs_leader && reads > 1 && cx.env.applications.try_spend() {
            self.state.usage.habits.has_applied = false;
            self.want_filled(cx, self.applied().next());
        }
    }

    /// Takes note of reads that a region has served.
    ///
    /// Mail deliveries read for update too, and they come from anywhere. So reads for update alone show where
    /// the user is only if they come from a lease region, or in a long run from one place. In a hot group,
    /// such runs are only retries.
    pub(super) fn on_interest(&mut self, cx: &Cx, region: RegionId, reads: u8, for_update: u8) {
        let is_lease_region = self.planned_lease_regions().contains(region);
        let (is_hot, Usage { habits, has_changed, .. }) =
            (self.state.usage.is_hot(cx.now()), &mut self.state.usage);
        *has_changed = true;
        if reads > 0 || is_lease_region {
            habits.hear_from(region, reads.saturating_add(for_update));
            let saved_ms = round_trips_of(cx, region).map_or(0, floor_ms).max(1);
            let credit = &mut habits.credit_ms[region.index()];
            // The debt of a region that has been dropped does not count against it in a calm group.
            let before = if is_lease_region || is_hot { *credit } else { 0.max(*credit) };
            *credit =
                (i32::from(before) + i32::from(reads) * i32::from(saved_ms)).min(CREDIT_MS.into()) as i16;
        } else if !is_hot {
            let before = if habits.streak.0 == region { habits.streak.1 } else { 0 };
            habits.streak = (region, before.saturating_add(for_update));
            if habits.streak.1 >= SILENT {
                habits.hear_from(region, u8::MAX);
                habits.credit_ms[region.index()] = CREDIT_MS;
            }
        }
    }

    pub(super) fn note_write(&mut self, cx: &Cx, origin: RegionId) {
        let (lease_regions, is_hot) = (self.planned_lease_regions(), self.state.usage.is_hot(cx.now()));
        self.awaited = self.awaited.union(lease_regions).with(origin).with(cx.region());
        self.state.usage.note_writer(cx.now(), origin);
        let habits = &mut self.state.usage.habits;
        if habits.streak.0 != origin {
            habits.streak.1 = 0;
        }
        let delays_ms = delays_ms(cx, origin);
        for region in cx.quorum().others(cx.region()).filter(|&region| cx.healthy_peer(region).is_some()) {
            // A region that is not yet a lease region builds up no debt in a calm group, so that a user who
            // travels there is served at once.
            let lowest = if lease_regions.contains(region) || is_hot { -CREDIT_MS } else { 0 };
            let credit = &mut habits.credit_ms[region.index()];
            *credit = credit.saturating_sub_unsigned(delays_ms[region.index()]).max(lowest);
        }
    }

    /// Counts applied transactions. Every replica does so, and a new leader therefore knows already whether
    /// the group is hot.
    pub(super) fn note_applied(&mut self, cx: &Cx, txns: usize) {
        // Transactions that take turns are few, but the leader's place decides how many there can be.
        let txns = if cx.env.contention.has_any(cx.now(), self.id) { 5 * txns } else { txns };
        let usage = &mut self.state.usage;
        usage.has_changed = true;
        if cx.now().since(usage.window.0) > HOT_WINDOW {
            usage.window = (cx.now(), 0);
        }
        usage.window.1 = usage.window.1.saturating_add(txns.min(HOT_TXNS.into()) as u16);
        if usage.window.1 >= HOT_TXNS {
            usage.window = (cx.now(), 0);
            usage.hot_until = cx.now() + 2 * HOT_WINDOW;
        }
    }

    /// The lease regions as they will be once all that this replica has proposed is released.
    fn planned_lease_regions(&self) -> RegionSet {
        let ((slot, lease_regions), released) = (self.proposer.last_lease_regions, self.learner.released);
        if slot > released.applied { lease_regions } else { released.lease_regions }
    }

    pub(super) fn first_lease_regions(&self, cx: &Cx, origin: RegionId) -> RegionSet {
        match cx.env.settings.lease_policy {
            LeasePolicy::Adaptive => RegionSet::NONE.with(origin),
            LeasePolicy::All => cx.quorum().all(),
            LeasePolicy::None => RegionSet::NONE,
        }
    }

    fn wanted_lease_regions(&self, cx: &Cx) -> RegionSet {
        if cx.env.settings.lease_policy != LeasePolicy::Adaptive {
            return self.first_lease_regions(cx, cx.region());
        }
        let (usage, lease_regions) = (&self.state.usage, self.planned_lease_regions());
        let silent = SILENT * lease_regions.count().saturating_sub(1).max(1) as u8;
        let is_wanted = |&region: &RegionId| {
            let credit = usage.habits.credit_ms[region.index()];
            let pays = if lease_regions.contains(region) {
                let is_cut_off = |node| !cx.env.is_reachable(node) && cx.env.is_cut_from(node);
                credit > -DEBT_MS
                    && (region == cx.region() || !cx.replica.holder(region).is_some_and(is_cut_off))
            } else {
                credit > 0 && round_trips_of(cx, region).is_some()
            };
            (pays && usage.habits.silence[region.index()] < silent)
                || (region == cx.region() && usage.is_hot(cx.now()))
        };
        cx.quorum().regions().filter(is_wanted).collect()
    }

    /// A calm group is led by the lease region that writes most.
    fn leader_for_user(&self, cx: &Cx) -> Option<RegionId> {
        let usage = &self.state.usage;
        let lease_regions = Some(self.planned_lease_regions())
            .filter(|&lease_regions| lease_regions != RegionSet::NONE)
            .unwrap_or(cx.quorum().all());
        let writes = |region: RegionId| usage.habits.writes[region.index()];
        let is_clearly_ahead =
            |region: RegionId| writes(region) >= 12 && writes(region) >= writes(cx.region()) * 3 / 2 + 4;
        let others = lease_regions.iter().filter(|&region| cx.healthy_peer(region).is_some());
        others
            .max_by_key(|&region| writes(region))
            .filter(|&region| !lease_regions.contains(cx.region()) || is_clearly_ahead(region))
    }

    /// A hot group is led by its main writer, or else from where its writers reach a majority soonest.
    fn leader_for_crowd(&self, cx: &Cx) -> Option<RegionId> {
        let writes = self.state.usage.habits.writes.map(u64::from);
        let total = Some(writes.iter().sum::<u64>()).filter(|&total| total >= HOT_TXNS.into())?;
        let cost = |region: RegionId| {
            let trips = round_trips_of(cx, region)?;
            let to_leader: u64 =
                writes.iter().zip(trips).map(|(writes, trip)| writes * u64::from(trip.min(1000)) / 2).sum();
            Some(if writes[region.index()] * 4 >= total * 3 {
                0
            } else {
                to_leader + total * u64::from(floor_ms(trips))
            })
        };
        let (least, best) =
            cx.quorum().others(cx.region()).filter_map(|region| Some((cost(region)?, region))).min()?;
        (least < cost(cx.region())? / 8 * 7).then_some(best)
    }

    /// Changes the lease regions, and once they are right, the leader.
    pub(super) fn place(&mut self, cx: &mut Cx) {
        let leader = self.state.leader;
        let is_due =
            self.proposer.lease_regions.is_none() && std::mem::take(&mut self.state.usage.has_changed);
        if !is_due || leader.round == 0 || leader.region != cx.region() {
            return;
        }
        let wanted = self.wanted_lease_regions(cx);
        if wanted != self.planned_lease_regions() {
            // A slot that only damaged copies choose leaves every sound copy behind, so a damaged leader adds none
            // of its own.
            let is_damaged = cx.env.disputes.stop(self.id) == Some(crate::Stop::Damaged);
            if cx.env.changes_left > 0 && cx.env.is_well() && !is_damaged {
                cx.env.changes_left -= 1;
                cx.env.count(Event::LeaseRegionsChanged);
                self.proposer.lease_regions = Some(wanted);
                self.state.usage.has_changed = true;
            }
            return;
        }
        if cx.now() < self.state.usage.next_invite {
            return;
        }
        let is_hot = self.state.usage.is_hot(cx.now());
        let successor = if is_hot { self.leader_for_crowd(cx) } else { self.leader_for_user(cx) };
        if let Some(peer) = successor
            .and_then(|region| cx.healthy_peer(region))
            .filter(|_| cx.env.changes_left > 0 && self.is_cheap_to_move(cx))
        {
            cx.env.changes_left -= 1;
            cx.env.count(Event::Invited);
            self.state.usage.next_invite = cx.now() + INVITE_EVERY;
            // The invitation waits for this replica's votes, so that the slots in flight reach the others
            // before the new Prepare.
            let invite = Message::Group(self.id, GroupMessage::Invite { leader });
            cx.env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, invite));
        }
    }

    pub(super) fn on_invite(&mut self, cx: &mut Cx, leader: Ballot) {
        self.hear_ballot(cx, leader);
        if self.state.leader == leader && self.is_fit_to_lead(cx) {
            self.campaign(cx);
        }
    }
}
