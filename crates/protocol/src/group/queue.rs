//! Transactions that wait for their outcome. Each is sent again until it has one, which is safe
//! because the log gives a second copy no effect.
//!
//! Each has a deadline, which travels with it on the clock of whichever node holds it. The leader looks at that in
//! the very step in which it assigns the slot. Every earlier slot has its entry by then, and the transaction is
//! executed only after just those ([`Head::admits`](crate::Head::admits)). So it never follows a write that was made
//! after its deadline, in whatever queue it has waited.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};

use super::Group;
use super::copy::HeldOutcome;
use super::route::Route;
use crate::context::Cx;
use crate::report::Event;
use crate::rules::Rule;
use crate::{
    Answer, Ballot, Entry, GroupId, GroupMessage, Instant, Message, NodeId, RegionId, Slot, Ticket, Txn,
    TxnId,
};

const SEND_AGAIN_AFTER: Duration = Duration::from_secs(1);
const FILL_AGAIN_AFTER: Duration = Duration::from_millis(300);
/// An entry ends with the transaction that takes it past this size.
const ENTRY_BYTES: usize = 1 << 20;
const QUEUE_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Requester {
    Client(Ticket),
    /// A peer, with the serial number of its `Forward`.
    Peer(NodeId, u32),
}

pub(super) type Requesters = SmallVec<[Requester; 1]>;

#[derive(Clone, Debug, Default)]
pub(super) struct Queue {
    pending: BTreeMap<TxnId, Box<Pending>>,
    /// The transactions that wait to be proposed or forwarded, in order of arrival. It may also name some
    /// that have been answered or sent since.
    unsent: VecDeque<TxnId>,
    bytes: usize,
    /// The leader and the route when all that is pending was last looked at.
    reviewed: Option<(Ballot, Route)>,
}

#[derive(Clone, Debug)]
struct Pending {
    txn: Txn,
    requesters: Requesters,
    /// A random number that tells a refusal of this copy from a late refusal of an earlier copy, which has
    /// been given up.
    serial: u32,
    /// Who has brought this very copy.
    source: Requester,
    /// The region that it counts for, in the placement of the group.
    origin: RegionId,
    /// From then on it must get no slot.
    deadline: Instant,
    /// When it is given up. A client's transaction stays beyond a short deadline, so that a group which gets nowhere
    /// is still noticed.
    expires: Instant,
    /// How often the transaction has been proposed or forwarded.
    copies: u32,
    /// Where its newest copy went, and under which leader.
    sent: Option<(Ballot, Place)>,
}

#[derive(Clone, Copy, Debug)]
enum Place {
    Peer(NodeId, Instant),
    Slot(Slot),
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn len(&self) -> usize {
        self.pending.len()
    }

    /// Whether a transaction may be waiting to be proposed or forwarded.
    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Whether a transaction that waits to be proposed may write the entity with this hash.
    pub fn is_about_to_write(&self, entity: u32) -> bool {
        let mut unsent = self.unsent.iter().filter_map(|id| self.pending.get(id));
        unsent.any(|pending| pending.sent.is_none() && pending.txn.writes.includes(entity))
    }

    /// The transaction with this id, if it has been forwarded, and this replica knows of no slot for it.
    pub fn on_its_way(&self, id: TxnId) -> Option<&Txn> {
        let is_forwarded = |pending: &&Pending| matches!(pending.sent, Some((_, Place::Peer(..))));
        Some(&self.pending.get(&id).map(Box::as_ref).filter(is_forwarded)?.txn)
    }

    /// Whether every transaction is on its way to this leader, or in its log.
    pub fn is_all_sent_to(&self, leader: Ballot) -> bool {
        !self.has_unsent()
            && self.reviewed.is_some_and(|(reviewed, route)| {
                reviewed == leader && matches!(route, Route::Propose | Route::Via(_))
            })
    }

    /// The peer that has forwarded this very copy, and the serial that it gave it.
    pub fn source_of(&self, txn: &Txn) -> Option<(NodeId, u32)> {
        let pending = self.pending.get(&txn.id).filter(|pending| pending.txn == *txn)?;
        if let Requester::Peer(peer, serial) = pending.source { Some((peer, serial)) } else { None }
    }

    /// The copy that has been forwarded with that serial. Another with the same id may differ, as a cancellation does.
    pub fn copy(&self, id: TxnId, serial: u32) -> Option<&Txn> {
        let is_that =
            |pending: &&Pending| pending.serial == serial || Rule::NamedCopyIsTheForwardedOne.is_off();
        Some(&self.pending.get(&id).map(Box::as_ref).filter(is_that)?.txn)
    }

