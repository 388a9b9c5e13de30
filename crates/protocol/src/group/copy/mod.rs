//! What this replica's copy of a group is worth, and whether an answer may rest on it.
//!
//! Paxos decides the log, and owes this nothing. So the code here works on an [`OwnCopy`], through which it can look at the votes
//! and the fetches, but can neither vote, release nor propose.

mod choice;
mod confirm;
mod forecast;
mod held;
mod recheck;
mod undo;

use confirm::Confirmations;
pub(crate) use confirm::EXECUTIONS;
use forecast::Forecasts;
use held::Held;
pub(super) use held::HeldOutcome;
use undo::Undoing;

use super::catch_up::CatchUp;
use super::learner::Learner;
use super::{Group, IdleGroup};
use crate::context::Cx;
use crate::{Choice, Confirmed, GroupId, RegionSet, Slot};

/// What is under way about the copy.
#[derive(Clone, Debug, Default)]
pub(super) struct CopyState {
    pub confirmations: Confirmations,
    pub forecasts: Forecasts,
    pub held: Held,
    is_rechecking: bool,
    undoing: Option<Box<Undoing>>,
    /// While a job installs a state: the choice that the state goes back to.
    pub arriving_choice: Option<Choice>,
}

impl CopyState {
    /// Begins again for another group. One that has come to rest holds no answers.
    pub fn reset(&mut self) {
        let CopyState { confirmations, forecasts, held, is_rechecking, undoing, arriving_choice } = self;
        confirmations.reset();
        forecasts.reset();
        held.outcomes.shrink_to(4);
        (*is_rechecking, *undoing, *arriving_choice) = (false, None, None);
    }

    /// Whether the group stays in memory for evidence, although no answer may wait.
    pub fn awaits_evidence(&self) -> bool {
        self.confirmations.is_lingering() || self.is_rechecking
    }
}

/// A group's [`CopyState`], with as much of the group as that needs.
pub(crate) struct OwnCopy<'a> {
    id: GroupId,
    state: &'a mut IdleGroup,
    confirmations: &'a mut Confirmations,
    forecasts: &'a mut Forecasts,
    held: &'a mut Held,
    is_rechecking: &'a mut bool,
    undoing: &'a mut Option<Box<Undoing>>,
    arriving_choice: &'a mut Option<Choice>,
    learner: &'a Learner,
    catch_up: &'a CatchUp,
    /// As in [`Group::awaited`].
    awaited: RegionSet,
    /// Whether a client waits in the group for anything but a confirmation.
    has_clients: bool,
}

impl OwnCopy<'_> {
    fn applied(&self) -> Slot {
        self.state.head.applied
    }

    fn confirmed(&self) -> Slot {
        self.state.acceptor.confirmed.slot
    }

    fn is_stopped(&self, cx: &Cx) -> bool {
        cx.env.disputes.stop(self.id).is_some()
    }
}

/// Clients go to another region while the replica is out of good standing, or its copy is stopped, is being fetched at length, or
/// lacks slots that nobody can send.
fn may_answer(cx: &Cx, id: GroupId, catch_up: &CatchUp) -> bool {
    let is_behind = catch_up.is_transferring() || catch_up.is_stranded(cx);
    cx.replica.is_good() && cx.env.disputes.stop(id).is_none() && !is_behind
}

fn is_background(cx: &Cx, id: GroupId, catch_up: &CatchUp, has_clients: bool, it: &Confirmations) -> bool {
    let is_wanted = has_clients || cx.now() < it.wanted_until;
    !is_wanted && (cx.env.backlog.admitted.contains_key(&id) || catch_up.is_stranded(cx))
}

impl Group {
    #[inline]
    pub fn own_copy(&mut self) -> OwnCopy<'_> {
        let has_clients = self.has_unanswered();
        let Group { id, state, learner, catch_up, awaited, copy, .. } = self;
        let CopyState { confirmations, forecasts, held, is_rechecking, undoing, arriving_choice } = copy;
        let (id, awaited) = (*id, *awaited);
        OwnCopy {
            id,
            state,
            confirmations,
            forecasts,
            held,
            is_rechecking,
            undoing,
            arriving_choice,
            learner,
            catch_up,
            awaited,
            has_clients,
        }
    }

    pub(super) fn may_answer(&self, cx: &Cx) -> bool {
        may_answer(cx, self.id, &self.catch_up)
    }

    /// Whether the group is only part of the backlog, with no client waiting for it, here or at a peer.
    pub(super) fn is_background(&self, cx: &Cx) -> bool {
        is_background(cx, self.id, &self.catch_up, self.has_clients(), &self.copy.confirmations)
    }

    pub fn confirmation(&self) -> (Slot, bool) {
        self.state.confirmation()
    }

    pub fn settled(&self) -> Option<crate::Confirmed> {
        self.state.settled()
    }

    /// Whether a peer is known to have applied the next slot.
    pub fn is_outpaced(&self) -> bool {
        self.copy.confirmations.knows_of_more_than(self.applied()) || self.catch_up.is_transferring()
    }

    /// As in [`Confirmations::attested`].
    pub fn attested(&self, slot: Slot) -> Option<Confirmed> {
        self.copy.confirmations.attested(slot, self.state.acceptor.choice)
    }
}
