//! Transactions that conflict take turns, instead of aborting each other.
//!
//! Once an entity has had a conflict, a transaction that is about to read it for update joins that entity's *line* at the
//! leader. The leader gives one of them the *turn*, and names the last slot that writes the entity. The transaction reads
//! after that slot. Its turn ends when its commit gets a slot, so the next one is told while that slot is being chosen. Until
//! then the leader holds back other writes of the entity.
//!
//! It is only a courtesy. Every read is as fresh as it would have been without a turn, and the log decides every commit. So
//! a turn may be lost or given twice, and whoever waits for too long goes on without one.
//! See journal/protocol/taking-turns.md. With provisional reads a turn goes to a whole region (`chains.rs`).

mod chains;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use smallvec::smallvec;

use self::chains::{CHAIN_FOR, Chain, is_of_a_region};
use super::Group;
use crate::context::Cx;
use crate::report::Event;
use crate::{
    Answer, Ballot, Entry, Footprint, GroupMessage, Instant, MAX_REGIONS, NodeId, RegionId, RegionSet, Slot,
    Ticket, Turn, Txn, TxnId,
};

/// How long a client may take from its read to its commit. A direct caller's commit also waits for its referral.
const PATIENCE: Duration = Duration::from_millis(200);
/// A turn lasts longer by the round trip to a client in another region, up to this. Other writes of the entity wait meanwhile.
const LONGEST_DETOUR: Duration = Duration::from_millis(800);
/// After such a turn has kept others waiting, they have the entity for so many times as long before there is another.
const REST_AFTER_DETOUR: u32 = 4;
/// A longer line could not be served within a request's time.
const MAX_LINE: usize = 2048;
/// A line counts as overloaded for this long after a place has run out.
const OVERLOADED_FOR: Duration = Duration::from_millis(500);

/// While whole regions wait, a single transaction gets a turn after so many of theirs.
const REGIONS_IN_A_ROW: usize = 5;

/// Places run out well before their requests do, so that no turn goes to a client that is about to give up.
fn stay_in_line(time_of_request: Duration) -> Duration {
    time_of_request * 3 / 4
}

#[derive(Clone, Debug, Default)]
pub(super) struct Turns {
    /// This replica's clients that wait for a turn, in order of arrival.
    waiting: Vec<Waiter>,
    /// The leader that they have asked.
    asked: Ballot,
    /// At the leader: the line of each entity.
    lines: BTreeMap<u32, Line>,
    /// The entities for whose turns this whole region waits, or whose turns it has.
    chains: Vec<Chain>,
}

#[derive(Clone, Debug)]
struct Waiter {
    ticket: Ticket,
    turn: Turn,
    began: Instant,
    /// Once it has the turn: the slot after which it is to read.
    after: Option<Slot>,
}

#[derive(Clone, Debug, Default)]
struct Line {
    holder: Option<Holder>,
    places: VecDeque<Place>,
    /// How long each region's turns have taken lately.
    takes: [Option<Duration>; MAX_REGIONS],
    /// How many turns have gone to others while each region has been waiting.
    passed_over: [usize; MAX_REGIONS],
    overloaded_until: Instant,
    /// How many turns have gone to whole regions since one went to a single transaction.
    regions_in_a_row: usize,
    /// No turn goes to a client that is far away before this.
    rests_until: Instant,
}

#[derive(Clone, Copy, Debug)]
struct Place {
    txn: TxnId,
    /// The region that has asked first, and all that have. A read that is hedged keeps its one place.
    region: RegionId,
    askers: RegionSet,
    began: Instant,
    /// The round trip between the first asker and its client.
    detour: Duration,
}

impl Place {
    /// Whether its client is too far away for a turn of the usual length.
    fn is_far(&self) -> bool {
        self.detour > PATIENCE
    }
}

#[derive(Clone, Copy, Debug)]
struct Holder {
    place: Place,
    given: Instant,
    after: Slot,
    /// Set once that slot is applied, since the client cannot be blamed for a slow log.
    until: Option<Instant>,
    /// Whether a write or a client that is not far away has waited for this turn.
    has_delayed: bool,
}