    pub fn seen_in_log(&mut self, slot: Slot, ballot: Ballot, entry: &Entry) {
        for txn in entry.txns.iter() {
            if let Some(pending) = self.pending.get_mut(&txn.id) {
                pending.copies += 1;
                pending.sent = Some((ballot, Place::Slot(slot)));
            }
        }
    }

    /// Takes the first unsent transaction that is wanted. The others keep their places.
    fn next_unsent(&mut self, is_wanted: impl Fn(&Pending) -> bool) -> Option<&mut Pending> {
        let unsent = |id: &TxnId| self.pending.get(id).filter(|pending| pending.sent.is_none());
        while self.unsent.pop_front_if(|id| unsent(id).is_none()).is_some() {}
        let index = self.unsent.iter().position(|id| unsent(id).is_some_and(|pending| is_wanted(pending)))?;
        self.pending.get_mut(&self.unsent.remove(index)?).map(Box::as_mut)
    }

    fn remove(&mut self, id: TxnId) -> Option<Box<Pending>> {
        self.pending.remove(&id).inspect(|pending| self.bytes -= pending.txn.body.len())
    }
}

impl Pending {
    fn is_too_late(&self, now: Instant) -> bool {
        self.deadline <= now
    }

    /// A transaction that has changed while it waited costs only itself. In a message or a vote it would restart the node.
    fn may_go(&self, cx: &Cx) -> bool {
        !self.is_too_late(cx.now()) && (cx.env.settings.is_intact)(&self.txn)
    }
}

impl Requester {
    fn peer(self) -> Option<NodeId> {
        if let Requester::Peer(peer, _) = self { Some(peer) } else { None }
    }

    /// Tells a client that its transaction may or may not be applied. A peer sends its own again by itself.
    pub fn give_up(self, cx: &mut Cx) {
        if let Requester::Client(ticket) = self {
            cx.env.count(Event::TimedOut);
            cx.env.answer(ticket, cx.unavailable());
        }
    }

    /// Sends the outcome, or with `None` says that the transaction was shed.
    pub fn reply(self, cx: &mut Cx, group: GroupId, id: TxnId, outcome: Option<Bytes>) {
        match self {
            Requester::Client(ticket) => cx.env.answer(ticket, outcome.map_or(Answer::Shed, Answer::Decided)),
            Requester::Peer(peer, serial) => {
                // An outcome can have megabytes, which must not hold up votes and pongs.
                let lane = cx.env.lane_for(outcome.as_ref().map_or(0, Bytes::len));
                let decided = outcome.map(|outcome| GroupMessage::Outcome { id, outcome });
                let message = decided.unwrap_or(GroupMessage::Shed { id, serial });
                cx.env.send_on(lane, peer, Message::Group(group, message));
            }
        }
    }
}

impl Group {
    pub(super) fn on_txn(
        &mut self,
        cx: &mut Cx,
        requester: Requester,
        txn: Txn,
        origin: RegionId,
        deadline: Instant,
    ) {
        if let Requester::Client(ticket) = requester
            && !self.may_answer(cx)
        {
            cx.env.count(Event::Elsewhere);
            return cx.env.answer(ticket, Answer::Elsewhere);
        }
        let patience = cx.now() + cx.env.settings.request_timeout;
        let deadline = if Rule::SlotBeforeDeadline.is_off() { patience } else { deadline.min(patience) };
        // Script: late/a_forward_that_waited_in_a_link_is_dropped
        if deadline <= cx.now() {
            cx.env.count(Event::TooLate);
            if let Requester::Client(ticket) = requester {
                cx.env.answer(ticket, Answer::Elsewhere);
            }
            return;
        }
        let expires = if let Requester::Client(_) = requester { patience } else { deadline };
        let queue = &mut self.queue;
        if let Some(pending) = queue.pending.get_mut(&txn.id) {
            // Two copies may differ, as a commit and its cancellation do, and neither may borrow the other's time.
            if pending.txn == txn {
                pending.deadline = pending.deadline.max(deadline);
            } else if pending.is_too_late(cx.now()) {
                queue.bytes = queue.bytes - pending.txn.body.len() + txn.body.len();
                (pending.txn, pending.deadline, pending.copies) = (txn, deadline, pending.copies + 1);
                (pending.serial, pending.source) = (cx.env.random.draw() as u32, requester);
                pending.sent = None;
                queue.unsent.push_back(pending.txn.id);
            }
            if !pending.requesters.contains(&requester) {
                pending.requesters.push(requester);
            }
        } else if queue.len() + self.copy.held.outcomes.len() >= cx.env.settings.queue
            || queue.bytes >= QUEUE_BYTES
        {
            cx.env.count(Event::Shed);
            requester.reply(cx, self.id, txn.id, None);
        } else {
            queue.bytes += txn.body.len();
            queue.unsent.push_back(txn.id);
            let (requesters, serial) = (smallvec![requester], cx.env.random.draw() as u32);
            queue.pending.insert(
                txn.id,
                Box::new(Pending {
                    txn,
                    requesters,
                    serial,
                    source: requester,
                    origin,
                    deadline,
                    expires,
                    copies: 0,
                    sent: None,
                }),
            );
        }
    }

