//! Bringing a shard back after a majority of its disks are lost, and keeping those disks out afterwards.
//!
//! A salvage may give up writes, and their slots are then used again. A lost disk that turned up later would
//! bring a second history with it, and recovery only ever adds to a disk. So a salvage has a name, which each
//! disk saves before it is copied from. The replica that completes the salvage says so in all its claims, and every
//! replica passes that on. A disk that does not know the name was no part of it, and is obsolete.

use super::Replica;
use super::quorum::{Counted, Obstacle};
use super::recovery::Recovery;
use crate::context::{Env, Random};
use crate::rules::Rule;
use crate::{Claim, Consent, NodeId, ReplicaStatus, Salvage};

/// What an obsolete replica waits for.
pub(super) const OBSOLETE: &str = "an empty disk: this one is from before a salvage, and may have writes that \
     the shard has gone on without. Move the data folder aside, and start the node again";

/// How many salvages that have not ended a disk remembers. Forgetting one can only make the disk obsolete.
const MAX_ENLISTED: usize = 16;

impl Replica {
    /// A hash of the lives of the five replicas, and of the leftovers. A disk loses nothing within a life, so a
    /// further loss has another name, while replicas that make the same salvage side by side arrive at the same.
    pub(super) fn name_salvage(&self, peers: &[Counted], leftovers: &[NodeId]) -> u64 {
        let lives = peers.iter().filter(|peer| !peer.is_predecessor).map(|peer| peer.life);
        let nodes = leftovers.iter().map(|node| (node.region.index() as u64) << 16 | u64::from(node.number));
        lives.chain(nodes.map(|node| Random(node).draw())).fold(self.life, u64::wrapping_add)
    }

    /// Lets the replica recover in spite of the loss that stops it now. Returns whether one does. A replica that
    /// has a consent already takes the new one, so that all have the same.
    pub fn accept_loss(&mut self, env: &mut Env, leftovers: &[NodeId]) -> bool {
        let leftovers = if Rule::SalvageUsesEveryCopy.is_off() { &[] } else { leftovers };
        let (is_refusing, name) =
            (self.needs_salvage(env), self.name_salvage(&self.candidates(env), leftovers));
        if let Some(recovery) = self.recovery.as_mut().filter(|it| is_refusing || it.accepted.is_some()) {
            recovery.accepted = Some(Consent { name, leftovers: leftovers.to_vec() });
            self.greet_predecessors(env);
        }
        is_refusing
    }

    /// Whether the replica has a consent, and all that it needs to use it.
    pub(super) fn is_salvaging(&self, env: &Env) -> bool {
        self.recovery.as_ref().is_some_and(|it| it.accepted.is_some() && self.choose_counted(env, it).is_ok())
    }

    fn has_had(&self, name: u64) -> bool {
        self.salvage.is_some_and(|salvage| salvage.name == name)
    }

    /// Adds the leftovers to `counted`. There are no links within a region, so a replica that has one beside it
    /// lets another region complete the salvage, and then copies from that.
    /// Script: recovery/a_salvage_uses_the_copy_of_a_superseded_node
    pub(super) fn count_leftovers(
        &self,
        env: &Env,
        consent: &Consent,
        counted: &mut Vec<Counted>,
    ) -> Result<(), Obstacle> {
        for &node in consent.leftovers.iter().filter(|&&node| node != env.me && !self.has_had(consent.name)) {
            if node.region == env.me.region {
                return Err(Obstacle::OthersSalvageFirst);
            }
            if counted.iter().all(|peer| peer.node != node) {
                // One that has gone ends the consent, because the operator was promised its writes.
                let claim =
                    self.claims.get(&node).filter(|claim| claim.has_votes() && env.is_reachable(node));
                let claim = claim.ok_or(Obstacle::TooManyEmpty)?;
                counted.push(Counted { is_predecessor: true, ..Counted::new(node, claim) });
            }
        }
        Ok(())
    }

    /// The name of the salvage that an attempt with these peers would be, unless it gives nothing more up.
    pub(super) fn salvage_to_make(&self, env: &Env, recovery: &Recovery, counted: &[Counted]) -> Option<u64> {
        let name =
            recovery.accepted.as_ref().map(|consent| consent.name).filter(|&name| !self.has_had(name))?;
        let gives_up = counted.len() >= self.table.quorum().peers()
            && self.has_lost_a_majority(env, &mut counted.to_vec()).unwrap_or(true);
        gives_up.then_some(name)
    }