impl Line {
    fn end_turn(&mut self, now: Instant) {
        if let Some(Holder { place, given, has_delayed, .. }) = self.holder.take() {
            // Script: turns/a_distant_client_holds_an_entity_for_a_fifth_of_the_time
            if place.is_far() && has_delayed {
                self.rests_until = now + now.since(given).min(LONGEST_DETOUR + PATIENCE) * REST_AFTER_DETOUR;
            }
            let (takes, took) = (&mut self.takes[place.region.index()], now.since(given));
            // The estimate falls at once, since a region that seems slow gets few turns in which to show that it is not.
            *takes = Some(takes.map_or(took, |usual| took.min((7 * usual + took) / 8)));
        }
    }

    fn is_held_by(&self, txn: TxnId) -> bool {
        self.holder.is_some_and(|holder| txn.belongs_to(holder.place.txn))
    }

    /// Whether a write from this region is part of that region's turn.
    fn is_held_for(&self, region: RegionId) -> bool {
        self.holder.is_some_and(|Holder { place, .. }| is_of_a_region(place.txn) && place.region == region)
    }

    /// Takes a place of the region whose turns are the quickest, so that a distant one does not slow all to its own pace. But
    /// of *n* regions that wait, each gets one turn in 2*n* - 1, which is over half of an equal share.
    ///
    /// That is the region's oldest place, unless the line is overloaded. The oldest is then always about to give up.
    /// Scripts: turns/a_distant_region_gets_its_share, turns/an_overloaded_line_serves_who_has_most_time
    fn next(&mut self, now: Instant) -> Option<Place> {
        // Whole regions go round in order, since a distant one's turn serves as many as a near one's. Single places get only one
        // turn in several, or the hedged copies of reads that have waited for long would crowd the regions out for good.
        // Script: turns/single_places_do_not_crowd_out_a_region
        let regions = self.places.iter().filter(|place| is_of_a_region(place.txn)).count();
        let is_resting = now < self.rests_until;
        let is_single = |place: &Place| !(is_of_a_region(place.txn) || (is_resting && place.is_far()));
        if regions > 0 && (self.regions_in_a_row < REGIONS_IN_A_ROW || !self.places.iter().any(is_single)) {
            self.regions_in_a_row += 1;
            return self.places.remove(self.places.iter().position(|place| is_of_a_region(place.txn))?);
        }
        self.regions_in_a_row = 0;
        let waiting = RegionSet::from_iter(self.places.iter().filter(|it| is_single(it)).map(|it| it.region));
        let overdue =
            |region: RegionId| (self.passed_over[region.index()] + 2).checked_sub(2 * waiting.count());
        let region = waiting.iter().min_by_key(|&it| (Reverse(overdue(it)), self.takes[it.index()]))?;
        waiting.iter().for_each(|other| self.passed_over[other.index()] += 1);
        self.passed_over[region.index()] = 0;
        let mut places =
            self.places.iter().enumerate().filter(|(_, it)| it.region == region && is_single(it));
        let (index, _) = if now < self.overloaded_until { places.next_back() } else { places.next() }?;
        self.places.remove(index)
    }
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.lines.is_empty() && self.chains.is_empty()
    }

    /// Whether a transaction must wait for another's turn to end. One that has a turn never does, so no two wait for each other.
    /// It has come `from` another region, or else from this one, which is `own`.
    pub fn holds_back(&self, txn: &Txn, from: Option<RegionId>, own: RegionId) -> bool {
        let mut written =
            self.lines.iter().filter(|&(&entity, _)| txn.writes.includes(entity)).map(|it| it.1);
        (written.clone().any(|line| line.holder.is_some())
            && !self.lines.values().any(|line| line.is_held_by(txn.id))
            && !written.any(|line| line.is_held_for(from.unwrap_or(own))))
            || self.chain_holds_back(txn)
    }

    /// Ends the turn of a transaction that gets its slot. Returns the entity if the turn has spared others a conflict.
    pub fn end_with(&mut self, now: Instant, txn: &Txn) -> Option<u32> {
        let in_chain = self.end_link_with(txn, false);
        let Some((&entity, line)) = self.lines.iter_mut().find(|(_, line)| line.is_held_by(txn.id)) else {
            let is_shared = |line: &Line| line.holder.is_some_and(|it| is_of_a_region(it.place.txn));
            let wanted = self.lines.iter().filter(|(_, line)| is_shared(line) && !line.places.is_empty());
            return wanted.map(|(&entity, _)| entity).find(|&it| txn.writes.includes(it)).or(in_chain);
        };
        line.end_turn(now);
        (txn.writes.includes(entity) && !line.places.is_empty()).then_some(entity)
    }
}