    /// This replica has executed a transaction, in that slot or an earlier one. Whoever waits for it is answered once
    /// the slot is confirmed. The region that it came from often gets there before the leader's reply does.
    pub(super) fn on_executed(&mut self, cx: &mut Cx, slot: Slot, id: TxnId, outcome: Bytes) {
        if let Some(pending) = self.queue.remove(id) {
            self.progressed = cx.now();
            let Pending { requesters, expires, .. } = *pending;
            self.copy.held.outcomes.push_back(HeldOutcome { slot, id, outcome, requesters, expires });
        }
    }

    /// Passes a peer's confirmed outcome on to whoever waits for it.
    pub(super) fn on_outcome(&mut self, cx: &mut Cx, id: TxnId, outcome: Bytes) {
        if self.is_stopped(cx) {
            return self.give_up(cx, |pending| pending.txn.id == id);
        }
        self.own_copy().overtake_outcome(cx, id, &outcome);
        if let Some(pending) = self.queue.remove(id) {
            self.progressed = cx.now();
            pending
                .requesters
                .into_iter()
                .for_each(|requester| requester.reply(cx, self.id, id, Some(outcome.clone())));
        }
    }

    /// These transactions are in the log, and this replica cannot tell what came of them. To send them again
    /// would only fill the log with copies.
    /// Script: damage/a_damaged_leader_goes_on_leading
    pub(super) fn forgo_outcomes(&mut self, cx: &mut Cx, mut ids: Vec<TxnId>) {
        ids.sort_unstable();
        self.give_up(cx, |pending| ids.binary_search(&pending.txn.id).is_ok());
    }

    /// A peer has refused a forwarded transaction. The refusal is passed on only if that was the only copy,
    /// since another might still be applied.
    pub(super) fn on_shed(&mut self, cx: &mut Cx, peer: NodeId, id: TxnId, serial: u32) {
        let is_only_copy = |pending: &Pending| {
            pending.copies == 1
                && pending.serial == serial
                && matches!(pending.sent, Some((_, Place::Peer(to, _))) if to == peer)
        };
        if self.queue.pending.get(&id).is_some_and(|pending| is_only_copy(pending))
            && let Some(pending) = self.queue.remove(id)
        {
            pending.requesters.into_iter().for_each(|requester| requester.reply(cx, self.id, id, None));
        }
    }

    /// Another replica has taken the group over. The peers whose transactions wait here are told so, and send them
    /// again if they still live. To pass them on would let a dead node's write overtake its client's next ones, for
    /// as long as its deadline lasts.
    /// Script: late/a_forward_does_not_outlive_its_leader
    pub(super) fn return_forwards(&mut self, cx: &mut Cx) {
        let is_foreign = |pending: &Pending| pending.requesters.iter().all(|it| it.peer().is_some());
        let foreign = self.queue.pending.values().filter(|pending| is_foreign(pending));
        let peers: BTreeSet<NodeId> =
            foreign.flat_map(|pending| &pending.requesters).filter_map(|it| it.peer()).collect();
        for peer in peers {
            cx.tell(peer, self.id, GroupMessage::Refuse { promise: self.state.leader });
        }
        self.give_up(cx, is_foreign);
    }

    pub(super) fn expire_txns(&mut self, cx: &mut Cx) {
        let now = cx.now();
        self.give_up(cx, |pending| pending.expires <= now);
    }

    pub fn abandon_txns(&mut self, cx: &mut Cx) {
        self.give_up(cx, |_| true);
    }

    fn give_up(&mut self, cx: &mut Cx, should: impl Fn(&Pending) -> bool) {
        let Queue { pending, unsent, bytes, .. } = &mut self.queue;
        for (_, given_up) in pending.extract_if(.., |_, pending| should(pending)) {
            *bytes -= given_up.txn.body.len();
            given_up.requesters.into_iter().for_each(|requester| requester.give_up(cx));
        }
        unsent.retain(|id| pending.contains_key(id));
    }

