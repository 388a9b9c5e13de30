//! A turn that goes to a whole region, for transactions whose reads are provisional.
//!
//! Such a region has one place in the leader's line, however many of its transactions wait. While it has the turn, its replica lets
//! them read one after another, as the *links* of a *chain*. Each sees the commits that the earlier ones have forwarded, so the next
//! need not wait for the leader. The turn goes back on the same connection, behind those commits.
//!
//! That is still only a courtesy. The log checks each such read by its value, so a link whose predecessor has failed is aborted.
//! See journal/transactions/a-turn-goes-to-a-whole-region.md.

use std::time::Duration;

use smallvec::smallvec;

use super::{OVERLOADED_FOR, PATIENCE, Turns, Waiter, stay_in_line};
use crate::context::Cx;
use crate::group::Group;
use crate::report::Event;
use crate::{Footprint, GroupMessage, Instant, Slot, Turn, Txn, TxnId};

/// A region begins no further link after so long. Other regions, and other writes of the entity, wait meanwhile.
pub(super) const CHAIN_FOR: Duration = Duration::from_millis(100);
/// The question or its answer may have been lost with a connection.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A region stands in the line under an id that begins so. The ids of transactions are hashes.
const MARK_OF_A_REGION: [u8; 8] = *b"a region";

/// Whether a place in the line with this id is a whole region's.
pub(super) fn is_of_a_region(id: TxnId) -> bool {
    id.0.starts_with(&MARK_OF_A_REGION)
}

/// This region's wait for an entity's turn, and then that turn.
#[derive(Clone, Debug)]
pub(super) struct Chain {
    entity: u32,
    /// The id of its place. Each wait has a new one, so that a late answer to an earlier one means nothing.
    id: TxnId,
    asked: Instant,
    /// Once it has the turn: the slot after which it is to read.
    after: Option<Slot>,
    /// When its first link began.
    began: Option<Instant>,
    link: Option<Link>,
    /// The writes of the entity that have been forwarded during the turn, in order.
    forwarded: Vec<TxnId>,
    /// Until then its waiters have been running out of time. The next chain inherits this.
    overloaded_until: Instant,
}

/// The transaction that may read and commit now.
#[derive(Clone, Copy, Debug)]
struct Link {
    turn: Turn,
    until: Instant,
    /// Its commit, if that is on its way over another connection, where the next one's would overtake it.
    large_commit: Option<TxnId>,
}

impl Chain {
    fn is_held_by(&self, txn: TxnId) -> bool {
        self.link.is_some_and(|link| txn.belongs_to(link.turn.txn))
    }

    fn is_wanted_by(&self, waiter: &Waiter) -> bool {
        waiter.turn.is_chained && waiter.turn.entity == self.entity
    }
}

impl Turns {
    /// Whether one of this region's transactions may read and commit now.
    pub fn has_link(&self) -> bool {
        self.chains.iter().any(|chain| chain.link.is_some())
    }

    /// Whether a write would come between another transaction's read and its commit.
    pub fn chain_holds_back(&self, txn: &Txn) -> bool {
        self.chains.iter().any(|chain| chain.link.is_some() && txn.writes.includes(chain.entity))
            && !self.chains.iter().any(|chain| chain.is_held_by(txn.id))
    }

    /// Takes note of a transaction that is forwarded, or gets its slot. Returns the entity if its link has spared others a conflict.
    pub fn end_link_with(&mut self, txn: &Txn, is_large: bool) -> Option<u32> {
        let mut contended = None;
        for chain in self.chains.iter_mut().filter(|chain| chain.after.is_some()) {
            let writes = txn.writes.includes(chain.entity);
            chain.forwarded.extend((writes && !chain.forwarded.contains(&txn.id)).then_some(txn.id));
            if chain.is_held_by(txn.id) {
                chain.link =
                    chain.link.filter(|_| is_large).map(|it| Link { large_commit: Some(txn.id), ..it });
                let has_rival = self.waiting.iter().any(|it| chain.is_wanted_by(it));
                contended = contended.or((writes && has_rival).then_some(chain.entity));
            }
        }
        contended
    }

    /// That transaction will send no commit.
    pub(super) fn leave_chain(&mut self, turn: Turn) {
        for chain in &mut self.chains {
            chain.link.take_if(|it| (it.turn.txn, it.turn.entity) == (turn.txn, turn.entity));
        }
    }

    pub(super) fn give_to_chain(&mut self, id: TxnId, after: Slot) {
        if let Some(chain) = self.chains.iter_mut().find(|chain| chain.id == id) {
            chain.after.get_or_insert(after);
        }
    }
}

impl Group {
    /// Has this region stand in an entity's line, unless it does already.
    pub(super) fn join_chain(&mut self, cx: &mut Cx, entity: u32, overloaded_until: Instant) {
        if self.turns.chains.iter().all(|chain| chain.entity != entity) {
            let id = [MARK_OF_A_REGION, cx.env.random.draw().to_le_bytes()];
            let id = TxnId(*id.as_flattened().first_chunk().expect("two halves make an id"));
            let (after, began, link, forwarded) = Default::default();
            let chain =
                Chain { entity, id, asked: cx.now(), after, began, link, forwarded, overloaded_until };
            self.turns.chains.push(chain);
            self.ask_for_chain(cx, id, entity);
        }
    }

