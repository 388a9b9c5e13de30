//! Which peers a recovering replica may rely on.
//!
//! A majority of peers in good standing has every chosen value between them. So have all the peers
//! in any state, as long as only a minority of the disks are lost. Beyond that a replica refuses to
//! recover, until an operator accepts the loss.

use super::recovery::Recovery;
use super::{Mandate, Replica};
use crate::context::Env;
use crate::rules::Rule;
use crate::{Claim, Consent, Grants, Handover, Instant, NodeId, Quorum, RegionId, ReplicaStatus};

/// A peer that one attempt at recovery relies on.
#[derive(Clone, Copy, Debug)]
pub(super) struct Counted {
    pub node: NodeId,
    pub life: u64,
    pub good: bool,
    pub handover: Option<Handover>,
    /// The node no longer holds the replica, but has the votes of a counted node that is moving in.
    pub is_predecessor: bool,
    /// Once it has recorded the new incarnation: the grants that it last reported, and when that arrived.
    pub recorded: Option<(Grants, Instant)>,
    /// The link has been down, so a request or its answer may be lost.
    pub interrupted: bool,
    /// If the peer holds the attempt up: the token of the answer that it owes, if any, and since when.
    pub awaited: Option<(Option<u64>, Instant)>,
}

impl Counted {
    pub fn new(node: NodeId, claim: &Claim) -> Counted {
        let good = claim.status == ReplicaStatus::Good;
        let &Claim { life, handover, .. } = claim;
        Counted {
            node,
            life,
            good,
            handover,
            is_predecessor: false,
            recorded: None,
            interrupted: false,
            awaited: None,
        }
    }
}

/// Why a replica cannot begin to recover. It is shown after the words "waits for".
#[derive(Debug)]
pub(super) enum Obstacle {
    MoveLacksPeers { good: usize },
    TooFewPeers { answering: usize, good: usize },
    MovingIn { good: usize },
    SilentPredecessor,
    TooManyEmpty,
    OthersSalvageFirst,
}

impl Obstacle {
    pub fn describe(&self, quorum: Quorum) -> String {
        const WORDS: [&str; 8] = ["no", "one", "two", "three", "four", "five", "six", "seven"];
        let [all, peers, majority] =
            [quorum.count(), quorum.peers(), quorum.majority()].map(|count| WORDS[count]);
        match self {
            Obstacle::MoveLacksPeers { good } => {
                format!("a move needs the other {peers} replicas in good standing, and {good} are")
            }
            Obstacle::TooFewPeers { answering, .. } if peers == majority => {
                format!("both other replicas: {answering} answer")
            }
            Obstacle::TooFewPeers { answering, good } => format!(
                "{majority} other replicas in good standing, or all {peers} in any state: {answering} answer, {good} in \
                 good standing"
            ),
            Obstacle::MovingIn { good } => {
                format!("{majority} other replicas in good standing, since it is moving in: {good} are")
            }
            Obstacle::SilentPredecessor => {
                "a node that another replica is moving away from, which has its votes".into()
            }
            Obstacle::OthersSalvageFirst => {
                "another region to salvage the shard, from a copy that this one has no link to".into()
            }
            Obstacle::TooManyEmpty => format!(
                "a disk with the data: {majority} of the {all} are empty or have lost writes, so some of it may be on \
                 none of them (see `quorate cluster salvage`)"
            ),
        }
    }
}

impl Replica {
    /// The node to ask in a region: the holder of its replica, or else a node that is recovering in order to
    /// become that.
    pub(super) fn candidate(&self, env: &Env, region: RegionId) -> Option<(NodeId, &Claim)> {
        let claims = self.claims.iter().filter(|(node, _)| node.region == region && env.is_reachable(**node));
        let usable = claims.filter(|(node, claim)| {
            let is_recovering = matches!(claim.status, ReplicaStatus::Recovering { .. });
            // One that waits to move back in is counted only as a predecessor.
            let has_left = claim.handover == Some(Handover::Left) && !self.is_current(**node, claim);
            self.is_good_peer(**node, claim) || (is_recovering && !has_left)
        });
        usable.max_by_key(|(node, claim)| self.is_current(**node, claim)).map(|(&node, claim)| (node, claim))
    }

    /// The candidate of every other region that has one.
    pub(super) fn candidates(&self, env: &Env) -> Vec<Counted> {
        let candidates = env.quorum().others(env.me.region).filter_map(|region| self.candidate(env, region));
        candidates.map(|(node, claim)| Counted::new(node, claim)).collect()
    }

