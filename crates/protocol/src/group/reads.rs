//! Current reads. Each read first learns which slots exist, from a lease or a barrier. The last of those that
//! could change its answer is its *horizon*, and the read waits until that slot is applied.

use std::collections::VecDeque;

use super::fence::GRACE;
use super::inquiry::Inquiry;
use super::{Group, IdleGroup};
use crate::context::Cx;
use crate::report::Event;
use crate::rules::Rule;
use crate::{Answer, Ballot, Footprint, Freshness, Instant, LeasePolicy, ReadStamp, Slot, Ticket};

#[derive(Clone, Debug, Default)]
pub(super) struct Reads {
    /// The reads that wait for a barrier, in order, each with the round of pings that it needs.
    at_barrier: VecDeque<(u64, Read)>,
    pub inquiries: Vec<Inquiry>,
    waiting: Vec<Waiting>,
    /// The reads that could be answered, but for old proposals that this replica may not know of (`fence.rs`). Each has the
    /// highest ballot under which those can have been made. No later one matters, so leaders that take turns end it (bug 790).
    in_doubt: Vec<(Ballot, Waiting)>,
    /// When the peers were last asked about those.
    pub asked: Option<Instant>,
}

#[derive(Clone, Debug)]
pub(super) struct Read {
    ticket: Ticket,
    footprint: Footprint,
    pub began: Instant,
    doubt: Doubt,
    /// The closed time that it is to reflect, in place of the present.
    time: Option<u64>,
}

/// Whether a read's horizon covers the old proposals that could still be executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Doubt {
    Open,
    /// It does, unless the slots up to the horizon turn out to have a higher ballot than this.
    Above(Ballot),
    /// It does, or the read is not a current one.
    None,
}

impl Read {
    fn is_covered(&self, cx: &Cx, group: &IdleGroup, ballot: Ballot) -> bool {
        match self.time {
            Some(time) => group.knows_proposals_below(cx, ballot, time),
            None => group.proposals_known_until(cx, ballot) > self.began - GRACE,
        }
    }
}

#[derive(Clone, Debug)]
struct Waiting {
    read: Read,
    slot: Slot,
    by_lease: bool,
}

impl Reads {
    pub fn is_empty(&self) -> bool {
        self.at_barrier.is_empty() && !self.await_a_timer()
    }

    /// A read at a barrier does not, since the pong that passes it wakes its group.
    pub fn await_a_timer(&self) -> bool {
        !(self.inquiries.is_empty() && self.waiting.is_empty() && self.in_doubt.is_empty())
    }

    pub fn are_in_doubt(&self) -> bool {
        !self.in_doubt.is_empty()
    }

    /// When the first read began whose doubt an entry of that ballot would not end.
    pub fn in_doubt_since(&self, ballot: Ballot) -> Option<Instant> {
        self.in_doubt.iter().filter(|(doubted, _)| *doubted >= ballot).map(|(_, it)| it.read.began).min()
    }

    /// Whether any read waits for a slot to be applied.
    pub fn are_blocked(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// No slot after that one had been chosen when any of the reads took its horizon.
    pub fn lower_horizons(&mut self, last: Slot) {
        self.waiting.iter_mut().for_each(|waiting| waiting.slot = waiting.slot.min(last));
    }

    pub fn send_elsewhere(&mut self, cx: &mut Cx) {
        let at_barrier = self.at_barrier.drain(..).map(|(_, read)| read);
        let at_barrier = at_barrier.chain(self.inquiries.drain(..).map(|inquiry| inquiry.read));
        let waiting = self.waiting.drain(..).chain(self.in_doubt.drain(..).map(|(_, waiting)| waiting));
        for read in at_barrier.chain(waiting.map(|waiting| waiting.read)) {
            cx.env.count(Event::Elsewhere);
            cx.env.answer(read.ticket, Answer::Elsewhere);
        }
    }
}

impl IdleGroup {
    /// Whether a current read needs no word from a peer, once the slots that have been heard of are applied.
    pub fn is_read_locally(&self, cx: &Cx, stamp: ReadStamp) -> bool {
        self.head.lease_regions.contains(cx.region())
            && cx.env.settings.lease_policy != LeasePolicy::None
            && cx.replica.is_leased_for(cx.env, stamp)
            && self.knows_recent_proposals(cx)
    }

