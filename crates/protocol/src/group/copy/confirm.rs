//! No answer rests on one replica's execution alone. An outcome or a read waits until its slot is *confirmed*.
//!
//! Each replica tells its peers the digest of what it applies, as [`Testimony`], with its vote if it can (`forecast.rs`). A digest is
//! a running hash, so two copies that agree after a slot agree on all that came before. A replica takes its own copy for confirmed up to a
//! slot in any of these cases:
//!
//! - A majority has that digest, and two of those replicas executed the slots themselves. The second execution shows
//!   that it is no one's mistake, and the majority leaves too few witnesses for a repair to take it back.
//! - Two executions agree, none is known to differ, and a third replica abstains, because it is being repaired or copied,
//!   or cannot load the group.
//! - A peer with that digest knows it to be confirmed, or an operator has chosen this copy.
//!
//! A replica that has installed a state counts as having executed its slots once it has rechecked it (`recheck.rs`).
//!
//! The confirmed slot is saved lazily with the acceptor state, so a quiet group needs no message however long ago it was
//! written. Whatever has been lost or forgotten is asked for again once an answer waits for it.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;

use super::{OwnCopy, is_background};
use crate::context::Cx;
use crate::group::IdleGroup;
use crate::report::Event;
use crate::rules::Rule;
use crate::{
    Choice, Confirmed, Digest, GroupId, GroupMessage, History, Instant, MAX_REGIONS, NodeId, Provenance,
    Record, RegionId, ReplicaStatus, Slot, Testimony,
};

/// How many independent executions must agree. In a cluster of one region, nothing checks the only one.
pub(crate) const EXECUTIONS: usize = 2;
/// Testimony comes unasked, so a replica asks only once it has had none of use for this long.
const ASK_AFTER: Duration = Duration::from_millis(200);
/// A group for which no answer waits stays in memory this long for testimony. A peer's question or abstention holds as long.
const PATIENCE: Duration = Duration::from_secs(1);
/// Testimony on slots that have yet to be applied here is dropped beyond this.
const MAX_AHEAD: usize = 512;

/// The evidence on the slots that are not confirmed yet.
#[derive(Clone, Debug, Default)]
pub(in crate::group) struct Confirmations {
    /// The digest before each of the last slots that were applied, oldest first.
    digests_before: VecDeque<Digest>,
    /// The peers that have testified or abstained.
    witnesses: SmallVec<[Witness; 4]>,
    /// Testimony on a state that this replica has yet to reach.
    ahead: Vec<(RegionId, Testimony)>,
    ask_at: Instant,
    /// Whether the peers have been asked since the last progress.
    has_asked: bool,
    /// Until then the group stays in memory for testimony, although no answer may wait.
    lingers_until: Option<Instant>,
    /// Whether the peers are to be told of the next confirmation.
    is_to_be_shared: bool,
    /// Until then a peer's client waits for this replica to catch up.
    pub wanted_until: Instant,
}

/// What one peer has said.
#[derive(Clone, Debug, Default)]
struct Witness {
    region: RegionId,
    /// Its newest testimony that has matched this copy.
    agreed: Option<Testimony>,
    /// The slot of its last testimony, if that has not matched this copy, and the slot has not been confirmed since.
    contradicted: Option<Slot>,
    /// The slot of its last testimony, unless it has had nothing to send since.
    testified: Slot,
    /// Until when its abstention holds.
    abstains_until: Instant,
}

impl Confirmations {
    /// Begins again for another group, and keeps a little of its memory.
    pub fn reset(&mut self) {
        let mut digests_before = std::mem::take(&mut self.digests_before);
        digests_before.clear();
        digests_before.shrink_to(4);
        *self = Confirmations { digests_before, ..Confirmations::default() };
    }

    pub fn is_lingering(&self) -> bool {
        self.lingers_until.is_some()
    }

    /// Whether a peer is known to have applied a later slot than that.
    pub fn knows_of_more_than(&self, applied: Slot) -> bool {
        let testified = self.witnesses.iter().map(|it| it.testified);
        testified.chain(self.ahead.iter().map(|(_, it)| it.slot)).any(|slot| slot > applied)
    }

