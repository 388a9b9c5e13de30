//! While a seat moves, its votes are on the old node's disk, and not yet on the new one's.
//!
//! Three peers in good standing make up for that. Without them, a recovery that counts the new node
//! copies from the old one as well. So a shard survives two lost disks during a move too.

use super::quorum::{Counted, Obstacle};
use super::{Mandate, Replica};
use crate::context::Env;
use crate::rules::Rule;
use crate::{Claim, Handover, NodeId, REGIONS, ReplicaStatus};

impl Claim {
    /// The node that has the votes which this one still lacks.
    pub(super) fn predecessor(&self) -> Option<NodeId> {
        self.handover?.predecessor().filter(|_| !Rule::AskThePredecessor.is_off())
    }

    fn has_votes(&self) -> bool {
        self.handover.is_some_and(Handover::has_votes)
    }
}

impl Replica {
    /// Returns whether that is a change, which is then on its way to the disk.
    pub(super) fn set_handover(&mut self, env: &mut Env, handover: Option<Handover>) -> bool {
        let is_change = std::mem::replace(&mut self.handover, handover) != handover;
        if is_change {
            self.save(env);
            self.announce(env);
        }
        is_change
    }

    /// Forgets a predecessor that nobody must wait for any more: one that has been written off, or one that
    /// only a disk from before the end of the move remembers. A rebuild never forgets one.
    pub(super) fn review_predecessor(&mut self, env: &mut Env, nodes: [NodeId; REGIONS], mandate: Mandate) {
        if self.handover == Some(Handover::Left) && matches!(mandate, Mandate::Replace(_)) {
            // The seat counts as a lost disk from now on, and this node is to fill it.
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

    /// What a node must say before it fences `holder`. Script: recovery/a_seat_can_move_back_half_way
    pub(super) fn handover_from(&self, holder: NodeId) -> Handover {
        if self.handover.is_some_and(Handover::has_votes) {
            Handover::Back(holder)
        } else {
            Handover::From(holder)
        }
    }

    /// It outlasts a change of standing: after a crash, a node may not know that it has already fenced.
    /// Script: recovery/a_crash_does_not_forget_the_predecessor
    pub(super) fn inheritance(&self) -> Option<Handover> {
        self.handover.filter(|handover| handover.predecessor().is_some())
    }

    /// There are no links within a region, so such a seat cannot copy from its own predecessor.
    pub(super) fn is_moving_in(&self) -> bool {
        self.inheritance().is_some() && !Rule::AskThePredecessor.is_off()
    }

    /// The nodes that other seats are moving away from, while this one recovers.
    pub(super) fn predecessors(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.claims.values().filter(|_| !self.is_good()).filter_map(Claim::predecessor)
    }

    pub(super) fn is_predecessor(&self, node: NodeId, claim: &Claim) -> bool {
        claim.has_votes() && self.predecessors().any(|known| known == node)
    }

    /// Adds to `counted` the nodes that have the votes of an empty seat, and returns whether they have all of them.
    /// It is an error if that cannot be told, because a predecessor does not answer.
    ///
    /// A predecessor may itself have been displaced while it was moving in, and then names the one before it.
    /// Script: recovery/an_interrupted_rebuild_still_leads_to_the_votes
    pub(super) fn count_predecessors(
        &self,
        env: &Env,
        heir: NodeId,
        counted: &mut Vec<Counted>,
    ) -> Result<bool, Obstacle> {
        let mut chain = vec![heir];
        let mut claim = &self.claims[&heir];
        while let Some(node) = claim.predecessor() {
            let known = self.claims.get(&node).filter(|_| env.is_reachable(node));
            claim = known.ok_or(Obstacle::SilentPredecessor)?;
            if let Some(first) = chain.iter().position(|&known| known == node) {
                // These nodes took the seat from each other in turn, and only the one that began has voted in it.
                // Script: recovery/a_seat_that_goes_back_and_forth_is_not_empty
                return Ok(chain[first..].iter().any(|node| self.claims[node].has_votes()));
            } else if claim.has_votes() {
                counted.push(Counted { is_predecessor: true, ..Counted::new(node, claim) });
            } else if !matches!(
                claim.standing,
                ReplicaStatus::Superseded | ReplicaStatus::Recovering { blank: true }
            ) {
                // It has yet to hear that it is superseded, and could still gain votes.
                return Err(Obstacle::SilentPredecessor);
            }
            if Rule::FollowEveryPredecessor.is_off() {
                break;
            }
            chain.push(node);
        }
        Ok(claim.handover == Some(Handover::Left))
    }

    /// A node says where it stands only to those that it knows of, or that have spoken first.
    pub(super) fn greet_predecessors(&self, env: &mut Env) {
        for node in self.predecessors().filter(|&node| !self.knows(node)) {
            self.tell(env, node, self.claim());
        }
    }
}