    /// Answers a current read if it is under a lease and calls for nothing else. An idle group has applied
    /// every slot that it has heard of, so there is nothing to wait for.
    pub(super) fn try_read(&mut self, cx: &mut Cx, ticket: Ticket, stamp: ReadStamp) -> bool {
        let is_answered = self.is_read_locally(cx, stamp)
            && self.head.lease_regions.contains(self.leader.region)
            && !self.usage.is_ousted
            && self.try_count_read(cx);
        if is_answered {
            cx.env.count(Event::LeaseRead);
            cx.env.answer(ticket, Answer::Readable);
        }
        is_answered
    }
}

impl Group {
    /// Whether a current read would be answered at once.
    pub fn is_readable(&self, cx: &Cx, footprint: &Footprint, stamp: ReadStamp) -> bool {
        self.may_answer(cx)
            && self.state.is_read_locally(cx, stamp)
            && self.learner.last_relevant(self.applied(), cx.region(), footprint) <= self.applied()
    }

    pub(super) fn on_read(
        &mut self,
        cx: &mut Cx,
        ticket: Ticket,
        freshness: Freshness,
        footprint: Footprint,
        stamp: ReadStamp,
    ) {
        // Script: turns/a_provisional_read_needs_a_majority
        let is_alone = freshness == Freshness::Provisional
            && !cx.has_majority()
            && !Rule::ProvisionalNeedsMajority.is_off();
        let time = if let Freshness::Closed(time) = freshness { Some(time) } else { None };
        let is_open = time > Some(cx.replica.closed_to_fence_until());
        if !cx.replica.has_peers_for_a_majority() || !self.may_answer(cx) || is_alone || is_open {
            cx.env.count(Event::Elsewhere);
            return cx.env.answer(ticket, Answer::Elsewhere);
        }
        if time.is_some() {
            let read = Read { ticket, footprint, began: cx.now(), doubt: Doubt::Open, time };
            return self.take_horizon(cx, read, false);
        }
        self.note_read(cx, freshness, &footprint);
        let is_current = !matches!(freshness, Freshness::Provisional | Freshness::Watching);
        let is_leased =
            cx.env.settings.lease_policy != LeasePolicy::None && cx.replica.is_leased_for(cx.env, stamp);
        let doubt = if is_current { self.doubt_on_arrival(cx, is_leased) } else { Doubt::None };
        let read = Read { ticket, footprint, began: cx.now(), doubt, time };
        if matches!(freshness, Freshness::ForUpdate | Freshness::Provisional) {
            self.prepare_ahead(cx);
        } else if is_current {
            self.lead_again(cx);
        }
        if doubt == Doubt::Open && !self.state.knows_recent_proposals(cx) {
            self.forestall_doubt(cx);
        }
        if self.is_lease_region(cx) && is_leased {
            cx.env.count(Event::LeaseRead);
            self.take_horizon(cx, read, true);
        } else if freshness == Freshness::Provisional && cx.replica.can_read(cx.env) {
            self.take_horizon(cx, read, false);
        } else {
            self.begin_barrier(cx, read);
        }
    }

    /// A lease shows every ballot that has an old proposal, whoever the group's lease regions are. So the read need not
    /// doubt a takeover that it begins itself, which beside a rebooted node only an empty entry could settle.
    /// Scripts: late/a_transaction_takes_over_from_a_rebooted_leader_without_a_fence, late/a_read_without_a_lease_may_not_know_the_leader
    fn doubt_on_arrival(&mut self, cx: &mut Cx, is_leased: bool) -> Doubt {
        let leader = self.state.leader;
        let known = (is_leased || Rule::EarlyEvidenceNeedsLease.is_off())
            .then(|| self.state.proposals_known_until(cx, leader));
        if known <= Some(cx.now() - GRACE) {
            return Doubt::Open;
        }
        if known <= Some(cx.now() - GRACE / 2) {
            self.seek_proposals(cx);
        }
        Doubt::Above(leader)
    }

    fn is_lease_region(&self, cx: &Cx) -> bool {
        self.state.head.lease_regions.contains(cx.region())
    }

    /// Makes a read wait for a barrier.
    pub(super) fn begin_barrier(&mut self, cx: &mut Cx, read: Read) {
        if cx.replica.awaits_summaries(cx.env) {
            return self.begin_inquiry(cx, read);
        }
        cx.env.count(Event::BarrierRead);
        let round = cx.env.links.hurry(cx.replica.barrier_peers());
        if self.reads.at_barrier.back().is_none_or(|&(last, _)| last != round) {
            cx.replica.barriers.push_back((round, self.id));
        }
        self.reads.at_barrier.push_back((round, read));
    }

