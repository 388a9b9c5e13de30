//! Keeps the proposals that a close has not heard of out of the log. See `replica/floors.rs`.
//!
//! Such a proposal can be chosen in two ways. Its leader may ask for votes again, which a barring majority declines. Or
//! a campaign may find it, which then uses the promises of a majority that lacks it. Both are plain Paxos, so a mistake
//! here can lose no chosen entry.

use std::collections::BTreeMap;

use super::Group;
use super::heir::entry_to_finish;
use crate::context::Cx;
use crate::report::Event;
use crate::rules::Rule;
use crate::{Ballot, Entry, GroupMessage, NodeId, RegionId, Slot, Vote};

/// What one replica has promised a campaign: its votes after the slots that it knows to be decided.
pub(super) struct Holdings {
    pub region: RegionId,
    pub decided: Slot,
    pub votes: BTreeMap<Slot, Vote>,
}

/// What a campaign makes of the votes for entries below its floor.
#[derive(Clone, Debug, Default)]
pub(super) struct Sifted {
    /// What it may propose in their place.
    pub instead: BTreeMap<Slot, Entry>,
    /// Whether a region that is in touch, and has yet to promise, could let it do without another.
    pub is_worth_waiting: bool,
}

/// Each slot is an instance of Paxos of its own, and so may use its own majority of the promises.
/// Script: times/a_campaign_leaves_out_a_write_below_a_closed_time
pub(super) fn sift(cx: &Cx, promises: &[Holdings]) -> Sifted {
    let floor = cx.replica.floor(cx.region());
    let decided = promises.iter().map(|it| it.decided).fold(Slot(0), Slot::max);
    let is_low = |vote: &Vote| entry_to_finish(cx, vote.clone()).is_below(floor);
    let mut sifted = Sifted::default();
    let votes = promises.iter().flat_map(|it| it.votes.values());
    for low in votes.filter(|it| it.slot > decided && is_low(it) && !Rule::CampaignAvoidsLowVotes.is_off()) {
        let held = promises.iter().map(|it| it.votes.get(&low.slot));
        let others = Vec::from_iter(held.filter(|vote| !vote.is_some_and(is_low)));
        if others.len() >= cx.quorum().majority() {
            let highest = others.into_iter().flatten().max_by_key(|vote| vote.ballot);
            let entry = highest.map(|vote| entry_to_finish(cx, vote.clone()));
            sifted.instead.insert(low.slot, entry.unwrap_or_default());
        } else {
            let may_promise = |&region: &RegionId| {
                let is_heard = cx.reachable().contains(region) || cx.replica.is_in_touch(cx.env, region);
                is_heard && promises.iter().all(|it| it.region != region)
            };
            let awaited = cx.quorum().regions().filter(may_promise).count();
            sifted.is_worth_waiting |= others.len() + awaited >= cx.quorum().majority();
        }
    }
    sifted
}

impl Group {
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
