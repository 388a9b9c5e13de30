//! While a seat moves, its votes are on the old node's disk, and not yet on the new one's.
//!
//! Three peers in good standing make up for that. Without them, a recovery that counts the new node
//! copies from the old one as well. So a shard survives two lost disks during a move too.

use super::quorum::Obstacle;
use super::{Mandate, Replica};
use crate::context::Env;
use crate::rules::Rule;
use crate::{Claim, Handover, NodeId, SEATS, Standing};

impl Claim {
    /// The node that has the votes which this one still lacks.
    pub(super) fn predecessor(&self) -> Option<NodeId> {
        match self.handover {
            Some(Handover::From(node)) if !Rule::AskThePredecessor.is_off() => Some(node),
            _ => None,
        }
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
    pub(super) fn review_predecessor(&mut self, env: &mut Env, nodes: [NodeId; SEATS], mandate: Mandate) {
        let Some(Handover::From(predecessor)) = self.handover else { return };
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

    /// It outlasts a change of standing: after a crash, a node may not know that it has already fenced.
    /// Script: recovery/a_crash_does_not_forget_the_predecessor
    pub(super) fn inheritance(&self) -> Option<Handover> {
        self.handover.filter(|handover| matches!(handover, Handover::From(_)))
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
        claim.handover == Some(Handover::Left) && self.predecessors().any(|known| known == node)
    }

    /// The node that has the votes of a seat whose own node has none yet, or `None` if they are lost. It is an
    /// error if that cannot be told, because a predecessor does not answer.
    ///
    /// A predecessor may itself have been displaced while it was moving in, and then names the one before it.
    /// Script: recovery/an_interrupted_rebuild_still_leads_to_the_votes
    pub(super) fn keeper_of_votes(&self, env: &Env, claim: &Claim) -> Result<Option<NodeId>, Obstacle> {
        let mut next = claim.predecessor();
        // Nodes that took the seat from each other in turn may name each other.
        for _ in 0..self.claims.len() {
            let Some(node) = next else { break };
            match self.claims.get(&node).filter(|_| env.is_reachable(node)) {
                Some(left) if self.is_predecessor(node, left) => return Ok(Some(node)),
                Some(empty) if empty.standing == Standing::Superseded || empty == claim => {
                    next = empty.predecessor().filter(|_| !Rule::FollowEveryPredecessor.is_off());
                }
                _ => return Err(Obstacle::SilentPredecessor),
            }
        }
        Ok(None)
    }

    /// A node says where it stands only to those that it knows of, or that have spoken first.
    pub(super) fn greet_predecessors(&self, env: &mut Env) {
        for node in self.predecessors().filter(|&node| !self.knows(node)) {
            self.tell(env, node, self.claim());
        }
    }
}