    /// The state after that slot, if a peer knows it to be confirmed. A choice of an operator's that is news here has to
    /// be saved before the rows rest on it.
    pub fn attested(&self, slot: Slot, choice: Choice) -> Option<Confirmed> {
        let attests =
            |it: &&Testimony| it.slot == slot && it.confirmed >= slot && it.choice.is_same_as(choice);
        let testimony = self.ahead.iter().map(|(_, it)| it).find(attests)?;
        Some(Confirmed { slot, digest: testimony.digest })
    }

    /// The testimony on states that this replica has yet to reach.
    pub(super) fn ahead(&self) -> impl Iterator<Item = &(RegionId, Testimony)> {
        self.ahead.iter()
    }

    fn is_contradicted(&self) -> bool {
        self.witnesses.iter().any(|it| it.contradicted.is_some())
    }

    fn witness(&mut self, region: RegionId) -> &mut Witness {
        let index = self.witnesses.iter().position(|it| it.region == region).unwrap_or_else(|| {
            self.witnesses.push(Witness { region, ..Witness::default() });
            self.witnesses.len() - 1
        });
        &mut self.witnesses[index]
    }

    /// The slot of that peer's last testimony, unless it has had nothing to send since.
    pub fn testified(&self, region: RegionId) -> Slot {
        self.witnesses.iter().find(|it| it.region == region).map_or(Slot(0), |it| it.testified)
    }

    pub fn set_testified(&mut self, region: RegionId, slot: Slot) {
        self.witness(region).testified = slot;
    }

    /// That peer has applied at least that slot.
    pub fn note_reached(&mut self, region: RegionId, slot: Slot) {
        let testified = &mut self.witness(region).testified;
        *testified = slot.max(*testified);
    }

    pub fn note_wanted(&mut self, now: Instant) {
        self.wanted_until = now + PATIENCE;
    }
}

impl IdleGroup {
    /// Whether what this replica's disk showed at that slot may be given to a client. A state from before the last
    /// install was another copy's.
    pub fn is_confirmed(&self, slot: Slot) -> bool {
        let is_this_copy = self.provenance.is_some_and(|it| it.installed <= slot);
        (is_this_copy && slot <= self.acceptor.confirmed.slot) || Rule::AnswersAreConfirmed.is_off()
    }

    /// A copy that is to be replaced gives none.
    pub fn testimony_for_peers(&self, cx: &Cx, id: GroupId) -> Option<Testimony> {
        self.testimony().filter(|_| !cx.env.disputes.is_condemned(id))
    }

    fn testimony(&self) -> Option<Testimony> {
        let mut copy = self.provenance?;
        // The slots that the recheck has left out had been confirmed before.
        if self.is_rechecked {
            copy.installed = Slot(0);
        }
        Some(Testimony::new(self.head.applied, copy, self.acceptor.confirmed.slot, self.acceptor))
    }

    /// The last slot that is confirmed, and whether that is the last that has been applied.
    pub fn confirmation(&self) -> (Slot, bool) {
        (self.acceptor.confirmed.slot, self.acceptor.confirmed.slot >= self.head.applied)
    }

    /// That slot with its digest, if it is the last.
    pub fn settled(&self) -> Option<Confirmed> {
        self.confirmation().1.then_some(self.acceptor.confirmed)
    }
}

