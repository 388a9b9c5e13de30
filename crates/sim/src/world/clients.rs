//! Requests and their answers. Every answer is checked here.

use std::mem;

use quorate_protocol::{Answer, Freshness, GroupId, IfAlone, ReadStamp, Slot, Ticket, Turn};

use super::{Local, Micros, SECOND, World};
use crate::disk::Mistake;
use crate::names::{Node, group_number};
use crate::oracle::{Closed, Missing};
use crate::rows::{Keys, Write};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    Read(Keys, Freshness),
    /// A snapshot read.
    Glance(Keys),
    /// A wait for the turn in which to make that write.
    Turn(Write),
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
    /// For a snapshot read that has been answered from an earlier state, the slot of that.
    pub as_of: Option<Slot>,
}

pub struct Pending {
    request: Request,
    began: Micros,
    /// When the host was last asked.
    asked: Micros,
    /// When the checks take it to have been sent.
    sent: Micros,
    /// The last slot that anybody had applied by then.
    floor: Slot,
    /// Once a read has been answered from the rows, and waits for its confirmation: the mistake of the copy that it saw.
    seen: Option<Mistake>,
}

/// From this value on, every odd one shares its region's turn.
const FIRST_CHAINED: u32 = 101;

fn turn_for(write: Write) -> Turn {
    let (txn, entity) = (write.into_txn(0, 0).id, write.keys.0.trailing_zeros());
    let time_left = std::time::Duration::from_millis(if write.value % 16 == 14 { 400 } else { 60_000 });
    let is_chained = write.value >= FIRST_CHAINED && write.value % 2 == 1;
    Turn {
        txn,
        entity,
        is_provisional: is_chained || write.value % 16 == 15,
        is_chained,
        time_left,
        visitor: None,
    }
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
    pub fn conflict(&mut self, node: Node, group: GroupId, keys: Keys) {
        if self.is_awake(node) {
            self.call(node, |host, now| host.note_conflict(now, group, &keys.footprint()));
        }
    }

    /// Tells a node that the write for which it has asked for a turn will not be made.
    pub fn leave_turn(&mut self, node: Node, group: GroupId, write: Write) {
        if self.is_awake(node) {
            self.call(node, |host, now| host.leave_turn(now, group, turn_for(write)));
        }
    }

    pub(super) fn serve(&mut self, request: Request) {
        let Request { node, group, ask } = request;
        self.next_ticket += 1;
        let ticket = Ticket(self.next_ticket);
        self.note(format_args!("{node} is asked #{}: {ask:?} in group {}", ticket.0, group_number(group)));
        let stamp = if let Ask::Read(..) = ask { self.stamp(node) } else { ReadStamp::NONE };
        let (sent, floor) = match ask {
            Ask::Commit(..) => self.as_of(node, group),
            _ if stamp == ReadStamp::NONE && self.setup.settings.trusts_own_clock => self.as_of(node, group),
            _ => (self.now(), self.oracle.end(group)),
        };
        let pending = Pending { request, began: self.now(), asked: self.now(), sent, floor, seen: None };
        self.process(node).pending.insert(ticket, pending);
        // No clock is slower than the true time.
        let patience = self.setup.settings.request_timeout;
        if let Ask::Commit(..) = ask {
            self.oracle.sent(ticket.0, sent..self.now() + patience.as_micros() as Micros);
        }
        if let Ask::Glance(_) = ask {
            let has_data = self.host(node).is_some_and(|host| host.stop(group).is_none());
            self.answered(node, ticket, if has_data { Answer::Readable } else { Answer::Elsewhere });
            return self.confirm_reads(node);
        }
        let origin = self.process(node).commits_for.id().region;
        self.call(node, |host, now| match ask {
            Ask::Glance(_) => unreachable!("it needs no fresh state"),
            // As at a real node, it is tried before admission. If that left it waiting, it would be answered twice.
            Ask::Read(keys, Freshness::Current) => {
                host.try_read(now, ticket, group, keys.footprint(), stamp);
                if host.output().answers.iter().all(|(answered, _)| *answered != ticket) {
                    host.read(now, ticket, group, Freshness::Current, keys.footprint(), stamp)
                }
            }
            Ask::Read(keys, freshness) => host.read(now, ticket, group, freshness, keys.footprint(), stamp),
            Ask::Turn(write) => {
                let visitor = Some(origin).filter(|&region| region != node.id().region);
                host.take_turn(now, ticket, group, Turn { visitor, ..turn_for(write) })
            }
            Ask::Commit(write, padding) => {
                host.commit(now, ticket, group, write.into_txn(ticket.0, padding), origin, now + patience)
            }
        });
        if let (true, Ask::Commit(write, _)) = (self.setup.conflicts, ask) {
            self.conflict(node, group, write.keys);
        }
    }

    pub(super) fn answered(&mut self, node: Node, ticket: Ticket, answer: Answer) {
        self.note(format_args!("{node} answers #{}: {answer:?}", ticket.0));
        let Some(Pending { request, began, asked, sent, floor, seen }) =
            self.process(node).pending.remove(&ticket)
        else {
            panic!("one answer: {node} answered {ticket:?} twice");
        };
        let group = request.group;
        let is_stopped = self.process(node).host.stop(group).is_some();
        let is_served = matches!(answer, Answer::Readable | Answer::Decided(_));
        assert!(!(is_stopped && is_served), "repair: {node} serves a group that it has stopped");
        let (answer, as_of, seen) = match answer {
            Answer::Unconfirmed { first, last } => {
                let copy = self.disk(node).groups.get(&group).filter(|_| !is_stopped);
                match copy.and_then(|it| it.last_confirmed(first, last)) {
                    Some((slot, is_wrong)) => (Answer::Readable, Some(slot), Some(is_wrong.into())),
                    None => (Answer::Elsewhere, None, seen),
                }
            }
            answer => (answer, None, seen),
        };
        // A real node finds the damage when it reads the rows, even if its host has not been told yet.
        let is_unreadable = answer == Answer::Readable && self.disk(node).is_damaged(group);
        let answer = if is_unreadable { Answer::Elsewhere } else { answer };
        match (request.ask, &answer) {
            (Ask::Read(..) | Ask::Glance(_), Answer::Readable) if seen.is_none() => {
                return self.read_rows(ticket, Pending { request, began, asked, sent, floor, seen });
            }
            (Ask::Read(..) | Ask::Glance(_), Answer::Readable) if seen == Some(0) => {}
            (Ask::Read(..) | Ask::Glance(_), Answer::Readable) => self.oracle.misled(node, group),
            (Ask::Commit(write, _), Answer::Decided(outcome)) => {
                self.oracle.acknowledged(node, group, write, outcome, self.agenda.now)
            }
            (Ask::Commit(write, _), Answer::Shed | Answer::Elsewhere) => self.oracle.refused(write, ticket.0),
            (Ask::Turn(_), Answer::Readable) => {}
            (_, Answer::Elsewhere | Answer::Shed | Answer::Unavailable { .. }) => {}
            (ask, answer) => panic!("one answer: {node} answered {ask:?} with {answer:?}"),
        }
        self.replies.push(Reply { request, answer: Some(answer), took: self.now() - began, as_of });
    }

    /// Answers a read from the rows as they are now, and asks the host whether the client may have that.
    fn read_rows(&mut self, ticket: Ticket, pending: Pending) {
        let Request { node, group, ask } = pending.request;
        let slot = self.disk(node).applied(group);
        let if_alone = match ask {
            Ask::Glance(_) => {
                let time = self.process(node).host.applied_until(group);
                if time > 0 {
                    self.oracle.closed(group, Closed { node, time, last: slot });
                }
                IfAlone::Tell
            }
            Ask::Read(_, Freshness::Closed(time)) => {
                self.oracle.closed(group, Closed { node, time, last: slot });
                IfAlone::Wait
            }
            Ask::Read(keys, freshness) if freshness != Freshness::Provisional => {
                self.oracle.read(node, group, keys, pending.floor, slot);
                self.oracle.read_current(group, Missing { node, keys, began: pending.sent });
                IfAlone::Wait
            }
            _ => IfAlone::Wait,
        };
        let seen = Some(self.disk(node).groups.get(&group).map_or(0, |copy| copy.mistake));
        let asked = self.now();
        self.process(node).pending.insert(ticket, Pending { seen, asked, ..pending });
        self.process(node).to_confirm.push((ticket, group, slot, if_alone));
    }

    pub(super) fn abandon(&mut self, request: Request) {
        self.replies.push(Reply { request, answer: None, took: 0, as_of: None });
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
                    oldest.asked.max(process.awake_since) >= limit,
                    "one answer: {node} forgot {ticket:?}"
                );
            }
        }
    }
}