    /// Puts back in the queue every transaction whose copy may have been lost.
    pub(super) fn requeue_lost(&mut self, cx: &mut Cx, route: Route, is_review: bool) {
        let (leader, applied) = (self.state.leader, self.applied());
        if self.queue.reviewed.replace((leader, route)) == Some((leader, route)) && !is_review {
            return;
        }
        let is_in_transit = self.is_in_transit(cx);
        for (&id, pending) in &mut self.queue.pending {
            let may_be_crawling = is_in_transit && pending.txn.body.len() > cx.env.settings.large_entry;
            let is_lost = |&mut (ballot, place): &mut (Ballot, Place)| match place {
                _ if ballot < leader => true,
                // A leader that has lost its majority hands on what it has proposed.
                Place::Slot(slot) => {
                    slot <= applied || (ballot.region == cx.region() && matches!(route, Route::Via(_)))
                }
                Place::Peer(peer, at) => {
                    // Behind full links, the best route changes often, and the first copy is merely late.
                    (route != Route::Via(peer)
                        && !(cx.env.links.state.is_full() && cx.env.is_reachable(peer)))
                        || !cx.env.links.is_up_since(peer, at)
                        || (cx.heard_since(peer, at) > SEND_AGAIN_AFTER && !may_be_crawling)
                }
            };
            if pending.sent.take_if(is_lost).is_some() {
                cx.env.count(Event::Resent);
                self.queue.unsent.push_back(id);
            }
        }
    }

    pub(super) fn forward(&mut self, cx: &mut Cx, peer: NodeId) {
        let leader = self.state.leader;
        self.proposer.lease_regions = None;
        let clock = cx.env.links.get(peer).and_then(|link| link.clock());
        while let Some(pending) = self.queue.next_unsent(|pending| !self.turns.chain_holds_back(&pending.txn))
        {
            pending.sent = Some((leader, Place::Peer(peer, cx.now())));
            let is_large = pending.txn.body.len() > cx.env.settings.large_entry;
            if let Some(entity) = self.turns.end_link_with(&pending.txn, is_large) {
                cx.note_contention(self.id, &[entity]);
            }
            let Some((clock, standstills)) = clock.filter(|_| pending.may_go(cx)) else { continue };
            cx.env.count(if peer.region == leader.region { Event::Forwarded } else { Event::Relayed });
            pending.copies += 1;
            let lane = cx.env.lane_for(pending.txn.body.len());
            cx.env.send_on(
                lane,
                peer,
                Message::Group(
                    self.id,
                    GroupMessage::Forward {
                        txn: pending.txn.clone(),
                        leader,
                        serial: pending.serial,
                        deadline: clock.at_least(pending.deadline),
                        standstills,
                    },
                ),
            );
        }
        let slot = self.proposer.fill_to;
        let is_due = self
            .proposer
            .asked_to_fill
            .is_none_or(|at| cx.now().since(at) > cx.env.patience(FILL_AGAIN_AFTER));
        if slot > self.learner.released.applied && is_due {
            self.proposer.asked_to_fill = Some(cx.now());
            cx.tell(peer, self.id, GroupMessage::Fill { slot, leader });
        }
    }

    /// The transactions of the next entry, and the region that the first of them came from.
    pub(super) fn take_batch(&mut self, cx: &mut Cx) -> (Vec<Txn>, RegionId) {
        let (mut txns, mut bytes, mut first) = (Vec::<Txn>::new(), 0, None);
        let mut too_late = Vec::new();
        while txns.len() < cx.env.settings.batch
            && bytes < ENTRY_BYTES
            && let Some(pending) = self.queue.next_unsent(|pending| {
                !self.turns.holds_back(&pending.txn, pending.source.peer().map(|it| it.region), cx.region())
            })
        {
            // Until `seen_in_log` names the slot, this only keeps it from being taken twice.
            pending.sent = Some((self.state.leader, Place::Slot(Slot(0))));
            if !pending.may_go(cx) {
                cx.env.count(Event::TooLate);
                too_late.push(pending.txn.id);
                continue;
            }
            let origin = pending.origin;
            first.get_or_insert(origin);
            bytes += pending.txn.body.len();
            txns.push(pending.txn.clone());
            if let Some(entity) = self.turns.end_with(cx.now(), &pending.txn) {
                cx.note_contention(self.id, &[entity]);
            }
            self.note_write(cx, origin);
        }
        if !too_late.is_empty() {
            too_late.sort_unstable();
            self.give_up(cx, |pending| too_late.binary_search(&pending.txn.id).is_ok());
        }
        (txns, first.unwrap_or(cx.region()))
    }
}