    fn ask_for_chain(&mut self, cx: &mut Cx, txn: TxnId, entity: u32) {
        self.tell_leader(cx, GroupMessage::AskTurn { txn, entity, leader: self.state.leader, waited_ms: 0 });
    }

    /// Begins the links that may begin, and gives back the turns that are over.
    pub(super) fn advance_chains(&mut self, cx: &mut Cx) {
        for index in (0..self.turns.chains.len()).rev() {
            let mut chain = self.turns.chains.remove(index);
            let Chain { id, entity, .. } = chain;
            self.release_the_late(cx, &mut chain);
            let goes_on = self.advance_chain(cx, &mut chain);
            let is_wanted = self.turns.waiting.iter().any(|it| chain.is_wanted_by(it));
            // A leader that is this replica answers at once, so the chain must be in its place before that is told anything.
            if goes_on && (is_wanted || chain.link.is_some()) {
                let is_due = chain.after.is_none() && cx.now().since(chain.asked) >= ASK_AGAIN_AFTER;
                let asked = if is_due { cx.now() } else { chain.asked };
                self.turns.chains.insert(index, Chain { asked, ..chain });
                is_due.then(|| self.ask_for_chain(cx, id, entity));
            } else {
                self.tell_leader(cx, GroupMessage::LeaveTurn { txn: id, entity });
                is_wanted.then(|| self.join_chain(cx, entity, chain.overloaded_until));
            }
        }
    }

    /// Those whose places have run out go on without a turn, as in the leader's line.
    fn release_the_late(&mut self, cx: &mut Cx, chain: &mut Chain) {
        let (now, limit, answer) =
            (cx.now(), stay_in_line(cx.env.settings.request_timeout), self.end_of_wait(cx));
        let is_late = |it: &mut Waiter| {
            chain.is_wanted_by(it) && !chain.is_held_by(it.turn.txn) && now.since(it.began) >= limit
        };
        for waiter in Vec::from_iter(self.turns.waiting.extract_if(.., is_late)) {
            cx.env.count(Event::TurnMissed);
            cx.env.answer(waiter.ticket, answer.clone());
            chain.overloaded_until = now + OVERLOADED_FOR;
        }
    }

    /// Returns false once the turn has lasted long enough.
    /// Scripts: turns/a_region_hands_its_turn_on, turns/a_chain_ends_however_its_links_behave
    fn advance_chain(&mut self, cx: &mut Cx, chain: &mut Chain) -> bool {
        let (now, applied) = (cx.now(), self.applied());
        if !chain.after.is_some_and(|after| after <= applied || self.learner.own_ballot(after).is_some()) {
            return true;
        }
        chain.link.take_if(|link| link.large_commit.is_some_and(|id| self.queue.on_its_way(id).is_none()));
        if let Some(link) = chain.link {
            // A link that asks again cannot read ahead, and so must wait until all before it is applied.
            if self.turns.waiting.iter().any(|it| it.turn.txn == link.turn.txn && chain.is_wanted_by(it)) {
                let writes = Footprint::Only(smallvec![chain.entity]);
                if self.learner.last_relevant(applied, cx.region(), &writes) <= applied
                    && chain.forwarded.iter().all(|&id| self.queue.on_its_way(id).is_none())
                {
                    self.begin_link(cx, chain, link.turn);
                }
                return true;
            } else if now < link.until {
                return true;
            }
            cx.env.count(Event::TurnLost);
            chain.link = None;
        }
        if now.since(*chain.began.get_or_insert(now)) >= CHAIN_FOR {
            return false;
        }
        // The writes that the last link has held back go first.
        if !self.queue.is_about_to_write(chain.entity) {
            let mut waiters = self.turns.waiting.iter().filter(|it| chain.is_wanted_by(it));
            let next = if now < chain.overloaded_until { waiters.next_back() } else { waiters.next() };
            if let Some(&Waiter { turn, .. }) = next {
                cx.env.count(Event::Turn);
                self.begin_link(cx, chain, turn);
            }
        }
        true
    }

    fn begin_link(&mut self, cx: &mut Cx, chain: &mut Chain, turn: Turn) {
        chain.link = Some(Link { turn, until: cx.now() + PATIENCE, large_commit: None });
        let answer = self.end_of_wait(cx);
        for waiter in
            self.turns.waiting.extract_if(.., |it| it.turn.txn == turn.txn && chain.is_wanted_by(it))
        {
            cx.env.answer(waiter.ticket, answer.clone());
        }
    }

    /// See [`Host::link_of`](crate::Host::link_of).
    pub fn link_of(&self, txn: TxnId) -> Option<(Turn, Vec<Txn>)> {
        let chain = self.turns.chains.iter().find(|chain| chain.is_held_by(txn))?;
        let forwarded = chain.forwarded.iter().filter_map(|&id| self.queue.on_its_way(id));
        Some((chain.link?.turn, forwarded.cloned().collect()))
    }
}
