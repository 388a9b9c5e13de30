//! Who should propose: this replica, the leader, or this replica after taking over. Safety never depends on
//! it.

use std::time::Duration;

use super::Group;
use crate::context::Cx;
use crate::{Ballot, NodeId, RegionId};

/// A group that gets nowhere for this long is taken over, whatever its leader's health seems to be.
const STALLED: Duration = Duration::from_secs(2);
/// A change of leader that is only an optimisation waits while more than this many large entries are unapplied,
/// which is 1 MiB by default.
const LARGE_ENTRIES_TO_MOVE: usize = 16;
/// How long a leader whose large entries got stuck leaves its group to the others.
const STAND_BACK_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    Propose,
    Campaign,
    /// Forward to this node. It is the leader, or a peer that is better placed to reach the leader or to
    /// replace it.
    Via(NodeId),
    Wait,
}

impl Group {
    pub(super) fn route(&mut self, cx: &Cx) -> Route {
        let has_majority = cx.has_majority();
        // Waiting for the disk is no stall, and a new leader would not shorten a long apply.
        // Script: placement/a_long_apply_is_no_reason_to_take_over
        if !has_majority || self.learner.is_applying() {
            self.progressed = cx.now();
        }
        let is_well = cx.env.is_well();
        let is_fitter = |peer| !is_well && cx.env.is_healthy(peer);
        let may_campaign = has_majority && self.proposer.may_campaign(cx.now());
        let campaign = if may_campaign { Route::Campaign } else { Route::Wait };
        let leader = self.state.leader;
        if may_campaign
            && (self.is_stalled(cx) || self.is_fence_overdue(cx))
            && nearest(cx, is_fitter).is_none()
        {
            Route::Campaign
        } else if leader.round > 0 && leader.region != cx.region() {
            self.route_to_leader(cx, is_well).unwrap_or(campaign)
        } else if let Some(peer) = nearest(cx, |peer| {
            is_fitter(peer) && (leader.round == 0 || !has_majority || could_take_over(cx, peer))
        }) {
            Route::Via(peer)
        } else if has_majority && self.is_leading(cx) {
            Route::Propose
        } else {
            campaign
        }
    }

    /// Called when a transaction reads, so a write is coming. If that write will need a Prepare, the Prepare
    /// can share the read's round trip.
    pub(super) fn prepare_ahead(&mut self, cx: &mut Cx) {
        if !self.is_leading(cx) && !self.may_inherit(cx) && self.route(cx) == Route::Campaign {
            self.campaign(cx);
        }
    }

    /// Called as another replica takes over. One that is present for that has not been ousted.
    /// Script: placement/a_region_takes_back_what_it_lost_before_anybody_asks
    pub(super) fn note_if_ousted(&mut self, cx: &mut Cx) {
        let (leader, usage) = (self.state.leader, &mut self.state.usage);
        let has_led = leader.round > 0 && leader.region == cx.region() && !usage.has_just_invited(cx.now());
        if has_led && (cx.env.backlog.admitted.contains_key(&self.id) || !cx.replica.is_leased(cx.env)) {
            usage.is_ousted = true;
            cx.env.ousted.push_back((self.id, leader));
            cx.env.ousted.truncate(cx.env.settings.ousted_groups);
        }
    }

    /// The group may have left memory since this replica was ousted. If the log has no entry of a later ballot than
    /// the `lost` one, the leader may only have taken it back too. It keeps it until a client asks here, or the two could take
    /// turns for ever.
    /// Script: placement/taking_a_group_back_makes_nobody_else_take_it_back
    pub(super) fn on_take_back(&mut self, cx: &mut Cx, lost: Ballot) {
        self.state.usage.is_ousted = self.state.leader.region != cx.region();
        if self.state.head.ballot > lost {
            self.lead_again(cx);
        }
    }

    /// Takes back the lead of a group that this replica lost while its region was away.
    ///
    /// Say that Ada's mailbox is led from us-east. If us-east goes dark, another region takes over. Once
    /// us-east has its lease again, it moves the lead back, at her next request there if not sooner, so that her
    /// next write needs no detour.
    pub(super) fn lead_again(&mut self, cx: &mut Cx) {
        let (leader, lease_regions) = (self.state.leader, self.learner.released.lease_regions);
        let usage = &self.state.usage;
        let is_stand_in =
            (usage.is_ousted || !lease_regions.contains(leader.region)) && !usage.is_hot(cx.now());
        let is_lost = lease_regions.contains(cx.region()) && is_stand_in && cx.replica.is_leased(cx.env);
        let is_settled = self.learner.heard <= self.learner.released.applied;
        if is_lost && is_settled && leader.round > 0 && cx.env.changes_left > 0 && self.is_fit_to_lead(cx) {
            cx.env.changes_left -= 1;
            self.state.usage.is_ousted = false;
            self.campaign(cx);
        }
    }

    pub(super) fn is_fit_to_lead(&self, cx: &Cx) -> bool {
        cx.env.is_well()
            && cx.has_majority()
            && !self.catch_up.is_transferring()
            && !self.is_merely_behind(cx)
            && self.is_cheap_to_move(cx)
            && self.state.usage.stands_back_until <= cx.now()
    }

