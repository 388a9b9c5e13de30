//! While a replica moves, its votes are on the old node's disk, and not yet on the new one's.
//!
//! Three peers in good standing make up for that. Without them, a recovery that counts the new node
//! copies from the old one as well. So a shard survives two lost disks during a move too.

use super::quorum::{Counted, Obstacle};
use super::{Mandate, Replica};
use crate::context::Env;
use crate::rules::Rule;
use crate::{Claim, Handover, Holder, NodeId, PerRegion, ReplicaStatus};

impl Claim {
    /// The holders that the sender has displaced while it was moving in, oldest first.
    fn predecessors(&self) -> impl DoubleEndedIterator<Item = Holder> + '_ {
        let forgotten =
            if Rule::RememberEveryPredecessor.is_off() { self.displaced.len().saturating_sub(1) } else { 0 };
        self.displaced[forgotten..].iter().copied().filter(|_| !Rule::AskThePredecessor.is_off())
    }

    pub(super) fn has_votes(&self) -> bool {
        self.handover.is_some_and(Handover::has_votes)
    }
}

impl Replica {
    /// Changes the handover. Returns whether that is a change, which is then on its way to the disk.
    pub(super) fn set_handover(&mut self, env: &mut Env, handover: Option<Handover>) -> bool {
        let is_change = self.replace_handover(handover) != handover;
        if is_change {
            self.save(env);
            self.announce(env);
        }
        is_change
    }

    /// Returns the handover that there was. A replica that names no predecessor any more forgets the earlier
    /// ones too.
    pub(super) fn replace_handover(&mut self, handover: Option<Handover>) -> Option<Handover> {
        if handover.and_then(Handover::predecessor).is_none() {
            self.displaced.clear();
        }
        std::mem::replace(&mut self.handover, handover)
    }

    /// Forgets a predecessor that nobody must wait for any more: one that has been written off, or one that
    /// only a disk from before the end of the move remembers. A rebuild never forgets one.
    pub(super) fn review_predecessor(&mut self, env: &mut Env, nodes: PerRegion<NodeId>, mandate: Mandate) {
        if self.handover == Some(Handover::Left) && matches!(mandate, Mandate::Replace(_)) {
            // The replica counts as a lost disk from now on, and this node is to fill it.
            self.set_handover(env, None);
        }
        let Some(predecessor) = self.handover.and_then(Handover::predecessor) else { return };
        let still_counts = match mandate {
            Mandate::Resume => nodes.contains(&predecessor),
            Mandate::Replace(_) => false,
            Mandate::Move(node) => node == predecessor,
            Mandate::Rebuild(_) => true,
        };
        if !still_counts {
            self.set_handover(env, None);
        }
    }

    /// Says that this node is moving in after `holder`, which it must do durably before it fences that node.
    /// Returns whether that is a change, which is then on its way to the disk.
    /// Script: recovery/a_replica_can_move_back_half_way
    pub(super) fn follow(&mut self, env: &mut Env, holder: Holder) -> bool {
        if self.displaced.last() == Some(&holder) {
            return false;
        }
        let has_votes = self.handover.is_some_and(Handover::has_votes);
        self.handover =
            Some(if has_votes { Handover::Back(holder.node) } else { Handover::From(holder.node) });
        self.displaced.push(holder);
        self.save(env);
        self.announce(env);
        true
    }

    /// Names as the predecessor a node that has been in good standing since this one named its own, and that this
    /// one's incarnation has displaced all the same. The earlier predecessor lacks its votes, and may have deleted its copy.
    /// Scripts: recovery/a_late_target_names_the_holder_that_it_never_saw, recovery/a_late_target_waits_for_no_deleted_copy
    pub(super) fn follow_unseen_holder(&mut self, env: &mut Env) {
        let region = env.me.region.index();
        let is_unseen = |holder: &Holder| {
            holder.node != env.me
                && self.displaced.last().is_some_and(|named| named < holder)
                && Some(*holder) < self.table[region]
        };
        if let Some(holder) = self.served[region].filter(is_unseen)
            && !Rule::NameAnUnseenPredecessor.is_off()
        {
            self.follow(env, holder);
        }
    }