    /// Takes a peer's consent for this replica's own, which may have missed the operator's word. Any other salvage might
    /// bring in writes that the peer goes on without.
    /// Script: recovery/a_consent_that_reaches_one_replica_is_enough
    pub(super) fn join_salvage(&mut self, env: &mut Env, consent: Consent) {
        self.enlist(env, consent.name);
        if let Some(recovery) = &mut self.recovery {
            recovery.accepted = Some(consent);
            self.greet_predecessors(env);
        }
    }

    /// Notes that a salvage is about to copy from this disk.
    pub(super) fn enlist(&mut self, env: &mut Env, name: u64) {
        if !self.enlisted.contains(&name) && !self.has_had(name) {
            self.enlisted.drain(..(self.enlisted.len() + 1).saturating_sub(MAX_ENLISTED));
            self.enlisted.push(name);
            self.enlisted_among = self.claims.values().map(|claim| claim.life).collect();
            self.save(env);
        }
    }

    /// Leaves the salvages that a holder with data of its own has no part in. That is a lost disk, whose history this
    /// replica is about to take in. Such a salvage has either failed, or has ended without this replica's knowledge.
    /// Script: recovery/a_survivor_that_meets_a_lost_disk_first_stays_out
    pub(super) fn review_enlistment(&mut self, env: &mut Env, peer: NodeId, claim: &Claim) {
        if claim.table.iter().all(Option::is_none) && !self.enlisted.is_empty() {
            // The disk has just been emptied.
            return self.enlisted_among.push(claim.life);
        }
        let is_another_disk = self.holder(peer.region) == Some(peer)
            && !self.enlisted_among.contains(&claim.life)
            && !Rule::LostDiskEndsEnlistment.is_off();
        if is_another_disk && self.enlisted.extract_if(.., |name| !claim.enlisted.contains(name)).count() > 0
        {
            self.fetches_after = env.writer.open();
            self.save(env);
        }
    }

    /// Records that this replica has just recovered with an operator's consent.
    pub(super) fn complete_salvage(&mut self, name: u64) {
        if !self.has_had(name) {
            let number = self.salvage.map_or(0, |last| last.number).saturating_add(1);
            self.salvage = Some(Salvage { number, name });
            self.enlisted.clear();
        }
    }

    /// Whether the sender of a claim and this replica have the same history. If the claim tells of a salvage
    /// that this replica did not know of, the replica takes note of it, ignores the sender, or stops for good.
    /// Scripts: recovery/a_disk_from_before_a_salvage_stays_out, recovery/a_lost_disk_with_later_incarnations_stays_out,
    /// recovery/two_salvages_with_one_number_do_not_mix
    pub(super) fn shares_history(&mut self, env: &mut Env, claim: &Claim) -> bool {
        if Rule::ObsoleteDiskStaysOut.is_off() {
            return true;
        }
        if let Some(theirs) = claim.salvage.filter(|&it| Some(it) != self.salvage && !self.is_obsolete) {
            if self.table.iter().all(Option::is_none) || self.enlisted.contains(&theirs.name) {
                self.salvage = Some(theirs);
                self.enlisted.clear();
                self.save(env);
                self.announce(env);
                self.open_gaps(env);
            } else if self.is_overtaken_by(theirs, claim.status) {
                self.is_obsolete = true;
                self.step_down(env);
            }
        }
        !self.is_obsolete && claim.salvage == self.salvage
    }

    /// Whether this copy must give way to a salvage that it had no part in. Numbers alone cannot tell, because a
    /// salvage counts only those that its disks knew of. So a disk that turns up never stops a shard that serves.
    fn is_overtaken_by(&self, theirs: Salvage, their_status: ReplicaStatus) -> bool {
        let Some(ours) = self.salvage else { return true };
        their_status == ReplicaStatus::Good
            && match self.status {
                ReplicaStatus::Good => theirs.number > ours.number && !self.is_confirmed(),
                ReplicaStatus::Recovering { blank: true } => true,
                ReplicaStatus::Recovering { blank: false } | ReplicaStatus::Superseded => {
                    theirs.number >= ours.number || self.has_lost_writes
                }
            }
    }
}
