//! Keeps a write that has failed from applying after a current read has missed it.
//!
//! A barrier shows every slot that has been chosen, but not a vote that only an absent replica has, which could be chosen at
//! any later time. So a read is answered only once every old proposal is either known here or can no longer be executed.
//! Promises travel in the streams, so the read knows the highest ballot under which such a proposal can have been made. The log
//! executes nothing of a ballot after an entry of a higher one ([`Head::admits`](crate::Head::admits)). If the replica
//! can neither learn what has been proposed nor fence the whole shard (`replica/absence.rs`), it therefore has such an entry
//! chosen, a *fence*. That is an ordinary empty entry, so agreement owes it nothing. `docs/protocol.md` has the argument.
//! Script: late/a_write_that_a_read_has_missed_never_applies

use std::time::Duration;

use super::{Group, IdleGroup};
use crate::context::Cx;
use crate::lease::with_margin;
use crate::rules::Rule;
use crate::{Ballot, GroupMessage, Incarnation, Instant, NodeId, RegionId, Slot, Void};

/// A read need not know of proposals that were made less than this long before it began. So a short hitch costs nothing.
pub(super) const GRACE: Duration = Duration::from_secs(2);
/// A read waits this long for word of the proposals, if that seems to be on its way, before it asks for a fence.
const PATIENCE: Duration = Duration::from_millis(500);
/// After this long it takes the group over.
const FENCE_WITHIN: Duration = Duration::from_millis(1500);
/// A read at a closed time waits this long for the shard's bar and census, which take two rounds.
const CLOSE_WITHIN: Duration = Duration::from_millis(750);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

impl IdleGroup {
    /// Whatever was proposed before this time, under that ballot or a lower one, is in a slot that the group has heard of, or
    /// will never be executed. The ballot must not be higher than the leader's or its heir's.
    pub(super) fn proposals_known_until(&self, cx: &Cx, ballot: Ballot) -> Instant {
        let heard = |region, incarnation| {
            let fenced = cx.replica.fenced_until(cx.env, region, incarnation);
            cx.replica.votes_known_until(cx.env, region, incarnation).max(fenced)
        };
        let told = Some(self.told_until).filter(|&until| until > cx.env.links.last_standstill);
        told.max(self.least_of_proposers(cx, ballot, cx.now(), heard)).unwrap_or_default()
    }

    /// The same for whatever is ever proposed with a floor below a closed time. A campaign that is not known here has been
    /// told of that time with a promise. Script: times/a_read_at_a_closed_time_fences_an_absent_leader
    pub(super) fn knows_proposals_below(&self, cx: &Cx, ballot: Ballot, time: u64) -> bool {
        let told = |region, incarnation| cx.replica.floor_told_by(cx.env, region, incarnation);
        time <= cx.replica.closed_until()
            || self.least_of_proposers(cx, ballot, time, told) >= Some(time)
            || Rule::ClosedReadsFence.is_off()
    }

    /// The least that is `known` of the incarnations whose proposals under that ballot or a lower one can still be
    /// executed, or `all` if there are none.
    fn least_of_proposers<T: Ord>(
        &self,
        cx: &Cx,
        ballot: Ballot,
        all: T,
        known: impl Fn(RegionId, Incarnation) -> Option<T>,
    ) -> Option<T> {
        if ballot.round == 0 || ballot < self.head.ballot || Rule::FenceAbsentLeaders.is_off() {
            return Some(all);
        }
        // A later campaign may have finished an old vote before that became void.
        let void = (ballot >= self.leader).then(|| cx.replica.common_void());
        // A takeover alone fences nothing, since a later campaign may find the old votes. Until the log has an entry of
        // that ballot, any region may hold some. Script: late/a_takeover_without_an_entry_is_no_fence
        let from_leader =
            self.continues_head(ballot).then(|| known(ballot.region, self.only_proposer(void))).flatten();
        let of_each = cx.quorum().regions().map(|region| known(region, cx.replica.incarnation(region)));
        from_leader.max(self.has_same_holders(cx, void).then(|| of_each.min().flatten()).flatten())
    }

    /// The incarnation that has every proposal that matters, if no campaign has been won since the head's. A later one
    /// inherits nothing until this replica has stopped listening to that one.
    fn only_proposer(&self, void: Option<&Void>) -> Incarnation {
        let Ballot { region, incarnation, .. } = self.head.ballot;
        void.map_or(incarnation, |void| void.heir(region).max(incarnation))
    }

    /// Whether only the five present holders can have proposals that matter. Otherwise a disk that has been replaced may
    /// hold one, and may come back. Script: late/a_disk_that_is_not_void_yet_is_fenced
    fn has_same_holders(&self, cx: &Cx, void: Option<&Void>) -> bool {
        self.head.ballot.roster == cx.replica.roster
            || void.is_some_and(|void| void.leaves_only(&cx.replica.table))
            || Rule::FenceReplacedDisks.is_off()
    }

    /// Whether reads will have no doubt for some time yet.
    pub(super) fn knows_recent_proposals(&self, cx: &Cx) -> bool {
        self.proposals_known_until(cx, self.leader) > cx.now() - GRACE / 2
    }

    /// Has the shard fence those that may hold an old proposal and are out of touch. Returns whether a read should wait for that.
    fn fence_shard(&self, cx: &mut Cx) -> bool {
        let void = *cx.replica.common_void();
        if self.continues_head(self.leader) {
            return cx.replica.fence_absent(cx.env, self.leader.region, self.only_proposer(Some(&void)));
        }
        let (mut is_in_sight, mut has_failed) = (false, false);
        for region in cx.quorum().others(cx.region()) {
            if self.has_same_holders(cx, Some(&void)) && !cx.replica.is_in_touch(cx.env, region) {
                is_in_sight |= cx.replica.fence_absent(cx.env, region, cx.replica.incarnation(region));
                has_failed |= cx.replica.has_failed_to_fence(region, cx.replica.incarnation(region));
            }
        }
        // The doubt ends only once all of them are fenced.
        is_in_sight && !has_failed
    }