impl Group {
    pub(super) fn on_take_turn(&mut self, cx: &mut Cx, ticket: Ticket, turn: Turn) {
        if !cx.replica.is_good() || self.state.leader.round == 0 {
            return cx.env.answer(ticket, self.end_of_wait(cx));
        }
        self.follow_with_turns(cx);
        // A client with little time counts as having waited already, so that its place runs out before it gives up.
        let began = cx.now() - stay_in_line(cx.env.settings.request_timeout.saturating_sub(turn.time_left));
        self.turns.waiting.push(Waiter { ticket, turn, began, after: None });
        self.ask_for_turn(cx, self.turns.waiting.len() - 1);
    }

    /// A client of this replica's wants no turn any more, or is done with the one that it has.
    pub(super) fn on_leave_turn(&mut self, cx: &mut Cx, turn: Turn) {
        let answer = self.end_of_wait(cx);
        for waiter in self
            .turns
            .waiting
            .extract_if(.., |waiter| (waiter.turn.txn, waiter.turn.entity) == (turn.txn, turn.entity))
        {
            cx.env.answer(waiter.ticket, answer.clone());
        }
        if turn.is_chained {
            return self.turns.leave_chain(turn);
        }
        self.tell_leader(cx, GroupMessage::LeaveTurn { txn: turn.txn, entity: turn.entity });
    }

    fn end_of_wait(&self, cx: &Cx) -> Answer {
        if self.may_answer(cx) { Answer::Readable } else { Answer::Elsewhere }
    }

    fn ask_for_turn(&mut self, cx: &mut Cx, index: usize) {
        let Waiter { turn: Turn { txn, entity, is_chained, visitor, .. }, began, .. } =
            self.turns.waiting[index];
        if is_chained {
            return self.join_chain(cx, entity, Instant::default());
        }
        let (leader, waited_ms) = (self.state.leader, cx.now().since(began).as_millis() as u32);
        self.turns.waiting[index].after = None;
        // Script: turns/a_turn_lasts_until_a_distant_client_can_commit
        let detour = visitor.and_then(|region| cx.env.links.round_trip(cx.now(), region));
        let request = match detour.map(|it| it.as_millis() as u32) {
            Some(detour_ms) => GroupMessage::AskDistantTurn { txn, entity, leader, waited_ms, detour_ms },
            None => GroupMessage::AskTurn { txn, entity, leader, waited_ms },
        };
        self.tell_leader(cx, request);
    }

    fn tell_leader(&mut self, cx: &mut Cx, message: GroupMessage) {
        self.tell_region(cx, self.state.leader.region, message);
    }

    fn tell_region(&mut self, cx: &mut Cx, region: RegionId, message: GroupMessage) {
        if region == cx.region() {
            self.on_turn_message(cx, cx.env.me, message);
        } else if let Some(peer) = cx.replica.peer(region) {
            cx.tell(peer, self.id, message);
        }
    }

    /// Lines do not move with the lead. Each replica has its clients join the new leader's, with the time that they have waited.
    fn follow_with_turns(&mut self, cx: &mut Cx) {
        if std::mem::replace(&mut self.turns.asked, self.state.leader) != self.state.leader {
            self.turns.lines.clear();
            self.turns.chains.clear();
            (0..self.turns.waiting.len()).for_each(|index| self.ask_for_turn(cx, index));
        }
    }

