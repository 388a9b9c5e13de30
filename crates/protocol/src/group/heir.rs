//! A replica that has recovered leads its predecessor's groups without a campaign in each.
//!
//! Only the region's own earlier incarnations have ballots between the old one and the same ballot with the new incarnation.
//! Once those are void (`replica/void.rs`), a Prepare could find nothing that the head does not show. Nobody announces such a
//! ballot, so a read allows for it. Script: late/a_recovery_costs_a_group_no_fence

use super::{Group, IdleGroup};
use crate::context::Cx;
use crate::report::Event;
use crate::rules::Rule;
use crate::{Ballot, Entry, Vote};

impl IdleGroup {
    /// Whether that is the head's ballot, or one that an heir has made of it.
    pub(super) fn continues_head(&self, ballot: Ballot) -> bool {
        Ballot { incarnation: self.head.ballot.incarnation, ..ballot } == self.head.ballot
    }

    /// The highest ballot under which anybody can have proposed, unless a campaign has been won that is not known here.
    /// It keeps its roster, since no majority has been shown another.
    pub(super) fn leader_or_heir(&self, cx: &Cx) -> Ballot {
        let incarnation = self.leader.incarnation.max(cx.replica.incarnation(self.leader.region));
        if self.leader.round == 0 { self.leader } else { Ballot { incarnation, ..self.leader } }
    }
}

impl Group {
    /// The head's ballot shows that its campaign was won, and that all which it had to finish has been applied.
    pub(super) fn may_inherit(&self, cx: &Cx) -> bool {
        let (leader, own) = (self.state.leader, cx.replica.incarnation(cx.region()));
        leader.incarnation < own
            && leader.region == cx.region()
            && leader.round > 0
            && cx.replica.void().heir(cx.region()) == own
            && self.state.continues_head(leader)
            && self.learner.heard <= self.applied()
    }

    pub(super) fn inherit(&mut self, cx: &mut Cx) {
        if self.may_inherit(cx) {
            cx.env.count(Event::Inherited);
            let ballot = self.state.leader_or_heir(cx);
            self.follow(ballot);
            self.promise(ballot);
            (self.state.acceptor.leading, self.state.acceptor.highest) = (true, self.applied());
            self.save_acceptor_state(cx);
            self.state.usage.begin_leading(cx.now(), self.state.head.lease_regions);
        }
    }
}

/// What a campaign must propose again in the slot in which this is the highest vote of its majority.
/// Script: late/a_disk_that_returns_brings_back_no_write_that_a_read_has_missed
pub(super) fn entry_to_finish(cx: &Cx, vote: Vote) -> Entry {
    let is_void = cx.replica.void().covers(vote.ballot) && !Rule::VoidVotesAreDropped.is_off();
    if is_void { Entry::default() } else { vote.entry }
}