    pub(super) fn take_horizon(&mut self, cx: &mut Cx, mut read: Read, by_lease: bool) {
        let leader = self.state.leader;
        let is_settled = read.doubt == Doubt::None || read.doubt == Doubt::Above(leader);
        if !is_settled && read.is_covered(cx, &self.state, leader) {
            read.doubt = Doubt::Above(leader);
        }
        let slot = self.learner.last_relevant(self.applied(), cx.region(), &read.footprint);
        if slot < self.learner.heard {
            cx.env.count(Event::ReadSkipped);
        }
        if slot <= self.applied() {
            self.answer_read(cx, Waiting { read, slot, by_lease });
        } else {
            cx.env.count(Event::ReadWaited);
            self.reads.waiting.push(Waiting { read, slot, by_lease });
        }
    }

    fn answer_read(&mut self, cx: &mut Cx, ready: Waiting) {
        match ready.read.doubt {
            Doubt::None => {}
            Doubt::Above(ballot) if ballot >= self.state.head.ballot => {}
            _ => return self.reads.in_doubt.push((self.state.leader_or_heir(cx), ready)),
        }
        cx.env.answer(ready.read.ticket, Answer::Readable);
    }

    /// Gives a new horizon to each read whose doubt has ended, since the votes in question may have turned up.
    fn resolve_doubts(&mut self, cx: &Cx) {
        let is_over = |(ballot, it): &mut (Ballot, Waiting)| it.read.is_covered(cx, &self.state, *ballot);
        for (_, Waiting { read, by_lease, .. }) in self.reads.in_doubt.extract_if(.., is_over) {
            let slot = self.learner.last_relevant(self.state.head.applied, cx.region(), &read.footprint);
            self.reads.waiting.push(Waiting { read: Read { doubt: Doubt::None, ..read }, slot, by_lease });
        }
    }

    pub(super) fn advance_reads(&mut self, cx: &mut Cx) {
        if self.reads.is_empty() {
            return;
        }
        if !self.may_answer(cx) {
            return self.reads.send_elsewhere(cx);
        }
        while let Some((_, read)) =
            self.reads.at_barrier.pop_front_if(|(round, _)| cx.replica.has_passed(cx.env, *round))
        {
            self.take_horizon(cx, read, false);
        }
        while let Some((_, read)) =
            self.reads.at_barrier.pop_front_if(|_| cx.replica.awaits_summaries(cx.env))
        {
            self.begin_inquiry(cx, read);
        }
        self.advance_inquiries(cx);
        self.answer_ready_reads(cx);
        if self.reads.are_in_doubt() {
            self.resolve_doubts(cx);
            self.answer_ready_reads(cx);
        }
        let in_doubt = || self.reads.in_doubt.iter().map(|(_, waiting)| &waiting.read);
        let current = in_doubt().filter(|read| read.time.is_none()).map(|read| read.began).min();
        let closed = in_doubt().filter_map(|read| Some((read.began, read.time?))).min();
        if let Some(began) = current {
            self.end_doubt(cx, began);
        }
        if let Some((began, time)) = closed {
            self.end_doubt_of_time(cx, began, time);
        }
    }

    fn answer_ready_reads(&mut self, cx: &mut Cx) {
        let applied = self.applied();
        let ready: Vec<Waiting> =
            self.reads.waiting.extract_if(.., |waiting| waiting.slot <= applied).collect();
        for Waiting { read, slot, by_lease } in ready {
            // This region has been dropped from the lease regions meanwhile. Later slots were released
            // without regard to its lease, so the read needs a barrier.
            if by_lease && !self.is_lease_region(cx) && !Rule::StillLeaseRegion.is_off() {
                cx.env.count(Event::ReadLostLease);
                self.begin_barrier(cx, read);
            } else {
                self.answer_read(cx, Waiting { read, slot, by_lease });
            }
        }
    }

    pub(super) fn expire_reads(&mut self, cx: &mut Cx) {
        let mut survives = |read: &Read| {
            let survives = cx.now() < read.began + cx.env.settings.request_timeout;
            if !survives {
                cx.env.count(Event::TimedOut);
                cx.env.answer(read.ticket, cx.unavailable());
            }
            survives
        };
        self.reads.at_barrier.retain(|(_, read)| survives(read));
        self.reads.inquiries.retain(|inquiry| survives(&inquiry.read));
        self.reads.waiting.retain(|waiting| survives(&waiting.read));
        self.reads.in_doubt.retain(|(_, waiting)| survives(&waiting.read));
    }
}