    /// Called as another replica takes over. Pings say nothing of how much a link carries, so a leader behind a narrow one
    /// stays healthy. If it took the group back, every large write would wait for it to be replaced again.
    /// Script: placement/a_leader_whose_entries_got_stuck_does_not_come_back_soon
    pub(super) fn stand_back_if_stuck(&mut self, cx: &Cx) {
        // How long it has waited itself says little, since a narrow link may have held up its campaign too.
        if self.state.leader.region == cx.region()
            && !self.state.usage.has_just_invited(cx.now())
            && self.learner.has_own_votes_of(cx.env.settings.large_entry + 1)
        {
            self.state.usage.stands_back_until = cx.now() + STAND_BACK_FOR;
        }
    }

    /// A new leader may have to send every unapplied entry to every replica again. So a leader that has not
    /// failed is replaced only while those are small.
    /// Script: placement/a_lease_region_does_not_take_a_group_back_while_large_entries_wait
    pub(super) fn is_cheap_to_move(&self, cx: &Cx) -> bool {
        !self.learner.has_own_votes_of(LARGE_ENTRIES_TO_MOVE * cx.env.settings.large_entry + 1)
    }

    /// How to reach the leader. It is `None` if a majority finds the leader unhealthy, or nobody can reach
    /// it.
    fn route_to_leader(&self, cx: &Cx, is_well: bool) -> Option<Route> {
        let region = self.state.leader.region;
        if let Some(leader) = cx.healthy_peer(region) {
            return Some(Route::Via(leader));
        }
        let holder = cx.replica.holder(region)?;
        let direct = cx.replica.peer(region).filter(|&leader| cx.env.is_reachable(leader));
        if cx.replica.peer(region).is_none() && cx.replica.knows(holder) {
            // The leader itself says that it is not in good standing.
            return None;
        }
        let trusts = |peer: NodeId| cx.env.links.get(peer).is_some_and(|link| link.trusts(holder));
        let doubters = cx.replica.peers().filter(|&peer| cx.env.is_healthy(peer) && !trusts(peer)).count();
        if is_well && doubters + 1 >= cx.quorum().majority() {
            return None;
        }
        let relay = nearest(cx, |peer| cx.env.is_healthy(peer) && (trusts(peer) || !is_well));
        relay
            .or(direct)
            .or_else(|| nearest(cx, |peer| cx.env.is_reachable(peer) && trusts(peer)))
            .map(Route::Via)
    }

    pub(super) fn is_stalled(&self, cx: &Cx) -> bool {
        // The stall is no longer timed once the last client has given up, so the limit must be shorter than a
        // client's. But a chosen slot keeps it timed, and may rightly wait for a whole lease.
        // Script: late/waiting_out_a_lease_is_no_stall
        let stalled = match self.silent_lease_regions(cx) {
            Some(_) => STALLED,
            None => STALLED.min(cx.env.settings.request_timeout / 2),
        };
        // Each region waits a little longer than the one before it, so that they do not all campaign at once. A leader
        // with large entries comes last: its bulk lanes may be the cause, and its campaign would make the others wait anew.
        // Script: health/a_leader_whose_entries_get_stuck_is_replaced_in_time
        let is_suspect = self.is_leading(cx) && self.learner.has_own_votes_of(cx.env.settings.large_entry);
        let place = if is_suspect { cx.quorum().count() } else { cx.region().index() };
        let timeout = stalled * (1 << self.proposer.attempts.min(4)) + stalled / 10 * place as u32;
        // A new leader would send every large entry again. That is of use only if it may have better links.
        let timeout = match self.is_in_transit(cx) {
            true if cx.has_none_to_spare() || cx.env.links.state.is_full() => timeout * 8,
            true => timeout * 3 / 2,
            false => timeout,
        };
        cx.has_waited(self.progressed, timeout) && !self.is_merely_behind(cx)
    }

    /// Whether this replica only waits for a slot that it has to fetch. Every majority in reach has a replica that has applied
    /// the slot, so a campaign could not decide it again, and would only hold up the others' writes (bug 892). A campaign is
    /// still of use to a transaction that waits here, and for the votes on slots that nobody can send.
    fn is_merely_behind(&self, cx: &Cx) -> bool {
        let may_lack =
            |region: &RegionId| self.copy.confirmations.testified(*region) <= self.learner.released.applied;
        self.queue.is_empty()
            && self.catch_up.missing.is_none()
            && cx.reachable().iter().filter(may_lack).count() < cx.quorum().majority()
    }
}

/// Whether that peer has the healthy witnesses that it needs to replace this leader. If not, it would hand every
/// transaction back, until the group counted as stalled.
/// Scripts: health/an_unwell_leader_goes_on_if_nobody_can_replace_it, health/an_unwell_leader_looks_beyond_its_nearest_peer
fn could_take_over(cx: &Cx, peer: NodeId) -> bool {
    let is_trusted = |&witness: &NodeId| cx.env.links.get(peer).is_some_and(|link| link.trusts(witness));
    cx.replica.peers().filter(is_trusted).count() + 1 >= cx.quorum().majority()
}

fn nearest(cx: &Cx, is_fit: impl Fn(NodeId) -> bool) -> Option<NodeId> {
    let round_trip = |&peer: &NodeId| cx.env.links.get(peer).and_then(|link| link.round_trip());
    cx.replica.peers().filter(|&peer| is_fit(peer)).min_by_key(round_trip)
}
