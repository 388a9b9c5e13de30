//! While a seat moves, its votes are on the old node's disk, and not yet on the new one's.
//!
//! Three peers in good standing make up for that. Without them, a recovery that counts the new node
//! copies from the old one as well. So a shard survives two lost disks during a move too.

use super::Replica;
use crate::context::Env;
use crate::rules::Rule;
use crate::{Claim, Handover, NodeId};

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

    /// A node says where it stands only to those that it knows of, or that have spoken first.
    pub(super) fn greet_predecessors(&self, env: &mut Env) {
        for node in self.predecessors().filter(|&node| !self.knows(node)) {
            self.tell(env, node, self.claim());
        }
    }
}
