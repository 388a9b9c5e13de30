//! Current reads. Each read first learns which slots exist, from a lease or a barrier. The last of those that
//! could change its answer is its *horizon*, and the read waits until that slot is applied.

use std::collections::VecDeque;

use super::{Group, IdleGroup};
use crate::context::Cx;
use crate::report::Event;
use crate::rules::Rule;
use crate::{Answer, Footprint, Freshness, Instant, LeasePolicy, NodeId, Slot, Ticket};

#[derive(Clone, Debug, Default)]
pub(super) struct Reads {
    /// The reads that wait for a barrier, in order, each with the round of pings that it needs.
    at_barrier: VecDeque<(u64, Read)>,
    waiting: Vec<Waiting>,
    /// Barriers from this round on also wait for this leader, which has been asked for a turn.
    turn: Option<(u64, NodeId)>,
}

#[derive(Clone, Debug)]
struct Read {
    ticket: Ticket,
    footprint: Footprint,
    expires: Instant,
}

#[derive(Clone, Debug)]
struct Waiting {
    read: Read,
    slot: Slot,
    by_lease: bool,
}

impl Reads {
    pub fn is_empty(&self) -> bool {
        self.at_barrier.is_empty() && self.waiting.is_empty()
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
        for read in at_barrier.chain(self.waiting.drain(..).map(|waiting| waiting.read)) {
            cx.env.count(Event::Elsewhere);
            cx.env.answer(read.ticket, Answer::Elsewhere);
        }
    }
}

impl IdleGroup {
    /// Answers a current read if it is under a lease and calls for nothing else. An idle group has applied
    /// every slot that it has heard of, so there is nothing to wait for.
    pub(super) fn try_read(&mut self, cx: &mut Cx, ticket: Ticket) -> bool {
        let (leader, lease_regions) = (self.leader, self.head.lease_regions);
        let has_right_leader = lease_regions.contains(leader.region)
            && leader.incarnation >= cx.replica.incarnation(leader.region);
        let is_answered = lease_regions.contains(cx.region())
            && cx.env.settings.lease_policy != LeasePolicy::None
            && cx.replica.is_leased(cx.env)
            && has_right_leader
            && self.usage.try_count_read(cx);
        if is_answered {
            cx.env.count(Event::LeaseRead);
            cx.env.answer(ticket, Answer::Readable);
        }
        is_answered
    }
}

impl Group {
    pub(super) fn on_read(
        &mut self,
        cx: &mut Cx,
        ticket: Ticket,
        freshness: Freshness,
        footprint: Footprint,
    ) {
        if !cx.replica.can_read(cx.env) || self.is_stopped(cx) {
            cx.env.count(Event::Elsewhere);
            return cx.env.answer(ticket, Answer::Elsewhere);
        }
        self.note_read(cx, freshness);
        let read = Read { ticket, footprint, expires: cx.now() + cx.env.settings.request_timeout };
        if freshness != Freshness::Current {
            self.prepare_ahead(cx);
            if self.reads.turn.is_none()
                && let Some(leader) = self.ask_for_turn(cx)
            {
                self.reads.turn = Some((self.begin_barrier(cx, read), leader));
                return;
            }
        } else {
            self.lead_again(cx);
        }
        if self.is_lease_region(cx)
            && cx.env.settings.lease_policy != LeasePolicy::None
            && cx.replica.is_leased(cx.env)
        {
            cx.env.count(Event::LeaseRead);
            self.take_horizon(cx, read, true);
        } else if freshness == Freshness::Optimistic {
            self.take_horizon(cx, read, false);
        } else {
            self.begin_barrier(cx, read);
        }
    }

    fn is_lease_region(&self, cx: &Cx) -> bool {
        self.state.head.lease_regions.contains(cx.region())
    }

    /// Makes a read wait for a barrier, and returns the round of pings that it needs.
    fn begin_barrier(&mut self, cx: &mut Cx, read: Read) -> u64 {
        cx.env.count(Event::BarrierRead);
        let round = cx.env.links.hurry(cx.replica.peers());
        if self.reads.at_barrier.back().is_none_or(|&(last, _)| last != round) {
            cx.replica.barriers.push_back((round, self.id));
        }
        self.reads.at_barrier.push_back((round, read));
        round
    }

    fn take_horizon(&mut self, cx: &mut Cx, read: Read, by_lease: bool) {
        let slot = self.learner.last_relevant(self.applied(), cx.region(), &read.footprint);
        if slot < self.learner.heard {
            cx.env.count(Event::ReadSkipped);
        }
        if slot <= self.applied() {
            cx.env.answer(read.ticket, Answer::Readable);
        } else {
            cx.env.count(Event::ReadWaited);
            self.reads.waiting.push(Waiting { read, slot, by_lease });
        }
    }

    pub(super) fn advance_reads(&mut self, cx: &mut Cx) {
        if self.reads.is_empty() && self.reads.turn.is_none() {
            return;
        }
        if self.catch_up.is_transferring() || self.is_stopped(cx) {
            return self.reads.send_elsewhere(cx);
        }
        self.reads.turn.take_if(|&mut (round, leader)| {
            !cx.env.is_healthy(leader)
                || cx.env.links.get(leader).is_some_and(|link| link.has_answered(round))
        });
        let held_from = self.reads.turn.map_or(u64::MAX, |(round, _)| round);
        while let Some((_, read)) = self
            .reads
            .at_barrier
            .pop_front_if(|(round, _)| *round < held_from && cx.replica.has_passed(cx.env, *round))
        {
            self.take_horizon(cx, read, false);
        }
        let applied = self.applied();
        let ready: Vec<Waiting> =
            self.reads.waiting.extract_if(.., |waiting| waiting.slot <= applied).collect();
        for Waiting { read, by_lease, .. } in ready {
            // This region has been dropped from the lease regions meanwhile. Later slots were released
            // without regard to its lease, so the read needs a barrier.
            if by_lease && !self.is_lease_region(cx) && !Rule::StillLeaseRegion.is_off() {
                cx.env.count(Event::ReadLostLease);
                self.begin_barrier(cx, read);
            } else {
                cx.env.answer(read.ticket, Answer::Readable);
            }
        }
    }

    pub(super) fn expire_reads(&mut self, cx: &mut Cx) {
        let mut survives = |read: &Read| {
            let survives = cx.now() < read.expires;
            if !survives {
                cx.env.count(Event::TimedOut);
                cx.env.answer(read.ticket, cx.unavailable());
            }
            survives
        };
        self.reads.at_barrier.retain(|(_, read)| survives(read));
        self.reads.waiting.retain(|waiting| survives(&waiting.read));
    }
}
