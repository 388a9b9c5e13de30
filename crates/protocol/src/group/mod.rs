//! One entity group, while something is under way in it. Each role has a file and a state of its own.

mod acceptor;
mod barred;
mod catch_up;
mod compare;
mod copy;
mod fence;
mod forwarded;
mod give_way;
mod heir;
mod inquiry;
mod learner;
mod missing;
mod placement;
mod proposer;
mod queue;
mod reach;
mod reads;
mod route;
mod tally;
mod transit;
mod turns;

use std::time::Duration;

use catch_up::CatchUp;
pub(crate) use compare::Compared;
use copy::CopyState;
pub(crate) use copy::EXECUTIONS;
use give_way::GivenWay;
use learner::Learner;
use placement::Usage;
pub(crate) use placement::{Applications, Habits};
use proposer::{Promised, Proposer};
use queue::{Queue, Requester};
use reads::Reads;
use route::Route;
use transit::Transit;
use turns::Turns;

use crate::context::Cx;
use crate::job::{Change, Work};
use crate::report::Event;
use crate::rules::Rule;
use crate::{
    AcceptorState, Answer, Ballot, Entry, Fetched, Footprint, Freshness, Grants, GroupId, GroupMessage, Head,
    HotGroup, IfAlone, Instant, NodeId, Provenance, ReadStamp, Recheck, RegionId, RegionSet, ReplicaStatus,
    Seq, Slot, Stored, Ticket, Turn, Txn, Vote,
};

/// How often everything that waits in a group is checked for having waited too long.
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// The same for a group that only waits in the backlog. A node that comes back has many thousands of those.
const REVIEW_IN_BACKLOG_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(crate) enum Input {
    Read(Ticket, Freshness, Footprint, ReadStamp),
    /// A read has been answered from the state after this slot, and waits to be given to its client.
    Confirm(Ticket, Slot, IfAlone),
    /// An operator has chosen this replica's copy.
    Chosen,
    /// An operator has given the group up, and this state is to take the place of what is lost.
    GivenUp(Box<crate::Page>),
    /// A peer has been sent this replica's state, which was not confirmed.
    Exported,
    /// This replica has stopped the group over a difference that nothing has decided yet.
    Undecided,
    /// How the copy that has applied this slot came to be.
    Examined(Slot, Option<Provenance>),
    /// The disk has executed the unconfirmed slots of an installed state, unless it could not.
    Rechecked(Option<Recheck>),
    /// A transaction, its client's region, and its deadline.
    Commit(Ticket, Txn, RegionId, Instant),
    /// A client is about to read a contended entity for update.
    TakeTurn(Ticket, Turn),
    /// That client will send no commit.
    LeaveTurn(Turn),
    /// A message from a peer that was in good standing when the message arrived.
    Message(NodeId, GroupMessage),
    /// This replica's own vote has entered its stream.
    Voted {
        slot: Slot,
        ballot: Ballot,
        decided: Slot,
        grants: Grants,
    },
    /// A summary says that the group has reached this slot.
    Mark(Slot),
    /// A summary says that a peer has promised this ballot.
    Promised(Ballot),
    /// What a peer holds of the group, for recovery.
    Copy(Stored),
    Fetched(NodeId, Fetched),
    /// What the job that began at this time has made, to fetch only what differs.
    Compared(Instant, Compared),
    /// These entries, which follow that slot, have proved to be the chosen ones.
    Proved(Slot, Vec<Entry>),
    Written(Change),
    /// A large message about the group is on its way between two replicas.
    Sending {
        is_to_here: bool,
    },
    /// This replica lost the lead while it was away, and has time now to take it back.
    TakeBack(Ballot),
    /// Time has passed, or a barrier has been passed, so something may have become possible.
    Poll,
}

impl Input {
    /// The ticket of the client that waits for an answer to it, if one does.
    pub fn ticket(&self) -> Option<Ticket> {
        match *self {
            Input::Read(ticket, ..)
            | Input::TakeTurn(ticket, _)
            | Input::Confirm(ticket, ..)
            | Input::Commit(ticket, ..) => Some(ticket),
            _ => None,
        }
    }

    /// The slot in which the input shows that somebody has voted, or 0.
    pub fn slot(&self) -> Slot {
        match self {
            Input::Mark(slot)
            | Input::Message(_, GroupMessage::Vote { slot, .. } | GroupMessage::Unsynced { slot }) => *slot,
            _ => Slot(0),
        }
    }
}

