//! Requests and their answers. Every answer is checked here.

use std::mem;

use quorate_protocol::{Answer, Freshness, GroupId, Slot, Ticket};

use super::{Local, Micros, SECOND, World};
use crate::names::{Node, group_number};
use crate::rows::{Keys, Write};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    Read(Keys, Freshness),
    /// A write, and bytes of padding.
    Commit(Write, usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub node: Node,
    pub group: GroupId,
    pub ask: Ask,
}

#[derive(Debug)]
pub struct Reply {
    pub request: Request,
    /// `None` if the process ended first, or was not running.
    pub answer: Option<Answer>,
    pub took: Micros,
}

pub struct Pending {
    request: Request,
    began: Micros,
    /// The last slot that anybody had applied by then.
    floor: Slot,
}

impl World {
    /// Every request gets exactly one [`Reply`].
    pub fn request(&mut self, request: Request) {
        match &mut self.machine(request.node).process {
            Some(process) if process.paused => process.deferred.push(Local::Request(request)),
            Some(_) => self.serve(request),
            None => self.abandon(request),
        }
    }

    /// Tells a node that a transaction of its own has lost to another, as a client's driver would.
    pub fn conflict(&mut self, node: Node, group: GroupId) {
        if self.is_awake(node) {
            self.call(node, |host, now| host.note_conflict(now, group));
        }
    }

    pub(super) fn serve(&mut self, request: Request) {
        let Request { node, group, ask } = request;
        self.next_ticket += 1;
        let ticket = Ticket(self.next_ticket);
        self.note(format_args!("{node} is asked #{}: {ask:?} in group {}", ticket.0, group_number(group)));
        let pending = Pending { request, began: self.now(), floor: self.oracle.end(group) };
        self.process(node).pending.insert(ticket, pending);
        // No clock is slower than the true time.
        let patience = self.setup.settings.request_timeout;
        if let Ask::Commit(..) = ask {
            self.oracle.sent(ticket.0, self.now()..self.now() + patience.as_micros() as Micros);
        }
        self.call(node, |host, now| match ask {
            Ask::Read(keys, freshness) => host.read(now, ticket, group, freshness, keys.footprint()),
            Ask::Commit(write, padding) => {
                host.commit(now, ticket, group, write.into_txn(ticket.0, padding), now + patience)
            }
        });
        if self.setup.conflicts && matches!(ask, Ask::Commit(..)) {
            self.call(node, |host, now| host.note_conflict(now, group));
        }
    }

    pub(super) fn answered(&mut self, node: Node, ticket: Ticket, answer: Answer) {
        self.note(format_args!("{node} answers #{}: {answer:?}", ticket.0));
        let Some(Pending { request, began, floor }) = self.process(node).pending.remove(&ticket) else {
            panic!("one answer: {node} answered {ticket:?} twice");
        };
        let group = request.group;
        let is_stopped = self.process(node).host.stop(group).is_some();
        let is_served = matches!(answer, Answer::Readable | Answer::Decided(_));
        assert!(!(is_stopped && is_served), "repair: {node} serves a group that it has stopped");
        // A real node finds the damage when it reads the rows, even if its host has not been told yet.
        let is_unreadable = answer == Answer::Readable && self.disk(node).is_damaged(group);
        let answer = if is_unreadable { Answer::Elsewhere } else { answer };
        match (request.ask, &answer) {
            (Ask::Read(_, Freshness::Optimistic), Answer::Readable) => {}
            (Ask::Read(keys, _), Answer::Readable) => {
                self.oracle.read(node, group, keys, floor, self.disk(node).applied(group));
            }
            (Ask::Commit(write, _), Answer::Decided(outcome)) => {
                self.oracle.acknowledged(node, group, write, outcome, self.agenda.now)
            }
            (Ask::Commit(write, _), Answer::Shed | Answer::Elsewhere) => self.oracle.refused(write, ticket.0),
            (_, Answer::Elsewhere | Answer::Shed | Answer::Unavailable { .. }) => {}
            (ask, answer) => panic!("one answer: {node} answered {ask:?} with {answer:?}"),
        }
        self.replies.push(Reply { request, answer: Some(answer), took: self.now() - began });
    }

    pub(super) fn abandon(&mut self, request: Request) {
        self.replies.push(Reply { request, answer: None, took: 0 });
    }

    pub(super) fn abandon_requests(&mut self, node: Node) {
        for pending in mem::take(&mut self.process(node).pending).into_values() {
            self.abandon(pending.request);
        }
        for local in mem::take(&mut self.process(node).deferred) {
            if let Local::Request(request) = local {
                self.abandon(request);
            }
        }
    }

    /// A process that runs answers within its patience, whatever its disk and its peers do.
    pub(super) fn check_timeouts(&mut self) {
        let limit =
            self.now().saturating_sub(self.setup.settings.request_timeout.as_micros() as Micros + SECOND);
        for node in self.awake().iter() {
            let process = self.process(node);
            if let Some((ticket, oldest)) = process.pending.first_key_value() {
                assert!(
                    oldest.began.max(process.awake_since) >= limit,
                    "one answer: {node} forgot {ticket:?}"
                );
            }
        }
    }
}