    pub(super) fn on_turn_message(&mut self, cx: &mut Cx, from: NodeId, message: GroupMessage) {
        let detour = match message {
            GroupMessage::AskDistantTurn { detour_ms, .. } => Duration::from_millis(detour_ms.into()),
            _ => Duration::ZERO,
        };
        match message {
            GroupMessage::AskTurn { txn, entity, leader, waited_ms }
            | GroupMessage::AskDistantTurn { txn, entity, leader, waited_ms, .. } => {
                self.hear_ballot(cx, leader);
                self.follow_with_turns(cx);
                let began = cx.now() - Duration::from_millis(waited_ms.into());
                let askers = RegionSet::NONE.with(from.region);
                self.join_line(cx, entity, Place { txn, region: from.region, askers, began, detour });
            }
            GroupMessage::GiveTurn { txn, after } if is_of_a_region(txn) => {
                self.turns.give_to_chain(txn, after)
            }
            GroupMessage::GiveTurn { txn, after } => {
                let waiters = self.turns.waiting.iter_mut().filter(|waiter| waiter.turn.txn == txn);
                waiters.for_each(|waiter| waiter.after = Some(after));
            }
            GroupMessage::LeaveTurn { txn, entity } => {
                let Some(line) = self.turns.lines.get_mut(&entity) else { return };
                let stays = |place: &mut Place| {
                    if place.txn == txn {
                        place.askers = place.askers.without(from.region);
                    }
                    place.askers != RegionSet::NONE
                };
                line.places.retain_mut(stays);
                if line.holder.as_mut().is_some_and(|holder| !stays(&mut holder.place)) {
                    line.end_turn(cx.now());
                }
            }
            _ => unreachable!("it is not about turns"),
        }
    }

    fn join_line(&mut self, cx: &mut Cx, entity: u32, place: Place) {
        if self.state.leader.region != cx.region() {
            let refusal = GroupMessage::Refuse { promise: self.state.leader };
            return cx.replica.peer(place.region).map_or((), |peer| cx.tell(peer, self.id, refusal));
        }
        let line = self.turns.lines.entry(entity).or_default();
        if let Some(holder) = line.holder.as_mut().filter(|holder| holder.place.txn == place.txn) {
            holder.place.askers = holder.place.askers.with(place.region);
            let after = holder.after;
            self.let_read(cx, place, after);
        } else if let Some(known) = line.places.iter_mut().find(|known| known.txn == place.txn) {
            known.askers = known.askers.with(place.region);
        } else if line.places.len() < MAX_LINE {
            // Those who get turns are mostly near the leader, and so do not show where it had better be.
            self.state.usage.note_writer(cx.now(), place.region);
            line.places.insert(line.places.partition_point(|other| other.began <= place.began), place);
        } else {
            self.let_read(cx, place, Slot(0));
        }
    }

    fn let_read(&mut self, cx: &mut Cx, Place { txn, askers, .. }: Place, after: Slot) {
        askers.iter().for_each(|region| self.tell_region(cx, region, GroupMessage::GiveTurn { txn, after }));
    }

    /// Ends the turns of clients that dawdle or have died. It comes before the leader proposes what they have held back.
    pub(super) fn end_overdue_turns(&mut self, cx: &mut Cx) {
        let (now, applied) = (cx.now(), self.applied());
        for line in self.turns.lines.values_mut() {
            let Some(Holder { place, after, until, .. }) = &mut line.holder else { continue };
            if *after <= applied && until.is_none() {
                let round_trip = cx.env.links.round_trip(now, place.region).unwrap_or_default();
                let chain = if is_of_a_region(place.txn) { CHAIN_FOR } else { Duration::ZERO };
                let way = round_trip.min(2 * PATIENCE) + place.detour.min(LONGEST_DETOUR);
                *until = Some(now + way + chain + PATIENCE);
            }
            if until.is_some_and(|until| until <= now) {
                cx.env.count(Event::TurnLost);
                line.end_turn(now);
            }
        }
    }