/// The whole state of a group in which nothing is under way.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IdleGroup {
    acceptor: AcceptorState,
    head: Head,
    provenance: Option<Provenance>,
    /// A recheck has agreed with this very copy. That outlasts the client for which it was made, since the next one might
    /// give up as soon. It is not saved. Script: confirm/a_recheck_outlasts_its_client
    is_rechecked: bool,
    /// The highest ballot that has been heard of. Its region is taken to lead.
    leader: Ballot,
    /// A peer has told of all that was proposed before this time, under that ballot or a lower one (`fence.rs`).
    told_until: Instant,
    usage: Usage,
    /// The batch that has the group's last record.
    written: Seq,
    /// The batch that has last changed the acceptor state's `choice`.
    choice_written: Seq,
}

impl IdleGroup {
    /// The state of a group that has just been read from the disk.
    pub fn loaded(stored: &Stored, habits: Habits) -> IdleGroup {
        let &Stored { acceptor, head, provenance, .. } = stored;
        let (is_rechecked, written, choice_written) = Default::default();
        IdleGroup {
            acceptor,
            head,
            provenance,
            is_rechecked,
            leader: acceptor.promise.max(head.ballot),
            told_until: Instant::default(),
            usage: Usage::resuming(habits),
            written,
            choice_written,
        }
    }

    pub fn written(&self) -> Seq {
        self.written
    }

