//! A barrier for one group, while the shard's summaries are still on their way.
//!
//! After a long outage those take many seconds, and pongs prove nothing until then. To send every read to another region
//! meanwhile would take several times the bandwidth of the votes. So the read asks the peers what they have heard of in its
//! own group. Every chosen slot has a vote, and every ballot that has won a promise, at some member of any majority.
//! Script: catch_up/a_gap_makes_pongs_useless

use std::time::Duration;

use super::Group;
use super::reads::Read;
use crate::context::Cx;
use crate::report::Event;
use crate::rules::Rule;
use crate::{Ballot, GroupMessage, Instant, NodeId, RegionSet, Slot};

/// A peer that is swamped drops questions.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// One read, and the question that was sent after it had arrived.
#[derive(Clone, Debug)]
pub(super) struct Inquiry {
    pub read: Read,
    token: u64,
    asked: Instant,
    /// The answers count only for as long as the replica's peers stay the same.
    epoch: u64,
    answered: RegionSet,
}

impl Group {
    pub(super) fn begin_inquiry(&mut self, cx: &mut Cx, read: Read) {
        cx.env.count(Event::InquiryRead);
        let (token, answered) = (cx.env.random.draw(), RegionSet::NONE.with(cx.region()));
        for peer in cx.peers_to_ask(read.began == cx.now()) {
            cx.tell(peer, self.id, GroupMessage::AskHorizon { token });
        }
        self.reads.inquiries.push(Inquiry {
            read,
            token,
            asked: cx.now(),
            epoch: cx.replica.epoch,
            answered,
        });
    }

    pub(super) fn on_ask_horizon(&self, cx: &mut Cx, peer: NodeId, token: u64) {
        let (leader, last) = (self.state.leader.max(self.state.acceptor.promise), self.learner.heard);
        cx.tell(peer, self.id, GroupMessage::Horizon { token, leader, last });
    }

    /// Script: catch_up/an_inquiry_needs_answers_of_its_own
    pub(super) fn on_horizon(&mut self, cx: &mut Cx, peer: NodeId, token: u64, leader: Ballot, last: Slot) {
        let is_answered = |it: &&mut Inquiry| it.token == token || Rule::FreshInquiry.is_off();
        for inquiry in self.reads.inquiries.iter_mut().filter(is_answered) {
            inquiry.answered = inquiry.answered.with(peer.region);
        }
        self.hear_ballot(cx, leader);
        self.learner.learn_of(last);
    }

    /// Gives a horizon to each read that a majority has answered, and begins again for those whose answers may never come.
    /// Script: catch_up/an_inquiry_needs_a_majority
    pub(super) fn advance_inquiries(&mut self, cx: &mut Cx) {
        let needed = cx.quorum().majority() - usize::from(Rule::InquiryNeedsMajority.is_off());
        for inquiry in std::mem::take(&mut self.reads.inquiries) {
            let has_same_peers = inquiry.epoch == cx.replica.epoch;
            if has_same_peers && inquiry.answered.count() >= needed {
                self.take_horizon(cx, inquiry.read, false);
            } else if has_same_peers && !cx.has_waited(inquiry.asked, cx.env.patience(ASK_AGAIN_AFTER)) {
                self.reads.inquiries.push(inquiry);
            } else {
                self.begin_barrier(cx, inquiry.read);
            }
        }
    }
}
