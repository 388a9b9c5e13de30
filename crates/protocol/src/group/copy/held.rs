//! The answers that wait until their slot is confirmed.

use std::collections::VecDeque;

use bytes::Bytes;

use super::OwnCopy;
use crate::context::Cx;
use crate::group::queue::Requesters;
use crate::report::Event;
use crate::{Answer, IfAlone, Instant, Quorum, ReplicaStatus, Slot, Ticket, TxnId};

#[derive(Clone, Debug, Default)]
pub(in crate::group) struct Held {
    pub outcomes: VecDeque<HeldOutcome>,
    reads: Vec<HeldRead>,
}

#[derive(Clone, Debug)]
pub(in crate::group) struct HeldOutcome {
    pub slot: Slot,
    pub id: TxnId,
    pub outcome: Bytes,
    pub requesters: Requesters,
    pub expires: Instant,
}

#[derive(Clone, Debug)]
struct HeldRead {
    slot: Slot,
    ticket: Ticket,
    if_alone: IfAlone,
    expires: Instant,
}

impl Held {
    pub fn is_empty(&self) -> bool {
        self.outcomes.is_empty() && self.reads.is_empty()
    }
}

impl OwnCopy<'_> {
    /// Gives the answers that may now be given, and asks for the testimony that the others lack.
    pub fn advance(&mut self, cx: &mut Cx) {
        self.review_lingering(cx);
        if self.held.is_empty() {
            return;
        }
        if self.is_stopped(cx) {
            return self.drop_held(cx);
        }
        // Peers testify only to their heads, which a replica in the middle of a transfer may not reach for minutes.
        // Script: confirm/a_snapshot_read_does_not_wait_for_a_transfer
        let (is_out, state) = (!super::may_answer(cx, self.id, self.catch_up), &*self.state);
        while let Some(held) = self.held.outcomes.pop_front_if(|held| state.is_confirmed(held.slot)) {
            held.requesters.iter().for_each(|it| it.reply(cx, self.id, held.id, Some(held.outcome.clone())));
        }
        self.held.reads.retain(|read| {
            let is_gone = state.provenance.is_none_or(|it| read.slot < it.installed);
            let answer = match read.if_alone {
                _ if state.is_confirmed(read.slot) => Answer::Readable,
                IfAlone::Tell if !is_gone && cx.is_alone() => {
                    let first = state.provenance.unwrap_or_default().installed;
                    Answer::Unconfirmed { first, last: state.acceptor.confirmed.slot }
                }
                _ if is_gone || is_out => Answer::Elsewhere,
                _ => return true,
            };
            cx.env.answer(read.ticket, answer);
            false
        });
        if !self.held.is_empty() {
            self.ask_if_due(cx);
        }
    }

    /// A peer has sent an outcome, which it does only once that is confirmed there.
    pub fn overtake_outcome(&mut self, cx: &mut Cx, id: TxnId, outcome: &Bytes) {
        self.held.outcomes.retain(|held| {
            if held.id == id {
                held.requesters.iter().for_each(|it| it.reply(cx, self.id, id, Some(outcome.clone())));
            }
            held.id != id
        });
    }

    pub fn on_confirm(&mut self, cx: &mut Cx, ticket: Ticket, slot: Slot, if_alone: IfAlone) {
        if cx.replica.status == ReplicaStatus::Superseded {
            return cx.env.answer(ticket, Answer::Elsewhere);
        }
        if !self.state.is_confirmed(slot) {
            cx.env.count(Event::ReadAwaitedConfirmation);
            // A crash has lost the confirmation, and no testimony will come to have the evidence weighed again.
            if cx.quorum() == Quorum::ONE {
                self.weigh(cx);
            }
        }
        let expires = cx.now() + cx.env.settings.request_timeout;
        self.held.reads.push(HeldRead { slot, ticket, if_alone, expires });
    }

    pub fn expire_held(&mut self, cx: &mut Cx) {
        let now = cx.now();
        self.give_up_outcomes(cx, now);
        for read in self.held.reads.extract_if(.., |read| read.expires <= now) {
            cx.env.count(Event::TimedOut);
            cx.env.answer(read.ticket, cx.unavailable());
        }
    }

    /// The answers that wait can no longer be given here.
    pub fn drop_held(&mut self, cx: &mut Cx) {
        self.give_up_outcomes(cx, cx.now() + cx.env.settings.request_timeout);
        for read in self.held.reads.drain(..) {
            cx.env.count(Event::Elsewhere);
            cx.env.answer(read.ticket, Answer::Elsewhere);
        }
    }

    fn give_up_outcomes(&mut self, cx: &mut Cx, due: Instant) {
        self.held.outcomes.retain(|held| {
            if held.expires <= due {
                held.requesters.iter().for_each(|requester| requester.give_up(cx));
            }
            held.expires > due
        });
    }
}