    /// Handles the commonest inputs without waking the group, and returns whether it has. They are the two steps of a read
    /// under a lease, and the last votes and testimony on a slot that needs no more.
    pub fn try_handle(&mut self, cx: &mut Cx, input: &Input) -> bool {
        match *input {
            Input::Read(ticket, Freshness::Current | Freshness::Visiting, _, stamp) => {
                self.try_read(cx, ticket, stamp)
            }
            Input::Message(_, GroupMessage::Vote { slot, ballot, entry: None, forecast, .. }) => {
                let is_news = forecast.is_some() && slot > self.acceptor.confirmed.slot;
                slot <= self.head.applied && ballot <= self.leader && !is_news
            }
            Input::Message(_, GroupMessage::Promised { ballot }) => ballot <= self.acceptor.promise,
            Input::Confirm(ticket, slot, _) if self.is_confirmed(slot) => {
                cx.env.answer(ticket, Answer::Readable);
                true
            }
            Input::Message(_, GroupMessage::Testimony(it) | GroupMessage::Forecast { testimony: it, .. }) => {
                it.slot <= self.acceptor.confirmed.slot
            }
            _ => false,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Group {
    id: GroupId,
    state: IdleGroup,
    learner: Learner,
    proposer: Proposer,
    queue: Queue,
    reads: Reads,
    turns: Turns,
    copy: CopyState,
    /// The regions in which a client may wait for a slot that has been proposed since the group woke.
    awaited: RegionSet,
    catch_up: CatchUp,
    /// The votes that wait for the answer to a fetch, in order, each with what its request said to be decided.
    withheld: Vec<(Slot, Ballot, Slot)>,
    /// Set while the repair of this replica's copy is put off, because the group needs its vote.
    given_way: Option<GivenWay>,
    /// When a slot was last released, or there was last nothing to wait for.
    progressed: Instant,
    transit: Transit,
    pub next_review: Instant,
}

impl Group {
    pub fn wake(id: GroupId, state: IdleGroup, now: Instant) -> Group {
        Group {
            id,
            state,
            learner: Learner::new(state.head),
            proposer: Proposer::default(),
            queue: Queue::default(),
            reads: Reads::default(),
            turns: Turns::default(),
            copy: CopyState::default(),
            awaited: RegionSet::NONE,
            catch_up: CatchUp::default(),
            withheld: Vec::new(),
            given_way: None,
            progressed: now,
            transit: Transit::default(),
            next_review: now + REVIEW_EVERY,
        }
    }

    /// Makes a group that has come to rest into another one, as [`Group::wake`] would, without allocating.
    pub fn reuse(&mut self, id: GroupId, state: &IdleGroup, now: Instant) {
        let Group {
            id: own_id,
            state: own_state,
            learner,
            proposer,
            queue,
            reads,
            turns,
            copy,
            awaited,
            catch_up,
            withheld,
            given_way,
            progressed,
            transit,
            next_review,
        } = self;
        (*own_id, *own_state, *progressed, *next_review) = (id, *state, now, now + REVIEW_EVERY);
        learner.reset(state.head);
        copy.reset();
        (*transit, *turns, *awaited) = Default::default();
        (*proposer, *queue, *reads, *catch_up, *withheld, *given_way) = Default::default();
    }

    /// Takes up the undecided votes of a group that has just been read from the disk.
    pub fn restore_votes(&mut self, votes: &[Vote]) {
        self.learner.learn_of(self.state.acceptor.highest);
        votes.iter().for_each(|vote| self.learner.hold_own(vote));
    }

    /// The state to keep in the cache, if nothing is under way in the group.
    pub fn rest(&self) -> Option<&IdleGroup> {
        let is_settled = self.learner.heard <= self.state.head.applied && !self.learner.is_writing;
        let is_idle = !self.has_clients() && !self.proposer.is_campaigning() && !self.catch_up.is_repairing();
        (is_settled && is_idle && self.given_way.is_none() && !self.copy.awaits_evidence())
            .then_some(&self.state)
    }

    /// Whether the group can be dropped from memory without a later load missing something.
    pub fn is_on_disk(&self, synced: Seq) -> bool {
        !self.learner.is_writing && self.state.written <= synced
    }

    /// Prefetches what a vote on the next slot touches outside the group itself.
    pub fn prefetch_votes(&self) {
        self.learner.prefetch();
        self.copy.forecasts.prefetch();
    }

    pub fn heard(&self) -> Slot {
        self.learner.heard
    }

    /// The slot that a read of `footprint` in this region waits for, if it takes its horizon now.
    pub fn horizon(&self, region: crate::RegionId, footprint: &crate::Footprint) -> Slot {
        self.learner.last_relevant(self.applied(), region, footprint)
    }

    /// Whether all the slots that it has heard of, and not applied, are known to have no entry below that time.
    pub fn has_all_below(&self, time: u64) -> bool {
        self.learner.last_but_for(self.applied(), |entry| !entry.is_below(time)) <= self.applied()
    }

    /// The size of the entries that it holds while it waits for earlier slots to be fetched.
    pub fn bytes_held_behind_gap(&self) -> usize {
        if self.learner.has_missed_next() { self.learner.unreleased_bytes() } else { 0 }
    }

    /// The size of the released entries that wait for the disk, and for nothing else.
    pub fn bytes_being_applied(&self) -> usize {
        if self.learner.is_applying() { self.learner.ready_bytes } else { 0 }
    }

    /// The project that the group belongs to, if a released write that waits for the disk shows that.
    pub fn owner(&self) -> Option<crate::Tenant> {
        self.learner.ready.iter().flat_map(|entry| entry.txns.iter()).find_map(|txn| txn.owner())
    }

    pub fn awaits_long_apply(&self) -> bool {
        self.learner.needs_long_apply
    }

    pub fn applied(&self) -> Slot {
        self.state.head.applied
    }

    /// The head of all that the disk answers for as decided, whether or not it has been applied.
    pub fn decided(&self) -> Head {
        self.state.acceptor.decided_beyond(self.state.head)
    }

    pub fn has_clients(&self) -> bool {
        self.has_unanswered() || !self.copy.held.is_empty()
    }

    /// Whether a client waits for anything but a confirmation.
    fn has_unanswered(&self) -> bool {
        !self.queue.is_empty() || !self.reads.is_empty() || !self.turns.is_empty()
    }

    /// Whether a client waits for something that time alone may bring, even while all links are healthy.
    pub fn awaits_timer(&self) -> bool {
        (!self.queue.is_empty() || !self.reads.is_empty())
            && (self.reads.await_a_timer()
                || !(self.queue.is_empty() || self.queue.is_all_sent_to(self.state.leader))
                || self.learner.is_waiting_out()
                || self.learner.has_missed_next())
    }

    /// Whether the replicas differ. This one then goes on voting and applying, but answers no reads and gives
    /// no outcomes.
    fn is_stopped(&self, cx: &Cx) -> bool {
        cx.env.disputes.stop(self.id).is_some()
    }

    fn is_leading(&self, cx: &Cx) -> bool {
        let AcceptorState { promise, leading, .. } = self.state.acceptor;
        let is_own = promise.incarnation == cx.replica.incarnation(cx.region())
            || Rule::RecoveryEndsLeadership.is_off();
        let has_prepared =
            leading || (Rule::LeadOnlyAfterPrepare.is_off() && !self.proposer.is_campaigning());
        has_prepared
            && is_own
            && promise.region == cx.region()
            && promise == self.state.leader
            && promise.round > 0
    }

    pub fn handle(&mut self, cx: &mut Cx, input: Input) {
        let is_good = cx.replica.is_good();
        match input {
            Input::Read(ticket, freshness, footprint, stamp) => {
                self.on_read(cx, ticket, freshness, footprint, stamp)
            }
            Input::Commit(ticket, txn, origin, deadline) => {
                self.on_txn(cx, Requester::Client(ticket), txn, origin, deadline)
            }
            Input::Confirm(ticket, slot, if_alone) => self.own_copy().on_confirm(cx, ticket, slot, if_alone),
            Input::Chosen => self.own_copy().on_chosen(cx),
            Input::GivenUp(page) => self.on_given_up(cx, page),
            Input::Exported if is_good => self.own_copy().seek_confirmation(cx),
            Input::Undecided if is_good => {
                self.own_copy().seek_confirmation(cx);
                self.own_copy().recheck_if_useful(cx);
            }
            Input::Examined(slot, provenance) => self.own_copy().on_examined(cx, slot, provenance),
            Input::Rechecked(recheck) => self.own_copy().on_rechecked(cx, recheck),
            Input::TakeTurn(ticket, turn) => self.on_take_turn(cx, ticket, turn),
            Input::LeaveTurn(turn) => self.on_leave_turn(cx, turn),
            Input::Message(peer, message) if is_good => self.on_message(cx, peer, message),
            Input::Voted { slot, ballot, decided, grants } => {
                self.learner.count(cx.env, cx.region(), slot, ballot, decided, grants)
            }
            Input::Mark(slot) => self.learner.learn_of(slot),
            Input::Promised(ballot) => self.adopt_promise(cx, ballot),
            Input::Copy(stored) if !is_good => self.merge_copy(cx, stored),
            Input::Fetched(peer, fetched) => self.on_fetched(cx, peer, fetched),
            Input::Compared(began, compared) => self.on_compared(cx, began, compared),
            Input::Proved(after, entries) => self.take_released(cx, after, entries, Event::ProvedByDigest),
            Input::Written(change) => self.on_written(cx, change),
            Input::Sending { is_to_here } => self.transit.note(cx.now(), is_to_here),
            Input::TakeBack(lost) if is_good => self.on_take_back(cx, lost),
            Input::Message(..)
            | Input::Copy(_)
            | Input::TakeBack(_)
            | Input::Exported
            | Input::Undecided
            | Input::Poll => {}
        }
    }

    fn on_message(&mut self, cx: &mut Cx, peer: NodeId, message: GroupMessage) {
        match message {
            GroupMessage::Prepare { ballot, released } => {
                self.on_prepare(cx, peer, ballot, released, Slot(0))
            }
            GroupMessage::PrepareNoting { ballot, released, slot } => {
                self.on_prepare(cx, peer, ballot, released, slot)
            }
            GroupMessage::Promise { ballot, released, head, votes } => self.on_promise(
                cx,
                ballot,
                released,
                Promised { from: peer, head, votes, notes: Default::default() },
            ),
            GroupMessage::PromiseNoting { ballot, released, head, votes, notes } => {
                self.on_promise(cx, ballot, released, Promised { from: peer, head, votes, notes: *notes })
            }
            GroupMessage::Promised { ballot } => self.adopt_promise(cx, ballot),
            GroupMessage::AskProposals { leader, sent } => {
                self.hear_ballot(cx, leader);
                self.on_ask_proposals(cx, peer, sent);
            }
            GroupMessage::Proposals { leader, last, until } => self.on_proposals(cx, leader, last, until),
            GroupMessage::AskHorizon { token } => self.on_ask_horizon(cx, peer, token),
            GroupMessage::Horizon { token, leader, last } => self.on_horizon(cx, peer, token, leader, last),
            GroupMessage::Unsynced { slot } => self.learner.learn_of(slot),
            GroupMessage::AskEntry { slot, ballot } => self.on_ask_entry(cx, peer, slot, ballot),
            GroupMessage::Entry(vote) => self.proposer.on_entry(&vote),
            GroupMessage::Vote { slot, ballot, decided, grants, entry, forecast, awaited } => {
                self.hear_ballot(cx, ballot);
                forecast
                    .into_iter()
                    .for_each(|forecast| self.own_copy().on_forecast(cx, peer.region, ballot, forecast));
                self.learner.count(cx.env, peer.region, slot, ballot, decided, grants);
                if let Some(entry) = entry {
                    self.awaited = self.awaited.union(awaited);
                    self.on_accept(cx, peer, Vote { slot, ballot, entry }, decided);
                }
            }
            GroupMessage::Accept { slot, ballot, decided, entry } => {
                self.awaited = cx.quorum().all();
                self.on_accept(cx, peer, Vote { slot, ballot, entry }, decided)
            }
            GroupMessage::AcceptForwarded { slot, ballot, decided, entry, awaited } => {
                self.awaited = self.awaited.union(awaited);
                self.on_accept_forwarded(cx, peer, slot, ballot, decided, (entry, 0))
            }
            GroupMessage::AcceptForwardedAbove { slot, ballot, decided, entry, awaited, floor } => {
                self.awaited = self.awaited.union(awaited);
                self.on_accept_forwarded(cx, peer, slot, ballot, decided, (entry, floor))
            }
            GroupMessage::Barred { slot, ballot, floor } => self.on_barred(cx, peer, slot, ballot, floor),
            GroupMessage::Insist { slot, ballot, decided } => self.on_insist(cx, slot, ballot, decided),
            GroupMessage::AskAgain { slot, ballot } => self.on_ask_again(cx, peer, slot, ballot),
            GroupMessage::Refuse { promise } => self.hear_ballot(cx, promise),
            GroupMessage::Decided { slot } => self.hear_decided(peer, slot),
            // Script: clocks/a_forward_from_before_a_standstill_is_dropped
            GroupMessage::Forward { standstills, .. }
                if standstills != cx.env.links.standstills && !Rule::StandstillEndsForwards.is_off() =>
            {
                cx.env.count(Event::TooLate)
            }
            GroupMessage::Forward { txn, leader, serial, deadline, .. } => {
                self.hear_ballot(cx, leader);
                if leader < self.state.leader && self.state.leader.region != cx.region() {
                    // See `return_forwards`.
                    return cx.tell(peer, self.id, GroupMessage::Refuse { promise: self.state.leader });
                }
                self.on_txn(cx, Requester::Peer(peer, serial), txn, peer.region, deadline);
            }
            GroupMessage::Outcome { id, outcome } => self.on_outcome(cx, id, outcome),
            GroupMessage::Shed { id, serial } => self.on_shed(cx, peer, id, serial),
            GroupMessage::Fill { slot, leader } => {
                self.hear_ballot(cx, leader);
                self.on_fill(cx, peer, slot);
            }
            GroupMessage::Interest { reads, for_update } => {
                self.on_interest(cx, peer.region, reads, for_update)
            }
            GroupMessage::AskTurn { .. }
            | GroupMessage::AskDistantTurn { .. }
            | GroupMessage::GiveTurn { .. }
            | GroupMessage::LeaveTurn { .. } => self.on_turn_message(cx, peer, message),
            GroupMessage::Invite { leader } => self.on_invite(cx, leader),
            GroupMessage::Testimony(testimony) => {
                if self.own_copy().on_testimony(cx, peer, testimony) && testimony.slot > self.learner.heard {
                    self.hear_decided(peer, testimony.slot);
                }
            }
            GroupMessage::Forecast { ballot, testimony } => {
                self.own_copy().on_forecast(cx, peer.region, ballot, testimony)
            }
            GroupMessage::AskTestimony { slot } => {
                self.hear_decided(peer, slot);
                self.own_copy().on_ask_testimony(cx, peer, slot);
            }
            GroupMessage::Abstain => self.own_copy().on_abstain(cx, peer),
        }
    }

    fn hear_ballot(&mut self, cx: &mut Cx, ballot: Ballot) {
        if ballot > self.state.leader {
            self.stand_back_if_stuck(cx);
            self.note_if_ousted(cx);
            self.follow(ballot);
            self.progressed = cx.now();
            self.proposer.outbid(cx);
            self.return_forwards(cx);
        }
    }

    /// Whether the input is a vote that can only add to a tally, under the leader that the group knows already.
    pub fn is_ordinary_vote(&self, input: &Input) -> bool {
        let (Input::Voted { slot, ballot, .. }
        | Input::Message(_, GroupMessage::Vote { slot, ballot, entry: None, .. })) = *input
        else {
            return false;
        };
        ballot == self.state.leader && slot > self.applied()
    }

    /// Whether an ordinary vote has left nothing for [`Group::advance`] to do, as most of a slot's votes do.
    pub fn awaits_more_votes(&self, cx: &Cx) -> bool {
        self.learner.lacks_a_majority(cx)
            && !self.queue.has_unsent()
            && !self.state.usage.has_changed
            && cx.now() < self.next_review
    }

    /// Does all that has become possible. It runs after every input, so it must be cheap when that is
    /// nothing.
    pub fn advance(&mut self, cx: &mut Cx, is_poll: bool) {
        if cx.replica.status == ReplicaStatus::Superseded {
            return;
        }
        let is_review = self.next_review <= cx.now();
        if is_review {
            self.next_review = cx.now() + REVIEW_EVERY;
            self.expire_reads(cx);
            self.expire_txns(cx);
            self.own_copy().expire_held(cx);
        }
        self.own_copy().advance(cx);
        let sources = self.repair_sources(cx);
        self.catch_up.repair_from(sources);
        self.release(cx);
        self.write_next(cx);
        if cx.replica.is_good() {
            self.cast_withheld(cx);
            self.advance_reads(cx);
            self.place(cx);
            self.end_overdue_turns(cx);
            self.lead_or_follow(cx, is_poll, is_review);
            if let Some(outlook) = self.own_copy().next_outlook(cx) {
                cx.env.start(Work::Forecast(outlook));
                self.learner.is_writing = true;
            }
            self.advance_turns(cx);
        }
        self.fetch_if_behind(cx);
        self.review_stranding(cx);
        if !self.only_awaits_backlog() {
            self.next_review = self.next_review.min(cx.now() + REVIEW_EVERY);
        } else if is_poll {
            self.next_review = cx.now() + REVIEW_IN_BACKLOG_EVERY;
        }
        if self.learner.heard <= self.learner.released.applied
            && self.queue.is_empty()
            && !self.reads.are_in_doubt()
        {
            self.progressed = cx.now();
        }
    }

    fn lead_or_follow(&mut self, cx: &mut Cx, is_poll: bool, is_review: bool) {
        let has_work = self.proposer.has_work(self.learner.released.applied);
        let needs_leader = !self.queue.is_empty() || has_work;
        self.advance_campaign(cx, needs_leader);
        self.test_doubt(cx);
        // Once everything has been sent, only a poll need check that the route is still the best.
        if needs_leader && (has_work || is_poll || is_review || !self.queue.is_all_sent_to(self.state.leader))
        {
            self.inherit(cx);
            let route = self.route(cx);
            self.requeue_lost(cx, route, is_review);
            match route {
                Route::Propose => self.propose(cx),
                Route::Campaign => {
                    self.campaign(cx);
                    // Script: basics/one_region_wins_and_proposes_at_once
                    if self.is_leading(cx) {
                        self.propose(cx);
                    }
                }
                Route::Via(peer) => self.forward(cx, peer),
                Route::Wait => {}
            }
        }
        if self.learner.heard > self.learner.released.applied && self.is_leading(cx) {
            self.resend(cx);
        }
    }

    /// Forgets what was heard from these regions, whose replicas have new holders. If this node's own region
    /// is among them, its status has changed, and it gives up whatever it was doing for clients.
    pub fn forget(&mut self, cx: &mut Cx, regions: RegionSet) {
        self.withheld.clear();
        for region in regions.iter() {
            self.copy.confirmations.set_testified(region, Slot(0));
            self.copy.forecasts.forget_peer(region);
        }
        if !Rule::ForgetSuperseded.is_off() {
            self.learner.forget_votes(regions);
            self.proposer.forget_promises(regions);
        }
        if regions.contains(cx.region()) {
            self.proposer = Proposer::default();
            self.progressed = cx.now();
            self.reads.send_elsewhere(cx);
            self.abandon_txns(cx);
            self.abandon_turns(cx);
            self.own_copy().drop_held(cx);
        }
    }

    pub fn hot_report(&self, now: Instant) -> Option<HotGroup> {
        let IdleGroup { leader, head, usage, .. } = self.state;
        usage.is_hot(now).then(|| HotGroup {
            group: self.id,
            waiting: self.queue.len(),
            leader: leader.region,
            lease_regions: head.lease_regions,
        })
    }
}