    /// Gives the turns that are free, and answers the clients that may read now.
    pub(super) fn advance_turns(&mut self, cx: &mut Cx) {
        if self.turns.is_empty() {
            return;
        }
        self.follow_with_turns(cx);
        self.advance_chains(cx);
        if !self.proposer.is_campaigning() {
            let mut lines = std::mem::take(&mut self.turns.lines);
            lines.retain(|&entity, line| self.serve_line(cx, entity, line));
            self.turns.lines = lines;
            self.advance_chains(cx);
        }
        let (now, applied, leader) = (cx.now(), self.applied(), self.state.leader.region);
        let has_leader = leader == cx.region() || cx.healthy_peer(leader).is_some();
        let answer = self.end_of_wait(cx);
        let may_wait = has_leader && cx.has_majority() && answer == Answer::Readable;
        let (limit, mut left) = (cx.env.settings.request_timeout * 9 / 10, Vec::new());
        self.turns.waiting.retain(|&Waiter { ticket, turn, began, after }| {
            let is_ready = after.is_some_and(|after| {
                after <= applied || (turn.is_provisional && self.learner.own_ballot(after).is_some())
            });
            let is_wanted = after.is_some() || cx.env.contention.has(now, self.id, turn.entity);
            if !is_ready && may_wait && is_wanted && now.since(began) < limit {
                return true;
            }
            left.extend((!is_ready).then_some(turn));
            cx.env.answer(ticket, answer.clone());
            false
        });
        left.into_iter().for_each(|turn| self.on_leave_turn(cx, turn));
    }

    /// Returns whether the line is still in use.
    fn serve_line(&mut self, cx: &mut Cx, entity: u32, line: &mut Line) -> bool {
        let (now, limit) = (cx.now(), stay_in_line(cx.env.settings.request_timeout));
        while let Some(place) = line.places.pop_front_if(|place| now.since(place.began) >= limit) {
            cx.env.count(Event::TurnMissed);
            line.overloaded_until = now + OVERLOADED_FOR;
            self.let_read(cx, place, Slot(0));
        }
        // The writes that the last turn has held back go first, so none waits for more than one.
        while line.holder.is_none()
            && !self.queue.is_about_to_write(entity)
            && let Some(place) = line.next(now)
        {
            if place.askers.iter().any(|region| region == cx.region() || cx.healthy_peer(region).is_some()) {
                let writes = Footprint::Only(smallvec![entity]);
                let after = self.learner.last_relevant(self.applied(), cx.region(), &writes);
                line.holder = Some(Holder { place, given: now, after, until: None, has_delayed: false });
                cx.env.count(Event::Turn);
                self.let_read(cx, place, after);
            }
        }
        if let Some(holder) = line.holder.as_mut().filter(|it| it.place.is_far() && !it.has_delayed) {
            holder.has_delayed =
                self.queue.is_about_to_write(entity) || line.places.iter().any(|it| !it.is_far());
        }
        line.holder.is_some() || !line.places.is_empty() || now < line.rests_until
    }

    /// See [`Host::proposed`](crate::Host::proposed).
    pub fn proposed(&self, region: RegionId, after: Slot, reads: &Footprint) -> Option<Vec<Entry>> {
        let last = self.learner.last_relevant(after, region, reads);
        let entry = |slot| self.learner.entry(slot, self.learner.own_ballot(slot)?).cloned();
        (after.0 + 1..=last.0).map(Slot).map(entry).collect()
    }

    /// Sends this replica's clients elsewhere, since it no longer speaks for its region.
    pub(super) fn abandon_turns(&mut self, cx: &mut Cx) {
        for waiter in std::mem::take(&mut self.turns).waiting {
            cx.env.answer(waiter.ticket, Answer::Elsewhere);
        }
    }
}

impl Cx<'_> {
    /// Takes note of a sign that these entities are contended, and tells the other replicas.
    pub(crate) fn note_contention(&mut self, group: crate::GroupId, entities: &[u32]) {
        let now = self.now();
        let is_news = |entity: &u32| self.env.contention.is_news(now, group, *entity);
        let entities = Vec::from_iter(entities.iter().copied().filter(is_news));
        entities.iter().for_each(|&entity| self.env.contention.note(now, group, entity));
        for peer in self.replica.peers().filter(|_| !entities.is_empty()) {
            self.env.send(peer, crate::Message::Contended { group, entities: entities.clone() });
        }
    }
}