    /// Whether every replica that may hold an old proposal is in touch with this one, or with one of its peers.
    fn can_learn_of_proposals(&self, cx: &Cx) -> bool {
        let (region, void) = (self.leader.region, Some(cx.replica.common_void()));
        let is_in_touch = |region| cx.replica.is_in_touch(cx.env, region);
        if self.continues_head(self.leader) && self.only_proposer(void) == cx.replica.incarnation(region) {
            is_in_touch(region)
        } else {
            self.has_same_holders(cx, void) && cx.quorum().others(cx.region()).all(is_in_touch)
        }
    }
}

impl Group {
    /// Takes a higher ballot for the leader's. What a peer has told of the proposals did not cover that one.
    pub(super) fn follow(&mut self, ballot: Ballot) {
        (self.state.leader, self.state.told_until) = (ballot, Instant::default());
    }

    /// Ends the doubt of a current read that began at that time, in one way or the other.
    pub(super) fn end_doubt(&mut self, cx: &mut Cx, began: Instant) {
        if self.seek_proposals(cx) && cx.now().since(began) < cx.env.wait_before_fence(FENCE_WITHIN) {
            cx.replica.in_doubt.insert(self.id);
        } else {
            self.fence_if_need_be(cx, began);
        }
    }

    /// Does what can end a doubt without a write, and returns whether the shard's fence is in sight.
    pub(super) fn seek_proposals(&mut self, cx: &mut Cx) -> bool {
        if self.state.can_learn_of_proposals(cx) {
            self.ask_for_proposals(cx);
            return false;
        }
        self.state.fence_shard(cx)
    }

    /// The same for a read at a closed time.
    pub(super) fn end_doubt_of_time(&mut self, cx: &mut Cx, began: Instant, time: u64) {
        cx.replica.ask_for_floors(cx.env, time);
        cx.replica.in_doubt.insert(self.id);
        // One close serves all the groups of a leader that is gone. Script: times/a_read_at_a_time_closes_the_shard_of_a_dark_leader
        let is_gone = |region| region != cx.region() && cx.replica.is_absent(cx.env, region, Duration::ZERO);
        let is_soon = cx.now().since(began) < cx.env.wait_before_fence(CLOSE_WITHIN);
        if cx.env.date.is_some() && is_soon && is_gone(self.state.leader.region) {
            cx.replica.close(cx.env, time, began);
        } else {
            self.fence_if_need_be(cx, began);
        }
    }

    fn fence_if_need_be(&mut self, cx: &mut Cx, began: Instant) {
        let is_level = self.learner.released.applied == self.applied();
        let has_waited = cx.now().since(began) > cx.env.wait_before_fence(PATIENCE);
        if is_level && (has_waited || !self.state.can_learn_of_proposals(cx)) {
            // This replaces an absent leader as a write would.
            self.want_filled(cx, self.applied().next());
        }
    }

    /// Whether a read has waited in vain for a fence. A leader that seems healthy fills slots under the ballot in doubt, which
    /// fences nothing, and no peer can speak for it while its summaries do not arrive (bug 1701).
    /// Script: late/a_leader_that_no_peer_can_speak_for_is_fenced
    pub(super) fn is_fence_overdue(&self, cx: &Cx) -> bool {
        let since = self.reads.in_doubt_since(self.state.leader);
        since.is_some_and(|began| {
            cx.now().since(began) > cx.env.wait_before_fence(cx.env.patience(FENCE_WITHIN))
        })
    }

    /// Does for a read that has just arrived what its doubt would call for, so that this shares the barrier's round trip.
    pub(super) fn forestall_doubt(&mut self, cx: &mut Cx) {
        let is_certain = self.state.proposals_known_until(cx, self.state.leader) <= cx.now() - GRACE;
        if is_certain && self.learner.heard <= self.applied() {
            self.end_doubt(cx, cx.now());
        } else {
            self.seek_proposals(cx);
        }
    }

    /// Asks the peers what has been proposed. They may know if only this replica's link is cut, or a summary is still on its way.
    /// Script: late/a_peer_tells_a_reader_of_a_vote_that_it_has_declined
    fn ask_for_proposals(&mut self, cx: &mut Cx) {
        let is_due = self.reads.asked.is_none_or(|at| cx.now().since(at) > cx.env.patience(ASK_AGAIN_AFTER));
        if is_due {
            let is_first = self.reads.asked.replace(cx.now()).is_none();
            let question = GroupMessage::AskProposals { leader: self.state.leader, sent: cx.now() };
            for peer in cx.peers_to_ask(is_first) {
                cx.tell(peer, self.id, question.clone());
            }
        }
    }

    pub(super) fn on_ask_proposals(&mut self, cx: &mut Cx, peer: NodeId, sent: Instant) {
        let (leader, last) = (self.state.leader, self.learner.heard);
        let known = self.state.proposals_known_until(cx, leader);
        if known > cx.now() - GRACE {
            let until = sent - with_margin(cx.now().since(known));
            cx.tell(peer, self.id, GroupMessage::Proposals { leader, last, until });
        }
    }

    pub(super) fn on_proposals(&mut self, cx: &mut Cx, leader: Ballot, last: Slot, until: Instant) {
        self.hear_ballot(cx, leader);
        let is_news = until > self.state.proposals_known_until(cx, leader) && until <= cx.now();
        if leader == self.state.leader && is_news {
            self.learner.learn_of(last);
            self.state.told_until = until;
        }
    }
}
