//! Promises and votes. Each is written first, and sent only once it is durable.

use std::time::Duration;

use super::Group;
use super::reach::is_within_reach;
use crate::context::Cx;
use crate::report::Event;
use crate::rules::Rule;
use crate::writer::{AfterSync, OwnVote};
use crate::{
    Ballot, GroupMessage, Lane, Message, NodeId, Notes, PromisedVote, Record, RegionSet, Slot, Stored, Vote,
};

/// A disk this far behind is given no more votes, which would only pile up in memory.
const STALLED_DISK: Duration = Duration::from_secs(2);

impl Group {
    pub(super) fn on_prepare(
        &mut self,
        cx: &mut Cx,
        peer: NodeId,
        ballot: Ballot,
        released: Slot,
        noted: Slot,
    ) {
        self.hear_ballot(cx, ballot);
        if ballot < self.state.acceptor.promise {
            return self.refuse(cx, peer);
        }
        // The state is written even if it has not changed, because the reply reports applied slots, and only
        // a sync makes those durable.
        self.promise_openly(cx, ballot);
        cx.replica.lift_candidate(cx.env, peer);
        self.note_slot(cx, noted);
        // The reply leaves out the slots that the candidate has released.
        // Script: basics/a_promise_leaves_out_what_the_candidate_has_released
        let mut votes = self.learner.own_votes();
        votes.extract_if(.., |vote| vote.slot <= released).for_each(|_| cx.env.count(Event::VoteLeftOut));
        // A promise must stay in the stream, behind any change of the table, where megabytes would hold up every
        // other group's votes. So it carries only a few entries. The candidate usually has the rest, and
        // otherwise asks. Script: basics/a_promise_names_large_entries_without_carrying_them
        let mut bytes = 0;
        let report = |Vote { slot, ballot, entry }| {
            bytes += entry.size();
            PromisedVote { slot, ballot, entry: (bytes <= cx.env.settings.large_entry).then_some(entry) }
        };
        let votes = votes.into_iter().map(report).collect();
        let (head, notes) = (self.decided(), Notes { noted, census: cx.replica.census.of_group(self.id) });
        let reply = if notes == Notes::default() {
            GroupMessage::Promise { ballot, released, head, votes }
        } else {
            GroupMessage::PromiseNoting { ballot, released, head, votes, notes: Box::new(notes) }
        };
        cx.env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, Message::Group(self.id, reply)));
    }

    /// A ballot and a slot name one entry for ever, so the answer need wait neither for the disk nor for the stream.
    pub(super) fn on_ask_entry(&self, cx: &mut Cx, peer: NodeId, slot: Slot, ballot: Ballot) {
        if let Some(entry) = self.learner.entry(slot, ballot).cloned() {
            let lane = cx.env.lane_for(entry.size());
            cx.env.send_on(
                lane,
                peer,
                Message::Group(self.id, GroupMessage::Entry(Vote { slot, ballot, entry })),
            );
        } else if slot <= self.applied() {
            cx.tell(peer, self.id, GroupMessage::Decided { slot: self.applied() });
        }
    }

    /// Answers a request for a vote, whose leader knew the log to be decided up to `decided`.
    pub(super) fn on_accept(&mut self, cx: &mut Cx, peer: NodeId, request: Vote, decided: Slot) {
        let Vote { slot, ballot, entry } = request;
        // Script: basics/a_request_out_of_reach_gets_no_vote
        if !is_within_reach(cx.env, slot, decided) && !Rule::RequestsWithinReach.is_off() {
            return;
        }
        self.hear_ballot(cx, ballot);
        if slot <= self.learner.released.applied {
            return cx.tell(peer, self.id, GroupMessage::Decided { slot: self.learner.released.applied });
        }
        let has_room = self.learner.hold(cx.env, slot, ballot, &entry);
        if ballot < self.state.acceptor.promise {
            return self.refuse(cx, peer);
        }
        self.queue.seen_in_log(slot, ballot, &entry);
        // A replica that stayed behind would run out of room to vote, and its forecasts keep the peers from noticing before that.
        // Script: catch_up/a_replica_that_is_short_of_memory_keeps_up_with_a_small_group
        if self.learner.has_missed_next() && cx.has_none_to_spare() {
            self.copy.confirmations.note_wanted(cx.now());
        }
        let vote = Vote { slot, ballot, entry };
        if self.fetches_before_voting(cx, slot) {
            if has_room && self.withheld.last().is_none_or(|last| (last.0, last.1) < (slot, ballot)) {
                self.withheld.push((slot, ballot, decided));
            }
        } else if has_room && cx.env.writer.delay(cx.now()) < STALLED_DISK && !self.declines(cx, &vote) {
            self.vote(cx, vote, decided, None);
        }
    }

    /// Casts the votes that have waited for a fetch, as if their requests had only just arrived.
    pub(super) fn cast_withheld(&mut self, cx: &mut Cx) {
        if self.withheld.last().is_none_or(|&(slot, ..)| self.fetches_before_voting(cx, slot)) {
            return;
        }
        for (slot, ballot, decided) in std::mem::take(&mut self.withheld) {
            if let Some(vote) = self.open_request(cx, slot, ballot).filter(|vote| !self.declines(cx, vote)) {
                self.vote(cx, vote, decided, None);
            }
        }
    }

    /// The vote that an earlier request has asked for, if it can still be cast.
    pub(super) fn open_request(&self, cx: &Cx, slot: Slot, ballot: Ballot) -> Option<Vote> {
        let is_open = slot > self.learner.released.applied
            && ballot >= self.state.acceptor.promise
            && cx.env.writer.delay(cx.now()) < STALLED_DISK;
        Some(Vote { slot, ballot, entry: self.learner.entry(slot, ballot).filter(|_| is_open)?.clone() })
    }

    /// Casts a vote, or repeats one. A leader's vote asks the replicas in `asking` for theirs.
    pub(super) fn vote(&mut self, cx: &mut Cx, vote: Vote, decided: Slot, asking: Option<RegionSet>) {
        assert!(vote.ballot >= self.state.acceptor.promise, "a vote must keep the promise");
        let is_new = self.learner.own_ballot(vote.slot) != Some(vote.ballot);
        let own = OwnVote {
            forwarder: asking.filter(|_| is_new).and_then(|_| self.forwarder_of(&vote.entry)).map(Box::new),
            group: self.id,
            slot: vote.slot,
            ballot: vote.ballot,
            decided,
            cast: cx.now(),
            request: asking.map(|regions| (vote.entry.clone(), regions)),
        };
        self.copy.forecasts.note_vote(vote.slot, vote.ballot);
        if is_new {
            self.promise(vote.ballot);
            self.record_vote(cx, vote);
            self.save_acceptor_state(cx);
        }
        cx.env.writer.after_sync(AfterSync::Vote(own));
    }

    /// Merges what a peer holds of the group into this replica's state, in case this replica once held it
    /// too. A copied vote is reported in promises. Like any vote that is only on the disk, it counts towards
    /// no majority.
    pub(super) fn merge_copy(&mut self, cx: &mut Cx, theirs: Stored) {
        let before = self.state.acceptor;
        self.learner.learn_of(theirs.decided());
        if !Rule::CopyPromises.is_off() {
            self.hear_ballot(cx, theirs.acceptor.promise);
            self.promise(theirs.acceptor.promise);
        }
        for vote in theirs.votes.into_iter().filter(|_| !Rule::CopyVotes.is_off()) {
            if vote.slot > self.applied() && self.learner.own_ballot(vote.slot) < Some(vote.ballot) {
                cx.env.count(Event::VoteCopied);
                self.learner.learn_of(vote.slot);
                self.record_vote(cx, vote);
            }
        }
        if self.state.acceptor != before {
            self.save_acceptor_state(cx);
        }
    }

    /// Raises the promise to a peer's, which is always safe. It is saved so that the replica still knows the
    /// leader after the group is next loaded.
    pub(super) fn adopt_promise(&mut self, cx: &mut Cx, ballot: Ballot) {
        self.hear_ballot(cx, ballot);
        if ballot > self.state.acceptor.promise && cx.replica.is_good() {
            self.promise(ballot);
            self.save_acceptor_state(cx);
        }
    }

    /// Makes a promise that a candidate may count. It enters the stream as a vote would, so a barrier or a lease shows every
    /// ballot that has won its campaign. Script: late/a_read_fences_a_leader_whose_prepare_it_has_missed
    pub(super) fn promise_openly(&mut self, cx: &mut Cx, ballot: Ballot) {
        self.promise(ballot);
        self.touch(cx);
        self.save_acceptor_state(cx);
        if !Rule::PromisesAreAnnounced.is_off() {
            cx.env.writer.after_sync(AfterSync::Promise(self.id, ballot));
        }
    }

    /// Has the group listed in the summaries for peers that miss what is written now.
    fn touch(&mut self, cx: &mut Cx) {
        self.state.acceptor.touched = cx.env.writer.open();
        cx.replica.touched = self.state.acceptor.touched;
        cx.env.recent.note(cx.replica.touched, self.id);
    }

    pub(super) fn promise(&mut self, ballot: Ballot) {
        if ballot > self.state.acceptor.promise {
            self.state.acceptor.promise = ballot;
            self.state.acceptor.leading = false;
        }
    }

    pub(super) fn record_vote(&mut self, cx: &mut Cx, vote: Vote) {
        self.state.acceptor.highest = self.state.acceptor.highest.max(vote.slot);
        self.touch(cx);
        self.learner.hold_own(&vote);
        cx.env.backlog.share.earn_by_vote(vote.entry.size());
        cx.env.writer.write(cx.now(), Record::Vote(self.id, vote));
    }

    pub(super) fn save_acceptor_state(&mut self, cx: &mut Cx) {
        self.state.written = cx.env.writer.open();
        cx.env.writer.write(cx.now(), Record::AcceptorState(self.id, self.state.acceptor));
    }

    /// A refusal binds this replica to nothing, so it need not wait for the disk.
    fn refuse(&self, cx: &mut Cx, peer: NodeId) {
        cx.tell(peer, self.id, GroupMessage::Refuse { promise: self.state.acceptor.promise });
    }
}
