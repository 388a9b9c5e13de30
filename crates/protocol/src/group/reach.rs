//! Slots that lie too far beyond the end of the log for any sound vote to be in them.
//!
//! Nobody proposes in a slot unless it knows that the log is decided to within [`reach`](crate::Settings::reach) of it. So
//! if a campaign finds a slot in which its majority has no vote, nothing that far beyond it has been chosen at a lower ballot.
//! Word of such a slot comes from a flipped bit, and would keep the group busy for ever. Each replica that has had such word
//! therefore campaigns once, and then forgets it. `docs/protocol.md` has the argument.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Group;
use crate::context::{Cx, Env};
use crate::report::Event;
use crate::rules::Rule;
use crate::{Entry, Slot};

/// Each region waits this much longer than the one before it to test its doubt, so that the campaigns do not collide.
const STAGGER: Duration = Duration::from_millis(300);

/// Whether a leader that knows the log to be decided up to `decided` may propose in that slot.
pub(super) fn is_within_reach(env: &Env, slot: Slot, decided: Slot) -> bool {
    slot.since(decided) <= env.settings.reach
}

impl Group {
    fn is_out_of_reach(&self, cx: &Cx, slot: Slot) -> bool {
        !is_within_reach(cx.env, slot, self.learner.released.applied)
    }

    /// Asks for every slot up to that one to get a value. If it is out of reach, the next slot is enough to show whether
    /// this replica is really so far behind.
    pub(super) fn want_filled(&mut self, cx: &Cx, slot: Slot) {
        let slot = if self.is_out_of_reach(cx, slot) { self.learner.released.applied.next() } else { slot };
        self.proposer.fill_to = self.proposer.fill_to.max(slot);
    }

    /// A slot has been released. If no more are on their way from a peer, this replica is probably level with the others.
    pub(super) fn note_release(&mut self, cx: &Cx) {
        if self.is_out_of_reach(cx, self.learner.heard) && !self.catch_up.is_transferring() {
            self.proposer.doubts_since.get_or_insert(cx.now());
        }
    }

    /// Campaigns, to find out whether the furthest slot that this replica has heard of can exist.
    /// Script: basics/a_vote_out_of_reach_is_forgotten
    pub(super) fn test_doubt(&mut self, cx: &mut Cx) {
        let Some(since) = self.proposer.doubts_since else { return };
        if !self.is_out_of_reach(cx, self.learner.heard) || self.catch_up.is_transferring() {
            self.proposer.doubts_since = None;
        } else if cx.now().since(since) > STAGGER * (1 + cx.region().index() as u32)
            && cx.has_majority()
            && self.proposer.may_campaign(cx.now())
        {
            self.campaign(cx);
        }
    }

    /// Forgets the slots that a campaign has shown to be out of reach. Its majority knows the log to be decided up to
    /// `decided`, and has these `votes`. Returns the last slot that may have been chosen.
    pub(super) fn forget_what_is_out_of_reach(
        &mut self,
        cx: &mut Cx,
        decided: Slot,
        votes: &mut BTreeMap<Slot, Entry>,
    ) -> Slot {
        let mut empty = decided.next();
        while votes.contains_key(&empty) {
            empty = empty.next();
        }
        let reach = if Rule::KeepVotesWithinReach.is_off() { 0 } else { cx.env.settings.reach };
        let beyond = Slot(empty.0.saturating_add(reach));
        let has_forgotten = !votes.split_off(&beyond).is_empty();
        let last = votes.keys().copied().fold(decided, Slot::max);
        if self.state.acceptor.highest >= beyond {
            // This deletes the later votes from the disk.
            self.state.acceptor.highest = last;
        }
        let last = last.max(self.state.acceptor.highest);
        if has_forgotten || self.learner.heard >= beyond {
            cx.env.count(Event::OutOfReach);
            self.learner.forget_after(last);
            self.reads.lower_horizons(self.learner.heard);
            self.proposer.fill_to = self.proposer.fill_to.min(self.learner.heard);
            cx.env.backlog.admitted.entry(self.id).and_modify(|goal| *goal = self.learner.heard.min(*goal));
        }
        last
    }
}