impl OwnCopy<'_> {
    /// Votes have released a slot, so the peers are about to testify by themselves.
    pub fn expect_testimony(&mut self, cx: &Cx) {
        if self.held.is_empty() {
            self.confirmations.ask_at = cx.now() + cx.env.patience(ASK_AFTER);
        }
    }

    pub(super) fn review_lingering(&mut self, cx: &Cx) {
        let is_complete = self.confirmed() >= self.applied() && self.confirmations.ahead.is_empty();
        self.confirmations.lingers_until.take_if(|until| is_complete || *until <= cx.now());
    }

    /// An answer waits for testimony.
    pub(super) fn ask_if_due(&mut self, cx: &mut Cx) {
        let it = &mut *self.confirmations;
        if it.ask_at <= cx.now() {
            (it.ask_at, it.has_asked) = (cx.now() + cx.env.patience(ASK_AFTER), true);
            self.ask_for_testimony(cx);
            self.recheck_if_useful(cx);
        }
    }

    pub(super) fn digest_after(&self, slot: Slot) -> Option<Digest> {
        match self.applied().0.checked_sub(slot.0)? {
            0 => Some(self.state.provenance?.digest),
            back => self.confirmations.digests_before.iter().nth_back(back as usize - 1).copied(),
        }
    }

    /// Takes note of the slots that have just been executed here, and tells the peers.
    pub fn note_executed(&mut self, cx: &mut Cx, digests_before: Vec<Digest>, digest: Digest) {
        let first = digests_before.first().copied();
        // The disk has mended a damaged copy, and does not vouch for the slots that it had passed over.
        if self.state.provenance.map(|it| it.digest) != first {
            let installed = Slot(self.applied().0 - digests_before.len() as u64);
            self.forget_copy(cx, Some(Provenance { digest, installed }));
        }
        self.state.provenance.iter_mut().for_each(|it| it.digest = digest);
        let kept = &mut self.confirmations.digests_before;
        kept.extend(digests_before);
        let useful = self.state.head.applied.since(self.state.acceptor.confirmed.slot) as usize;
        kept.drain(..kept.len().saturating_sub(useful.min(History::MAX_DIGESTS)));
        let is_foretold = self.forecasts.note_applied(self.applied(), digest);
        self.testify(cx, is_foretold);
    }

    /// The copy has been replaced, or has become unreadable.
    pub fn note_replaced(&mut self, cx: &mut Cx, provenance: Option<Provenance>) {
        self.forget_copy(cx, provenance);
        self.testify(cx, false);
    }

    /// The disk has been asked about a copy that it has mended.
    pub fn on_examined(&mut self, cx: &mut Cx, slot: Slot, provenance: Option<Provenance>) {
        if self.state.provenance.is_none() && slot == self.applied() {
            self.note_replaced(cx, provenance);
        }
    }

    /// Nothing that was known of one copy holds for the next. Script: confirm/a_confirmation_does_not_outlive_its_copy
    fn forget_copy(&mut self, cx: &mut Cx, provenance: Option<Provenance>) {
        self.state.provenance = provenance;
        // A damaged copy answers nothing, and may turn out to be the confirmed one once it can be read again.
        // Script: damage/a_copy_that_can_be_read_again_is_still_confirmed
        let confirmed = self.state.acceptor.confirmed;
        let may_hold =
            provenance.is_none_or(|it| confirmed == Confirmed { slot: self.applied(), digest: it.digest });
        if !may_hold && !Rule::ConfirmationEndsWithItsCopy.is_off() {
            self.state.acceptor.confirmed = Confirmed::default();
        }
        let it = &mut self.confirmations;
        it.witnesses.iter_mut().for_each(|it| (it.agreed, it.contradicted) = (None, None));
        (it.ask_at, self.state.is_rechecked) = Default::default();
        it.digests_before.clear();
        self.forecasts.forget_own();
        *self.undoing = None;
        cx.env.disputes.forget_failed_recheck(self.id);
        self.drop_held(cx);
    }

    /// Weighs the testimony that has waited for the state that this replica now has, and gives its own unless it has
    /// foretold that. A replica that catches up on millions of groups gives none unless it is asked.
    fn testify(&mut self, cx: &mut Cx, is_foretold: bool) {
        let (applied, mut ahead) = (self.applied(), std::mem::take(&mut self.confirmations.ahead));
        for (region, testimony) in ahead.extract_if(.., |(_, it)| it.slot <= applied) {
            self.compare(cx, region, testimony);
        }
        self.confirmations.ahead = ahead;
        self.compare_forecasts(cx);
        self.weigh(cx);
        if let Some(testimony) = self.state.testimony_for_peers(cx, self.id)
            && !is_background(
                cx,
                self.id,
                self.catch_up,
                self.has_clients || !self.held.is_empty(),
                self.confirmations,
            )
        {
            self.confirmations.lingers_until = Some(cx.now() + PATIENCE);
            if !is_foretold {
                self.tell_all(cx, testimony);
            }
        }
    }

    /// This replica's testimony is worth more than when it last gave it.
    pub(super) fn testify_anew(&mut self, cx: &mut Cx) {
        self.confirmations.lingers_until = Some(cx.now() + PATIENCE);
        self.weigh(cx);
        self.state
            .testimony_for_peers(cx, self.id)
            .into_iter()
            .for_each(|testimony| self.tell_all(cx, testimony));
    }

    /// A peer has applied that slot, and an answer there waits for it.
    pub fn on_ask_testimony(&mut self, cx: &mut Cx, peer: NodeId, slot: Slot) {
        if slot > self.applied() {
            self.confirmations.note_wanted(cx.now());
        }
        // Script: confirm/two_executions_are_enough_while_a_third_copy_is_repaired
        let is_out = self.catch_up.is_transferring() || self.catch_up.is_stranded(cx);
        let own = self.state.testimony_for_peers(cx, self.id).filter(|it| it.slot >= slot || !is_out);
        cx.tell(peer, self.id, own.map_or(GroupMessage::Abstain, GroupMessage::Testimony));
        if own.is_some() {
            self.recheck_if_useful(cx);
        }
    }

    /// Has the state confirmed although no answer waits. That spares its copies a recheck, and can end a stop.
    /// Scripts: confirm/a_state_that_is_copied_gets_confirmed, divergence/a_stopped_group_gets_its_copies_confirmed
    pub fn seek_confirmation(&mut self, cx: &mut Cx) {
        if self.confirmed() < self.applied() {
            self.confirmations.is_to_be_shared = true;
            self.confirmations.lingers_until = Some(cx.now() + PATIENCE);
            self.ask_for_testimony(cx);
        }
    }

    pub(super) fn ask_for_testimony(&self, cx: &mut Cx) {
        cx.env.count(Event::TestimonyAsked);
        for peer in cx.replica.peers() {
            if cx.env.is_reachable(peer) {
                let question = GroupMessage::AskTestimony { slot: self.applied() };
                cx.env.send(peer, crate::Message::Group(self.id, question));
            }
        }
    }

    pub(super) fn tell_all(&self, cx: &mut Cx, testimony: Testimony) {
        cx.env.count(Event::Testified);
        for peer in cx.replica.peers() {
            cx.env.send(peer, crate::Message::Group(self.id, GroupMessage::Testimony(testimony)));
        }
    }

    pub fn on_abstain(&mut self, cx: &mut Cx, peer: NodeId) {
        self.confirmations.witness(peer.region).abstains_until = cx.now() + PATIENCE;
        self.weigh(cx);
    }

    /// Returns whether this replica has asked for it, and has yet to get there. A peer speaks only of its head.
    pub fn on_testimony(&mut self, cx: &mut Cx, peer: NodeId, testimony: Testimony) -> bool {
        self.confirmations.set_testified(peer.region, testimony.slot);
        if testimony.slot <= self.applied() {
            self.compare(cx, peer.region, testimony);
            self.weigh(cx);
            return false;
        }
        self.keep_for_later(peer, Some(testimony));
        self.confirmations.lingers_until = Some(cx.now() + PATIENCE);
        self.confirmations.has_asked
    }

    /// Keeps testimony until the next change of this replica's copy.
    pub fn keep_for_later(&mut self, peer: NodeId, testimony: Option<Testimony>) {
        let (next, ahead) = (self.applied().next(), &mut self.confirmations.ahead);
        // The next entry may be waiting for it.
        if let Some(item) = testimony.map(|it| (peer.region, it))
            && ahead.len() < if item.1.slot == next { 2 * MAX_AHEAD } else { MAX_AHEAD }
            && !ahead.contains(&item)
        {
            ahead.push(item);
        }
    }

    pub(super) fn compare(&mut self, cx: &mut Cx, region: RegionId, testimony: Testimony) {
        let Some(own) = self.digest_after(testimony.slot) else { return };
        let Witness { agreed, contradicted, .. } = self.confirmations.witness(region);
        if own == testimony.digest {
            *contradicted = None;
            *agreed = Some(agreed.filter(|it| it.slot > testimony.slot).unwrap_or(testimony));
            return;
        }
        *contradicted = Some(testimony.slot);
        // The digests that are sent every second may have been lost in a restart.
        if self.confirmations.has_asked {
            cx.env.dispute(cx.replica, self.id);
        }
    }

    /// Confirms as much as the evidence allows.
    pub(super) fn weigh(&mut self, cx: &mut Cx) {
        let it = &self.confirmations;
        let (own, region) = (self.state.testimony(), cx.region());
        let peers = it.witnesses.iter().filter(|it| it.region != region);
        let all = || peers.clone().filter_map(|it| it.agreed.as_ref()).chain(&own);
        // The last slot on which so many of the replicas agree that executed all after `executed`, if that is given.
        let reached = |count: usize, executed: Option<Slot>| {
            let counts = |it: &&Testimony| executed.is_none_or(|slot| it.installed <= slot);
            let mut slots: SmallVec<[Slot; MAX_REGIONS]> = all().filter(counts).map(|it| it.slot).collect();
            slots.sort_unstable();
            slots.len().checked_sub(count).map_or(Slot(0), |index| slots[index])
        };
        let has_abstention =
            it.witnesses.iter().any(|it| cx.now() < it.abstains_until) && !it.is_contradicted();
        let held = reached(cx.quorum().majority() - usize::from(has_abstention), None);
        let mut slot = all().map(|it| it.confirmed).fold(Slot(0), Slot::max);
        // Script: confirm/copies_confirm_nothing
        let executions = EXECUTIONS.min(cx.quorum().count());
        let witnessed = |slot| reached(executions, Some(slot).filter(|_| !Rule::CopiesDoNotConfirm.is_off()));
        while held.min(witnessed(slot)) > slot {
            slot = held.min(witnessed(slot));
        }
        if slot > self.confirmed() {
            let assumed = all().map(|it| it.assumed).fold(Slot(0), Slot::max);
            let choice = all().map(|it| it.choice).fold(self.state.acceptor.choice, Choice::max);
            self.assume(assumed);
            // Script: divergence/a_doubt_about_a_choice_ends_with_the_next_writes
            self.note_choice(cx, self.digest_after(slot).map_or(choice, |it| choice.settled_by(slot, it)));
        }
        self.confirm(cx, slot);
    }

    /// The next confirmation may rest on an operator's choice up to that slot.
    pub(super) fn assume(&mut self, slot: Slot) {
        if slot > self.confirmed() {
            self.state.acceptor.assumed = self.state.acceptor.assumed.max(slot);
        }
    }

    /// An operator has chosen this copy.
    pub fn on_chosen(&mut self, cx: &mut Cx) {
        if let Some(copy) = self.state.provenance {
            self.note_choice(cx, Choice::of(self.applied(), copy.digest));
            self.assume(self.applied());
            self.confirm(cx, self.applied());
        }
    }

    fn confirm(&mut self, cx: &mut Cx, slot: Slot) {
        if slot <= self.confirmed() || cx.replica.status == ReplicaStatus::Superseded {
            return;
        }
        let digest = self.digest_after(slot).unwrap_or_default();
        self.state.acceptor.confirmed = Confirmed { slot, digest };
        (self.confirmations.ask_at, self.confirmations.has_asked) =
            (cx.now() + cx.env.patience(ASK_AFTER), false);
        // Two other executions have shown that it was the recheck which went wrong.
        if self.state.provenance.is_some_and(|it| it.installed <= slot) {
            cx.env.disputes.forget_failed_recheck(self.id);
        }
        // A peer that has differed from what is now confirmed has said nothing about later slots.
        self.confirmations.witnesses.iter_mut().for_each(|it| _ = it.contradicted.take_if(|it| *it <= slot));
        self.state.written = cx.env.writer.open();
        cx.env.writer.write_lazily(Record::AcceptorState(self.id, self.state.acceptor));
        if std::mem::take(&mut self.confirmations.is_to_be_shared)
            && let Some(testimony) = self.state.testimony_for_peers(cx, self.id)
        {
            self.tell_all(cx, testimony);
        }
    }
}
