//! Keeps a write that has failed from applying after a current read has missed it.
//!
//! A barrier shows every slot that has been chosen, but not a vote that only an absent leader has. That leader could
//! have it chosen at any later time. So a read that cannot hear the leader first has an empty entry chosen, a *fence*. That
//! changes the log's lineage, and no entry that was proposed without knowing of it is executed after it
//! ([`Head::admits`](crate::Head::admits)). A fence is an ordinary entry in an ordinary slot, so agreement owes it nothing.
//! Script: late/a_write_that_a_read_has_missed_never_applies

use super::{Group, IdleGroup};
use crate::context::Cx;
use crate::replica::Presence;
use crate::rules::Rule;
use crate::{Ballot, Entry, RegionId, Slot};

impl IdleGroup {
    /// The presence of the least present region that may have proposed something which could still be executed.
    pub(super) fn presence_of_leaders(&self, cx: &Cx) -> Presence {
        if self.leader.round == 0 || Rule::FenceAbsentLeaders.is_off() {
            return Presence::Heard;
        }
        let others = self.acceptor.former_leaders.with(self.leader.region).without(cx.region());
        others.iter().map(|region| cx.replica.presence(cx.env, region)).min().unwrap_or(Presence::Heard)
    }
}

impl Group {
    /// Takes a higher ballot for the leader's. That alone fences nothing, since a later campaign may find the old votes.
    /// Script: late/a_takeover_without_an_entry_is_no_fence
    pub(super) fn follow(&mut self, ballot: Ballot) {
        let old = std::mem::replace(&mut self.state.leader, ballot);
        if old.round > 0 && old.region != ballot.region {
            let since = self.reads.led_since.take().unwrap_or(old);
            let former = &mut self.state.acceptor.former_leaders;
            for region in former.iter() {
                self.reads.replaced_by[region.index()].get_or_insert(since);
            }
            *former = former.with(old.region);
            self.reads.replaced_by[old.region.index()] = Some(ballot);
        } else if old.round > 0 {
            self.reads.led_since.get_or_insert(old);
        }
    }

    /// Asks for the next slot to be filled, which replaces an absent leader as a write would.
    pub(super) fn ask_for_fence(&mut self, cx: &Cx) {
        let is_level = self.learner.released.applied == self.applied();
        if is_level && self.state.presence_of_leaders(cx) == Presence::Absent {
            self.want_filled(cx, self.applied().next());
        }
    }

    /// These entries have been chosen, and are the next to be applied. Any that the present leader was the first to propose fences all earlier leaders.
    /// One that a former leader was the first to propose still fences those before it, or leaders that took turns would fence nobody.
    /// Script: late/an_entry_that_a_successor_has_finished_is_a_fence
    pub(super) fn note_fences(&mut self, entries: &[Entry]) {
        let latest = entries.iter().filter_map(|entry| Some(entry.origin?.ballot)).max();
        let is_fenced =
            |region: &RegionId| self.reads.replaced_by[region.index()].is_some_and(|by| Some(by) <= latest);
        let former = &mut self.state.acceptor.former_leaders;
        *former = former.iter().filter(|region| !is_fenced(region)).collect();
        let since = self.reads.led_since.unwrap_or(self.state.leader);
        let is_fence = |entry: &Entry| entry.origin.is_some_and(|origin| origin.ballot >= since);
        if let Some(last) = entries.iter().rposition(is_fence) {
            self.state.acceptor.former_leaders = Default::default();
            self.reads.note_fence(Slot(self.applied().0 + 1 + last as u64));
        }
    }
}
