//! Keeping disks from before a salvage out of the shard.
//!
//! A salvage may give up writes, and their slots are then used again. A lost disk that turned up later would
//! bring a second history with it, and recovery only ever adds to a disk. So the replica that completes a
//! salvage says so in all its claims, and every replica passes that on. All the disks that the salvage copied
//! from had recorded that replica's incarnation by then. A disk that has not was no part of it, and is
//! obsolete.

use super::Replica;
use crate::context::Env;
use crate::rules::Rule;
use crate::{Claim, Handover, Holder, REGIONS, Salvage};

/// What an obsolete replica waits for.
pub(super) const OBSOLETE: &str = "an empty disk: this one is from before a salvage, and may have writes that \
     the shard has gone on without. Move the data folder aside, and start the node again";

impl Replica {
    /// Records that this replica has just recovered with an operator's consent, under the incarnation `by`.
    pub(super) fn complete_salvage(&mut self, by: Holder) {
        let number = self.salvage.map_or(0, |last| last.number).saturating_add(1);
        self.salvage = Some(Salvage { number, by });
    }

    /// Whether the sender of a claim and this replica have the same history. If the claim tells of a salvage
    /// that this replica did not know of, the replica either takes note of it, or stops for good.
    /// Script: recovery/a_disk_from_before_a_salvage_stays_out
    pub(super) fn shares_history(&mut self, env: &mut Env, claim: &Claim) -> bool {
        let number = |salvage: Option<Salvage>| salvage.map_or(0, |it| it.number);
        if Rule::ObsoleteDiskStaysOut.is_off() {
            return true;
        }
        let Some(salvage) = claim.salvage.filter(|it| it.number > number(self.salvage)) else {
            return !self.is_obsolete && number(claim.salvage) == number(self.salvage);
        };
        let has_recorded = self.table[salvage.by.node.region.index()] >= Some(salvage.by);
        // A node that waits to move in hears of the salvage too, but its first copy was not counted.
        let was_counted =
            self.holder(env.me.region) == Some(env.me) || self.handover.is_some_and(Handover::has_votes);
        if self.table == [None; REGIONS] || (has_recorded && was_counted && !self.is_obsolete) {
            self.salvage = Some(salvage);
            self.save(env);
            self.announce(env);
        } else if !std::mem::replace(&mut self.is_obsolete, true) {
            self.step_down(env);
        }
        !self.is_obsolete
    }
}
