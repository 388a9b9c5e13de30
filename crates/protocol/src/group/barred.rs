//! Keeps the proposals that a close has not heard of out of the log. See `replica/floors.rs`.
//!
//! Such a proposal can be chosen in two ways. Its leader may ask for votes again, which a barring majority declines. Or
//! a campaign may find it. That leaves it out if a census shows that it was not chosen. Otherwise it first has a majority
//! make the slot known, so that whoever counts a later census of theirs has heard of it.

use std::collections::BTreeMap;

use super::Group;
use super::heir::entry_to_finish;
use super::proposer::{Promised, furthest};
use super::reach::is_within_reach;
use crate::context::Cx;
use crate::report::Event;
use crate::rules::Rule;
use crate::writer::AfterSync;
use crate::{Ballot, Entry, GroupMessage, Head, Lane, Message, NodeId, Slot, Vote};

/// What a campaign makes of its majority's promises.
pub(super) struct Findings {
    /// The furthest head.
    pub inherited: Head,
    /// What it must propose in each slot that has a vote.
    pub likeliest: BTreeMap<Slot, Entry>,
    /// How many votes a census has ruled out.
    pub dropped: usize,
    /// The last slot that a majority has yet to make known.
    pub to_note: Option<Slot>,
}

impl Group {
    /// If the highest vote in a slot is of its entry's first ballot, nothing can have been chosen there under any other.
    /// So a census settles the matter. Script: times/a_campaign_leaves_out_a_write_below_a_closed_time
    pub(super) fn sift(&self, cx: &Cx, promises: &[&Promised]) -> Findings {
        let own = furthest(self.learner.released, self.decided());
        let inherited = promises.iter().map(|it| it.head).fold(own, furthest);
        let mut votes = self.learner.own_votes();
        votes.extend(promises.iter().flat_map(|it| it.votes()));
        votes.sort_by_key(|vote| vote.ballot);
        let highest: BTreeMap<Slot, Vote> = votes.into_iter().map(|vote| (vote.slot, vote)).collect();
        let mut findings = Findings { inherited, likeliest: BTreeMap::new(), dropped: 0, to_note: None };
        for (slot, vote) in highest {
            let (ballot, mut entry) = (vote.ballot, entry_to_finish(cx, vote));
            let is_first = slot > inherited.applied
                && !entry.txns.is_empty()
                && entry.origin.is_some_and(|it| it.ballot == ballot);
            let censuses = promises.iter().map(|it| &it.notes.census).chain([&cx.replica.census]);
            let counted = censuses.map(|it| it.time_of(self.id, slot)).fold(0, u64::max);
            let has_told = |it: &Promised| {
                it.notes.noted >= slot || it.votes.iter().any(|it| (it.slot, it.ballot) == (slot, ballot))
            };
            // This replica's own proposal will make the slot known.
            let is_known = || promises.iter().filter(|it| has_told(it)).count() + 1 >= cx.quorum().majority();
            if is_first && entry.is_below(counted) && !Rule::CampaignHeedsCensus.is_off() {
                (entry, findings.dropped) = (Entry::default(), findings.dropped + 1);
            } else if is_first && is_within_reach(cx.env, slot, inherited.applied) && !is_known() {
                findings.to_note = Some(slot).filter(|_| !Rule::SlotIsNotedFirst.is_off());
            }
            findings.likeliest.insert(slot, entry);
        }
        findings
    }

    /// Sees to it that whoever follows this replica's stream, or a successor's, hears of the slot. If need be it keeps a
    /// no-op there, as a vote below all ballots. That is never counted, and binds no campaign.
    /// Script: times/a_campaign_beside_a_close_makes_its_slot_known
    pub(super) fn note_slot(&mut self, cx: &mut Cx, slot: Slot) {
        if slot <= self.decided().applied {
            return;
        }
        if slot > self.state.acceptor.highest {
            self.record_vote(cx, Vote { slot, ballot: Ballot::default(), entry: Entry::default() });
            self.save_acceptor_state(cx);
        }
        self.learner.learn_of(slot);
        for peer in cx.replica.peers() {
            let word = Message::Group(self.id, GroupMessage::Unsynced { slot });
            cx.env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, word));
        }
    }

    /// Declines the request, and returns true, if its leader's region is barred above its entry's floor.
    /// Script: times/a_barred_leader_gets_no_vote
    pub(super) fn declines(&self, cx: &mut Cx, &Vote { slot, ballot, ref entry }: &Vote) -> bool {
        let floor = cx.replica.floor(ballot.region);
        let is_barred = entry.is_below(floor) && !Rule::AbsentRegionsAreBarred.is_off();
        if let Some(leader) = cx.replica.peer(ballot.region).filter(|_| is_barred) {
            cx.env.count(Event::VoteBarred);
            cx.tell(leader, self.id, GroupMessage::Barred { slot, ballot, floor });
        }
        is_barred
    }

    /// Only a campaign can put another entry in the slot. If the last one already knew that the entry was low, it has
    /// found that the entry may have been chosen, and so the peer must vote. Script: times/a_chosen_write_is_finished
    pub(super) fn on_barred(&mut self, cx: &mut Cx, peer: NodeId, slot: Slot, ballot: Ballot, floor: u64) {
        cx.replica.hear_of_bar(cx.env, floor);
        let is_open = ballot == self.state.leader && slot > self.learner.released.applied;
        let Some(entry) = self.learner.entry(slot, ballot).filter(|_| is_open) else { return };
        if entry.is_below(self.proposer.floor_of_campaign) {
            cx.env.count(Event::VoteInsisted);
            cx.tell(peer, self.id, GroupMessage::Insist { slot, ballot, decided: self.known_decided() });
        } else if self.proposer.may_campaign(cx.now()) {
            self.campaign(cx);
        }
    }

    pub(super) fn on_insist(&mut self, cx: &mut Cx, slot: Slot, ballot: Ballot, decided: Slot) {
        if let Some(vote) = self.open_request(cx, slot, ballot) {
            self.vote(cx, vote, decided, None);
        }
    }
}
