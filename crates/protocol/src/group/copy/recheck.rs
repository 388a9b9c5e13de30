//! A replica that has installed a state can still give a second execution of it.
//!
//! Every state carries the entries of its unconfirmed slots, and what is needed to take them back. A *recheck* executes them
//! again on that earlier state. If it arrives at the same digests, the replica testifies as if it had executed those slots
//! in the first place. If not, one of two executions was wrong, and the replica stops the group.
//!
//! So any three replicas with readable copies can confirm a right state, and no number of copies confirms a wrong one.

use super::OwnCopy;
use crate::context::Cx;
use crate::job::Work;
use crate::report::Event;
use crate::{Fork, Recheck, Slot};

impl OwnCopy<'_> {
    /// An answer or a ruling waits for a confirmation, here or at a peer.
    /// Script: confirm/a_copy_is_executed_again_when_no_second_execution_is_in_reach
    pub fn recheck_if_useful(&mut self, cx: &mut Cx) {
        let is_in_doubt =
            self.state.provenance.is_some_and(|it| self.is_in_doubt(cx, it.installed, self.applied()));
        let is_settled = self.state.is_rechecked
            || cx.env.disputes.failed_recheck(self.id).is_some()
            || cx.env.disputes.is_condemned(self.id);
        if is_in_doubt && !is_settled && !*self.is_rechecking {
            *self.is_rechecking = true;
            cx.env.start(Work::Recheck(self.id));
        }
    }

    /// Whether a copy has unconfirmed slots that this replica has not executed, or any at all while the replicas differ.
    fn is_in_doubt(&self, cx: &Cx, installed: Slot, applied: Slot) -> bool {
        self.confirmed() < if self.is_stopped(cx) { applied } else { installed }
    }

    pub fn on_rechecked(&mut self, cx: &mut Cx, recheck: Option<Recheck>) {
        *self.is_rechecking = false;
        // An apply or an install may have run beside the recheck, and either may have been reported first.
        // And of a copy that has been mended, the disk may have executed more than this replica dared to assume.
        // Script: confirm/a_mended_copy_can_be_rechecked
        let is_of_this_copy = |recheck: &Recheck| {
            self.state.provenance.is_some_and(|it| it.installed >= recheck.installed)
                && (recheck.slot > self.applied() || self.digest_after(recheck.slot) == Some(recheck.digest))
        };
        let Some(recheck) = recheck.filter(is_of_this_copy) else { return };
        cx.env.count(Event::Rechecked);
        if recheck.agrees {
            self.state.is_rechecked = true;
            // The state does not say what had confirmed the slots that were left out.
            self.assume(recheck.skipped.min(recheck.installed));
            self.testify_anew(cx);
        } else if self.is_in_doubt(cx, recheck.installed, recheck.slot) {
            let fork = Fork { agreed: self.confirmed(), differed: recheck.slot };
            cx.env.note_failed_recheck(self.id, fork);
        }
    }
}