    /// The handover, if it names a predecessor. That outlasts a change of status, because after a crash a
    /// node may not know that it has already fenced.
    /// Script: recovery/a_crash_does_not_forget_the_predecessor
    pub(super) fn inheritance(&self) -> Option<Handover> {
        self.handover.filter(|handover| handover.predecessor().is_some())
    }

    /// Whether this replica's votes are still on a predecessor's disk. There are no links within a region, so
    /// it cannot copy from that node itself.
    pub(super) fn is_moving_in(&self) -> bool {
        self.inheritance().is_some() && !Rule::AskThePredecessor.is_off()
    }

    /// The nodes that other replicas are moving away from, while this one recovers.
    pub(super) fn displaced_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.claims
            .values()
            .filter(|_| !self.is_good())
            .flat_map(Claim::predecessors)
            .map(|holder| holder.node)
    }

    /// Those nodes, and the leftovers of a salvage.
    pub(super) fn predecessors(&self) -> impl Iterator<Item = NodeId> + '_ {
        let consents = self.recovery.iter().flat_map(|recovery| &recovery.accepted);
        self.displaced_nodes().chain(consents.flat_map(|consent| consent.leftovers.iter().copied()))
    }

    pub(super) fn is_predecessor(&self, node: NodeId, claim: &Claim) -> bool {
        claim.has_votes() && self.predecessors().any(|known| known == node)
    }

    /// Adds to `counted` the nodes that have the votes of an empty replica, and returns whether they have all
    /// of them. It is an error if that cannot be told, because a predecessor does not answer.
    ///
    /// A predecessor may itself have been displaced while it was moving in, so this walks back through the
    /// holders until it reaches the last one that was in good standing. A node may have been the holder more
    /// than once. Each time it drew its incarnation just after it had named the one before, so the
    /// incarnations tell its visits apart.
    /// Scripts: recovery/an_interrupted_rebuild_still_leads_to_the_votes, recovery/a_replica_that_goes_back_and_forth_is_not_empty,
    /// recovery/a_rebuild_that_goes_back_and_forth_still_leads_to_the_votes, recovery/an_older_copy_does_not_stand_in_for_a_newer_one
    pub(super) fn count_predecessors(
        &self,
        env: &Env,
        heir: NodeId,
        counted: &mut Vec<Counted>,
    ) -> Result<bool, Obstacle> {
        let (mut last, mut claim) = (heir, &self.claims[&heir]);
        let mut next = claim.predecessors().next_back();
        if next.is_none() && claim.handover != Some(Handover::Left) {
            return Ok(false);
        }
        while let Some(holder @ Holder { node, .. }) = next {
            let known = self.claims.get(&node).filter(|_| env.is_reachable(node));
            (last, claim) = (node, known.ok_or(Obstacle::SilentPredecessor)?);
            let has_stopped =
                matches!(claim.status, ReplicaStatus::Superseded | ReplicaStatus::Recovering { blank: true });
            if !claim.has_votes() && !has_stopped {
                // This node has yet to hear that it is superseded, and could still gain votes.
                return Err(Obstacle::SilentPredecessor);
            }
            if claim.has_votes() && counted.iter().all(|peer| peer.node != node) {
                counted.push(Counted { is_predecessor: true, ..Counted::new(node, claim) });
            }
            next = claim
                .predecessors()
                .rfind(|&earlier| earlier < holder && !Rule::FollowEveryPredecessor.is_off());
        }
        Ok(claim.has_votes() && !claim.has_lost_writes && self.was_last_to_serve(last))
    }

    /// Sends this replica's claim to the predecessors that it has not heard from. A node sends its own claim
    /// only to nodes that it knows of, or that have spoken first.
    pub(super) fn greet_predecessors(&self, env: &mut Env) {
        for node in self.predecessors().filter(|&node| !self.knows(node)) {
            self.tell_claim(env, node);
        }
    }
}