    /// The peers that an attempt which began now would record its incarnation at, and copy from.
    pub(super) fn choose_counted(&self, env: &Env, recovery: &Recovery) -> Result<Vec<Counted>, Obstacle> {
        let all = self.candidates(env);
        let mut good: Vec<Counted> = all.iter().copied().filter(|peer| peer.good).collect();
        let is_fencing_a_live_node =
            matches!(recovery.mandate, Mandate::Move(node) if self.holder(env.me.region) == Some(node));
        let is_rebuild =
            matches!(recovery.mandate, Mandate::Rebuild(_)) && self.holder(env.me.region) != Some(env.me);
        if is_fencing_a_live_node && good.len() < env.quorum().peers() && !Rule::MoveNeedsFourGood.is_off() {
            Err(Obstacle::MoveLacksPeers { good: good.len() })
        } else if good.len() >= env.quorum().majority() {
            good.sort_by_key(|peer| {
                (
                    recovery.stalls[peer.node.region.index()],
                    !env.is_healthy(peer.node),
                    env.links.round_trip(env.now, peer.node.region),
                )
            });
            good.truncate(env.quorum().majority());
            Ok(good)
        } else if let Some(witnesses) = self.choose_witnesses(env) {
            Ok(witnesses)
        } else if Rule::ThreeGoodOrAllFour.is_off() && all.len() >= env.quorum().spare() {
            Ok(all)
        } else if is_rebuild {
            Err(Obstacle::MovingIn { good: good.len() })
        } else if all.len() < env.quorum().peers() {
            Err(Obstacle::TooFewPeers { answering: all.len(), good: good.len() })
        } else if self.is_moving_in() {
            Err(Obstacle::MovingIn { good: good.len() })
        } else {
            self.with_enough_disks(env, all, recovery.accepted.as_ref())
        }
    }

    /// Checks that only a minority of the disks is lost, or that an operator has accepted this very loss. It adds to
    /// `counted` the other nodes that must be copied from.
    fn with_enough_disks(
        &self,
        env: &Env,
        mut counted: Vec<Counted>,
        accepted: Option<&Consent>,
    ) -> Result<Vec<Counted>, Obstacle> {
        if !self.has_lost_a_majority(env, &mut counted)? {
            return Ok(counted);
        }
        // Script: recovery/salvage_covers_only_the_loss_that_was_accepted
        let covers = |consent: &&Consent| {
            consent.name == self.name_salvage(&counted, &consent.leftovers)
                || Rule::SalvageCoversOneLoss.is_off()
        };
        let consent = accepted.filter(covers).ok_or(Obstacle::TooManyEmpty)?;
        self.count_leftovers(env, consent, &mut counted)?;
        Ok(counted)
    }

    /// Whether a majority of the disks is lost. It adds to `counted`, which has all peers, the
    /// predecessors of those that are moving in.
    pub(super) fn has_lost_a_majority(
        &self,
        env: &Env,
        counted: &mut Vec<Counted>,
    ) -> Result<bool, Obstacle> {
        let is_blank = |status: ReplicaStatus| status == ReplicaStatus::Recovering { blank: true };
        let peers = counted.iter().filter(|peer| !peer.is_predecessor);
        let peers: Vec<NodeId> = peers.map(|peer| peer.node).collect();
        let mut lost =
            usize::from(is_blank(self.status) || self.has_lost_writes || !self.was_last_to_serve(env.me));
        for peer in peers {
            let claim = &self.claims[&peer];
            lost += usize::from(if is_blank(claim.status) {
                !self.count_predecessors(env, peer, counted)?
            } else {
                // The peer itself may not have heard yet that its node has served from another disk.
                claim.has_lost_writes
                    || self.is_rolled_back(peer, claim)
                    || self.has_served_since(peer, &claim.served)
                    || !self.was_last_to_serve(peer)
            });
        }
        Ok(lost >= env.quorum().majority() && !Rule::RefuseThreeBlank.is_off())
    }

    /// Whether the replica refuses to recover for no other reason than that a majority of the disks is lost.
    pub(super) fn needs_salvage(&self, env: &Env) -> bool {
        let refuses = |recovery| matches!(self.choose_counted(env, recovery), Err(Obstacle::TooManyEmpty));
        self.recovery.as_ref().is_some_and(refuses)
    }
}
