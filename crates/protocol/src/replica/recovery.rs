//! One procedure for a reboot, an old disk, an empty disk, a replaced node and a moved shard.
//!
//! The replica fences its past by recording a new incarnation at enough peers, and then copies from
//! those same peers whatever its past may have promised or voted for. Every majority that the old
//! incarnation was part of has a member among them. That member either acted before the record, and
//! the copy shows it, or after, and then told its listeners first not to count the old incarnation.

use std::time::Duration;

use super::pull::Pull;
use super::quorum::Counted;
use super::{Mandate, Replica};
use crate::context::Env;
use crate::lease::with_margin;
use crate::report::Event;
use crate::rules::Rule;
use crate::writer::AfterSync;
use crate::{
    Census, Claim, Consent, Grants, Holder, Incarnation, Instant, LONGEST_LEASE, NodeId, PerRegion, RegionId,
    RegionSet, ReplicaStatus, Scope, Seq, ShardMessage, Table,
};

/// A peer that holds an attempt up for this long is passed over, if another can take its place. A new attempt lists every
/// group again, so the time doubles whenever that peer is passed over, and even among slow peers a recovery ends.
const PATIENCE: Duration = Duration::from_secs(6);

#[derive(Clone, Debug)]
pub(super) struct Recovery {
    pub mandate: Mandate,
    /// The loss of a majority of the disks that an operator has accepted. It is never saved.
    pub accepted: Option<Consent>,
    /// The name of the salvage that this attempt is, if it is one.
    pub salvage: Option<u64>,
    /// Until this write is durable, the disk may show a shard that was deleted, or lack a handover.
    begins_after: Seq,
    /// Whether the first, long copy has been made, or is not needed.
    warm: bool,
    /// Whether a replica that is to displace another node has also compared its copy with enough peers' inventories.
    has_surveyed: bool,
    /// How often each region's replica has held an attempt up. Those that have done so least are chosen first.
    pub stalls: PerRegion<u8>,
    /// Whether this attempt relies on the witnesses of a farewell.
    has_witnesses: bool,
    /// A random number that names this attempt.
    token: u64,
    /// The peers that this attempt relies on.
    counted: Vec<Counted>,
    /// The incarnation that this attempt has drawn.
    drawn: Option<Holder>,
    step: Step,
    pub inventories: Vec<Pull>,
    /// The censuses that the counted peers had before their inventories were begun.
    census: Census,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// Waits for enough peers.
    Gathering,
    /// Copies from one peer before it fences anybody, so that the replica is out of use only briefly. A replica that moves
    /// then does so a second time, from all the peers that it would count, if any of them has damage.
    Warming,
    Recording,
    /// Waits for the witnesses of its farewell to forget it.
    TakingBack,
    /// Copies from every counted peer, while the grants of and to the old incarnation run out.
    Copying {
        until: Instant,
    },
    /// Waits for the disk to say that it is the replica's, in place of another node's.
    Settling,
    /// Waits for the counted peers to save that.
    Introducing,
    /// Waits for the disk to say that it is in good standing.
    Ending,
    /// The replica has bidden farewell, and this process takes no further step.
    Stopped,
}

impl Recovery {
    pub fn new(env: &mut Env, mandate: Mandate) -> Recovery {
        Recovery {
            mandate,
            accepted: None,
            salvage: None,
            begins_after: env.writer.open(),
            warm: false,
            has_surveyed: false,
            stalls: env.quorum().each(|_| 0),
            has_witnesses: false,
            token: env.random.draw(),
            counted: Vec::new(),
            drawn: None,
            step: Step::Gathering,
            inventories: Vec::new(),
            census: Census::default(),
        }
    }

    pub fn stopped(env: &mut Env) -> Recovery {
        Recovery { step: Step::Stopped, ..Recovery::new(env, Mandate::Resume) }
    }

    pub fn is_ending(&self) -> bool {
        matches!(self.step, Step::Settling | Step::Ending)
    }

    /// The holder whose every vote the disk is about to have, and the status that it gets with that.
    pub fn ends_as(&self) -> Option<(Holder, ReplicaStatus)> {
        let status = if self.step == Step::Settling {
            ReplicaStatus::Recovering { blank: false }
        } else {
            ReplicaStatus::Good
        };
        Some((self.drawn.filter(|_| self.is_ending())?, status))
    }

    fn is_about_to_displace(&self, replica: &Replica, me: NodeId) -> bool {
        self.mandate.predecessor().is_some() && replica.holder(me.region) != Some(me)
    }

    fn may_replace(&self, holder: NodeId, me: NodeId) -> bool {
        holder == me || self.mandate.displaces() == Some(holder)
    }

    fn pull_inventories(&mut self) {
        self.inventories =
            self.counted.iter().map(|peer| Pull::new(peer.node, peer.life, Scope::Inventory)).collect();
    }
}

impl Replica {
    pub fn acquire(&mut self, env: &mut Env, nodes: PerRegion<NodeId>, mandate: Mandate) {
        let has_new_hints = self.hints.replace(nodes) != Some(nodes);
        // Script: recovery/a_rebuild_does_not_write_off_the_last_copy
        let mandate = match mandate {
            Mandate::Rebuild(node) if Rule::RebuildWritesNothingOff.is_off() => Mandate::Replace(node),
            mandate => mandate,
        };
        self.review_predecessor(env, nodes, mandate);
        let mandate = self.holder(env.me.region).map_or(mandate, |holder| mandate.against(holder, env.me));
        match (&mut self.recovery, self.status) {
            (Some(recovery), _) if mandate != Mandate::Resume => recovery.mandate = mandate,
            (None, ReplicaStatus::Superseded) if mandate != Mandate::Resume && !self.is_obsolete => {
                self.revive(env, mandate, true)
            }
            _ => {}
        }
        if has_new_hints && self.recovery.is_some() {
            self.announce(env);
        }
    }

    /// Sends this replica's claim to the nodes that the shard map names. Their answers tell a node that has
    /// been away that it is superseded, even if all the peers that it remembers have gone.
    pub fn introduce(&mut self, env: &mut Env, nodes: PerRegion<NodeId>) {
        if self.hints.replace(nodes) != Some(nodes) {
            self.announce(env);
        }
    }

    /// Gives up a mandate that has not been used yet.
    pub fn renounce(&mut self) {
        self.recovery.iter_mut().for_each(|recovery| recovery.mandate = Mandate::Resume);
    }

    /// Takes a superseded replica into recovery. `blank` says that another node has held the replica since,
    /// and may have voted.
    pub(super) fn revive(&mut self, env: &mut Env, mandate: Mandate, blank: bool) {
        self.life = env.random.draw();
        self.recovery = Some(Recovery::new(env, mandate));
        // A node that is to move back in goes on offering its votes, as the predecessor of the one that
        // displaced it.
        let handover = if mandate.predecessor().is_some() { self.handover } else { self.inheritance() };
        self.stand(env, ReplicaStatus::Recovering { blank }, handover);
    }

    /// Whether the replica recovers on a disk that nothing shows to lack a vote.
    pub fn is_open_to_vouching(&self, me: NodeId) -> bool {
        self.status == ReplicaStatus::Recovering { blank: false }
            && self.holder(me.region) == Some(me)
            && self.was_last_to_serve(me)
            && !self.has_lost_writes
            && !self.is_new_holder
    }

    /// Whether a recovery cannot end with the peers that are in reach. One whose disk hangs keeps its link and its claim.
    pub fn lacks_peers(&self, env: &Env) -> bool {
        let can_answer = |peers: Vec<Counted>| peers.iter().all(|peer| env.is_healthy(peer.node));
        self.recovery
            .as_ref()
            .is_some_and(|it| !it.is_ending() && !self.choose_counted(env, it).is_ok_and(can_answer))
    }

    /// The operator or the durable counter says that the disk has lost nothing, so there is nothing to copy.
    pub fn vouch(&mut self, env: &mut Env) -> bool {
        let is_own = self.is_open_to_vouching(env.me);
        let holder = self.table[env.me.region.index()];
        if let Some((farewell, holder)) = self.farewell.as_mut().zip(holder).filter(|_| is_own) {
            // The witnesses must still forget the token, or they would bear out a copy of this disk later.
            (farewell.holder, farewell.is_fresh) = (holder, true);
        } else if is_own {
            self.drop_goals(env);
            let mut recovery = Recovery::new(env, Mandate::Resume);
            recovery.drawn = self.table[env.me.region.index()];
            recovery.step = Step::Copying { until: env.now };
            self.recovery = Some(recovery);
        }
        is_own
    }

    /// Whether the replica has drawn a new incarnation, and is not yet in good standing under it.
    pub fn has_fenced(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.drawn.is_some())
    }

    /// Whether the replica is making its first, long copy.
    pub fn is_warming(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| !recovery.warm && recovery.step == Step::Warming)
    }

    /// Whether the replica is yet to fence another node, whose disk counts as a copy until then.
    pub fn is_about_to_displace(&self, me: NodeId) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.is_about_to_displace(self, me))
    }

    pub(super) fn on_recorded(&mut self, env: &Env, peer: NodeId, token: u64, grants: Grants) {
        let attempt = self.recovery.iter_mut().filter(|recovery| recovery.token == token);
        for counted in
            attempt.flat_map(|recovery| &mut recovery.counted).filter(|counted| counted.node == peer)
        {
            counted.recorded = Some((grants, env.now));
        }
    }

    pub(super) fn on_census(&mut self, peer: NodeId, census: &Census) {
        let is_copied =
            |it: &&mut Recovery| it.step == Step::Recording && it.counted.iter().any(|it| it.node == peer);
        self.recovery.iter_mut().filter(is_copied).for_each(|it| it.census = it.census.union(census));
    }

    /// When the leases that depend on the old incarnation have run out.
    ///
    /// Two leases can outlast the record: the old incarnation's own, and one that a replica which has not
    /// heard of the record holds with its help. Each needs a grant that a counted peer sent before its new
    /// table. A peer in good standing knows when those grants end.
    /// Scripts: recovery/a_successor_waits_for_the_old_lease, recovery/a_successor_waits_for_leases_that_the_old_node_helps
    fn old_leases_end(&self, env: &Env, recovery: &Recovery) -> Instant {
        let has_heard = |peer: &NodeId| self.claims[peer].table[env.me.region.index()] == recovery.drawn;
        let informed: RegionSet = self.good_claimants().filter(has_heard).map(|peer| peer.region).collect();
        let matters = |&region: &RegionId| {
            region == env.me.region
                || !(informed.contains(region) || Rule::RecoveryWaitsOutAllRegions.is_off())
        };
        let end = |peer: &Counted| match peer.recorded.filter(|_| peer.good) {
            Some((grants, heard)) => {
                env.quorum().regions().filter(matters).map(|it| grants.expiry(it, heard)).max()
            }
            None => Some(env.now + with_margin(LONGEST_LEASE)),
        };
        let last = recovery.counted.iter().filter_map(end).max();
        last.filter(|_| !Rule::RecoveryWaitsOutGrants.is_off()).unwrap_or(env.now)
    }

    pub(super) fn advance_recovery(&mut self, env: &mut Env) {
        let Some(mut recovery) = self.recovery.take() else { return };
        // A disk that has been displaced offers its votes as a predecessor only once it has stepped down. So it does that even
        // if it is to move back in, and the next mandate revives it. Script: recovery/a_displaced_disk_steps_down_before_it_moves_back
        let is_displaced = self.is_whole() && recovery.is_about_to_displace(self, env.me);
        if self
            .holder(env.me.region)
            .is_some_and(|holder| is_displaced || !recovery.may_replace(holder, env.me))
        {
            return self.step_down(env);
        }
        if !recovery.is_ending()
            && (!self.is_attempt_valid(env, &recovery) || self.is_held_up(env, &mut recovery))
        {
            env.count(Event::RecoveryRestarted);
            self.drop_goals(env);
            let Recovery { mandate, accepted, begins_after, warm, stalls, .. } = recovery;
            recovery = Recovery { accepted, begins_after, warm, stalls, ..Recovery::new(env, mandate) };
        }
        let was_ending = recovery.is_ending();
        self.step(env, &mut recovery);
        let ends = (recovery.is_ending() && !was_ending).then_some(recovery.token);
        self.recovery = Some(recovery);
        if let Some(token) = ends {
            env.writer.note_good_standing();
            self.save(env);
            env.writer.after_sync(AfterSync::Reinstate(self.shard, token));
        }
    }

    fn step(&mut self, env: &mut Env, recovery: &mut Recovery) {
        let copied = recovery.inventories.iter().all(Pull::is_done) && !self.has_stale_groups(env);
        match recovery.step {
            Step::Gathering if env.writer.synced() < recovery.begins_after => {}
            Step::Gathering
                if let Some(witnesses) = self.choose_to_take_back_from(env)
                    && !self.passes_over(env, recovery, &witnesses) =>
            {
                for peer in &witnesses {
                    self.tell(env, peer.node, ShardMessage::TakeBack { token: recovery.token });
                }
                (recovery.counted, recovery.drawn) = (witnesses, self.table[env.me.region.index()]);
                recovery.step = Step::TakingBack;
            }
            Step::TakingBack | Step::Introducing
                if recovery.counted.iter().all(|peer| peer.recorded.is_some()) =>
            {
                recovery.step = Step::Ending
            }
            Step::Gathering if !recovery.warm => self.begin_warming(env, recovery),
            Step::Gathering if self.needs_survey(env, recovery) => self.begin_survey(env, recovery),
            Step::Gathering => self.begin_recording(env, recovery),
            Step::Warming if copied => {
                recovery.has_surveyed = std::mem::replace(&mut recovery.warm, true);
                recovery.counted.clear();
                recovery.step = Step::Gathering;
            }
            Step::Recording if recovery.counted.iter().all(|peer| peer.recorded.is_some()) => {
                if !Rule::RecordBeforeCopy.is_off() {
                    recovery.pull_inventories();
                }
                recovery.step = Step::Copying { until: self.old_leases_end(env, recovery) };
                // An old node that is running has told the peers by now that it has stepped down, so they no longer report its grants.
                // Script: recovery/a_move_waits_for_no_lease
                for peer in recovery.counted.iter().filter(|_| self.is_moving_in()) {
                    self.tell(env, peer.node, ShardMessage::Record { token: recovery.token, salvage: None });
                }
            }
            Step::Copying { until }
                if copied
                    && until.min(self.old_leases_end(env, recovery)) <= env.now
                    && self.counts_only_holders(recovery) =>
            {
                self.inherit_census(env, &recovery.census);
                self.is_new_holder |= !self.was_last_to_serve(env.me);
                recovery.step =
                    if self.is_new_to_peers(env, recovery) { Step::Settling } else { Step::Ending };
                if let Some(name) = recovery.salvage {
                    self.complete_salvage(name);
                }
            }
            _ => {}
        }
    }

    /// Whether a counted peer may take another node for the last to have served. It must learn better before this one votes.
    /// If only the voters knew, two lost disks could take the proof that the other node's disk lacks a write. A salvage
    /// leaves every other disk out anyway. Script: recovery/a_holder_serves_only_once_three_peers_know_it
    fn is_new_to_peers(&self, env: &Env, recovery: &Recovery) -> bool {
        let names_another = |served: &Table| served[env.me.region.index()].is_none_or(|it| it.node != env.me);
        let is_new = |peer: &Counted| {
            names_another(&self.served)
                || self.claim_of(peer).is_none_or(|claim| names_another(&claim.served))
        };
        recovery.salvage.is_none()
            && recovery.counted.iter().any(is_new)
            && !Rule::PeersKnowWhoServes.is_off()
    }

    /// Whether one of these witnesses has held an attempt up, and an ordinary recovery can do without it.
    /// Script: recovery/a_witness_whose_disk_hangs_is_passed_over
    fn passes_over(&self, env: &Env, recovery: &Recovery, witnesses: &[Counted]) -> bool {
        witnesses.iter().any(|peer| recovery.stalls[peer.node.region.index()] > 0)
            && self.candidates(env).iter().filter(|peer| peer.good).count() > env.quorum().majority()
    }

    fn begin_warming(&mut self, env: &mut Env, recovery: &mut Recovery) {
        let rank = |node: &NodeId| {
            (self.claims[node].status != ReplicaStatus::Good, recovery.stalls[node.region.index()])
        };
        let Some(node) = self.sources(env).into_iter().min_by_key(rank) else { return };
        let claim = &self.claims[&node];
        if claim.status == ReplicaStatus::Good && self.status == (ReplicaStatus::Recovering { blank: true }) {
            recovery.counted = vec![Counted::new(node, claim)];
            recovery.inventories = vec![Pull::for_blank(node, claim.life)];
            recovery.step = Step::Warming;
        } else {
            // An old disk has little to copy, and a peer that is recovering itself is a poor source.
            recovery.warm = self.choose_counted(env, recovery).is_ok();
        }
    }

    /// The peer that gave the first copy may itself lack slots of which the old node has the last readable copy. That must
    /// come out while the old node still counts. Script: damage/a_move_looks_beyond_a_peer_that_is_behind
    fn needs_survey(&self, env: &Env, recovery: &Recovery) -> bool {
        !recovery.has_surveyed
            && recovery.is_about_to_displace(self, env.me)
            && self.claims.values().any(|claim| claim.has_damage)
    }

    fn begin_survey(&mut self, env: &mut Env, recovery: &mut Recovery) {
        if let Ok(counted) = self.choose_counted(env, recovery) {
            recovery.counted = counted;
            recovery.pull_inventories();
            recovery.step = Step::Warming;
        }
    }

    fn begin_recording(&mut self, env: &mut Env, recovery: &mut Recovery) {
        let Ok(counted) = self.choose_counted(env, recovery) else { return };
        if let Some(holder) = self.table[env.me.region.index()].filter(|holder| holder.node != env.me) {
            let is_change = if recovery.mandate.predecessor() == Some(holder.node) {
                self.follow(env, holder)
            } else {
                self.set_handover(env, None)
            };
            if is_change {
                recovery.begins_after = env.writer.open();
                return;
            }
        }
        let Some(counter) = self.incarnation(env.me.region).counter.checked_add(1) else { return };
        env.count(if counted.iter().all(|peer| peer.good) {
            Event::RecoveryFromThree
        } else if counted.iter().any(|peer| peer.is_predecessor) {
            Event::RecoveryFromPredecessor
        } else {
            Event::RecoveryFromAll
        });
        let nonce = if Rule::IncarnationNonce.is_off() { 0 } else { env.random.draw() as u32 };
        let mut table = self.table;
        recovery.drawn = Some(Holder { incarnation: Incarnation { counter, nonce }, node: env.me });
        (table[env.me.region.index()], self.unused) = (recovery.drawn, recovery.drawn);
        self.merge(env, table);
        recovery.has_witnesses =
            counted.len() < env.quorum().majority() && !Rule::ThreeGoodOrAllFour.is_off();
        recovery.salvage = self.salvage_to_make(env, recovery, &counted);
        if let Some(name) = recovery.salvage {
            self.enlist(env, name);
        }
        recovery.counted = counted;
        // The mandate is used up. Two nodes that each kept one against the other would fence each other for
        // ever.
        recovery.mandate = Mandate::Resume;
        let (token, salvage) =
            (recovery.token, recovery.salvage.and(recovery.accepted.clone()).map(Box::new));
        for peer in &recovery.counted {
            self.tell(env, peer.node, ShardMessage::Record { token, salvage: salvage.clone() });
        }
        if Rule::RecordBeforeCopy.is_off() {
            recovery.pull_inventories();
        }
        recovery.step = Step::Recording;
    }

    fn claim_of(&self, peer: &Counted) -> Option<&Claim> {
        self.claims.get(&peer.node).filter(|claim| claim.life == peer.life || Rule::PeerKeepsItsLife.is_off())
    }

    /// Whether the table names every counted peer. One that is recovering too may have been counted before
    /// the table named it.
    fn counts_only_holders(&self, recovery: &Recovery) -> bool {
        let is_holder =
            |peer: &Counted| self.claim_of(peer).is_some_and(|claim| self.is_current(peer.node, claim));
        recovery.counted.iter().all(|peer| peer.is_predecessor || is_holder(peer))
    }

    /// An attempt is valid while its incarnation is the newest, and its peers are who they were.
    fn is_attempt_valid(&self, env: &Env, recovery: &Recovery) -> bool {
        let is_unchanged = |peer: &Counted| {
            let is_chosen =
                || self.candidate(env, peer.node.region).is_none_or(|(node, _)| node == peer.node);
            !peer.interrupted
                && self.claim_of(peer).is_some_and(|claim| match claim.status {
                    _ if peer.is_predecessor => {
                        let is_leftover =
                            recovery.accepted.iter().any(|it| it.leftovers.contains(&peer.node));
                        claim.handover == peer.handover
                            && (is_leftover || self.is_predecessor(peer.node, claim))
                    }
                    ReplicaStatus::Superseded => false,
                    ReplicaStatus::Good => self.is_current(peer.node, claim),
                    ReplicaStatus::Recovering { .. } => claim.handover == peer.handover && is_chosen(),
                })
        };
        recovery.drawn.is_none_or(|drawn| self.table[env.me.region.index()] == Some(drawn))
            && (!recovery.has_witnesses
                || recovery.counted.iter().all(|peer| self.bears_out(peer.node, env.me, recovery.drawn)))
            && recovery.salvage.is_none_or(|name| recovery.accepted.iter().any(|it| it.name == name))
            && (Rule::PeerKeepsItsLife.is_off() || recovery.counted.iter().all(is_unchanged))
    }

    /// Whether a counted peer has long owed an answer, or long been unhealthy, while others could do without it. A peer whose
    /// disk or bulk lane hangs keeps its link and its claim, so nothing else would end the attempt.
    /// Script: recovery/a_peer_whose_disk_hangs_is_passed_over
    fn is_held_up(&self, env: &mut Env, recovery: &mut Recovery) -> bool {
        let candidates = env.quorum().others(env.me.region).filter_map(|region| self.candidate(env, region));
        let good = candidates.filter(|(_, claim)| claim.status == ReplicaStatus::Good).map(|(node, _)| node);
        let good: Vec<NodeId> = good.collect();
        let needed = if recovery.warm { env.quorum().majority() } else { 1 };
        let mut is_held_up = false;
        for peer in &mut recovery.counted {
            let others = good.iter().filter(|&&node| node != peer.node);
            let owed = match recovery.inventories.iter().find(|pull| pull.peer == peer.node) {
                _ if matches!(recovery.step, Step::Recording | Step::Introducing)
                    && peer.recorded.is_none() =>
                {
                    Some(recovery.token)
                }
                // An attempt that counts all four waits until each is its region's holder.
                _ if !peer.good
                    && !peer.is_predecessor
                    && self.holder(peer.node.region) != Some(peer.node) =>
                {
                    Some(recovery.token)
                }
                pull => pull.and_then(Pull::awaited),
            };
            let lags = !env.is_healthy(peer.node)
                && others.clone().filter(|&&node| env.is_healthy(node)).count() >= needed;
            peer.awaited = match peer.awaited {
                _ if others.count() < needed || (owed.is_none() && !lags) => None,
                Some((before, since)) if lags || before == owed => Some((owed, since)),
                _ => Some((owed, env.now)),
            };
            let stalls = &mut recovery.stalls[peer.node.region.index()];
            if peer
                .awaited
                .is_some_and(|(_, since)| env.now.since(since) > PATIENCE * (1 << (*stalls).min(20)))
            {
                env.count(Event::PeerPassedOver);
                (*stalls, is_held_up) = (stalls.saturating_add(1), true);
            }
        }
        is_held_up
    }

    /// Ends an attempt that has counted on a disk which has since turned out to be lost.
    pub(super) fn recount_disks(&mut self) {
        let counted = self.recovery.iter_mut().flat_map(|recovery| &mut recovery.counted);
        counted.filter(|counted| !counted.good).for_each(|counted| counted.interrupted = true);
    }

    pub(super) fn recovery_lost_link(&mut self, peer: NodeId) {
        let counted = self.recovery.iter_mut().flat_map(|recovery| &mut recovery.counted);
        for counted in counted.filter(|counted| counted.node == peer) {
            counted.interrupted = true;
        }
    }

    /// Ends the recovery. The record of good standing is durable now, and with it everything that was copied.
    /// After [`Step::Settling`], the replica is instead like one that has been rebooted before its first vote.
    pub fn reinstate(&mut self, env: &mut Env, token: u64) {
        if let Some(recovery) =
            self.recovery.as_mut().filter(|it| it.token == token && it.step == Step::Settling)
        {
            (self.served[env.me.region.index()], recovery.step) = (recovery.drawn, Step::Introducing);
            recovery.counted.iter_mut().for_each(|peer| peer.recorded = None);
            // An answer to an earlier question must not pass for one to this.
            recovery.token = token.wrapping_add(1);
            let (counted, token) = (recovery.counted.clone(), recovery.token);
            (self.has_lost_writes, self.has_been_doubled) = (false, false);
            self.resume_stream(env.me.region);
            self.stand(env, ReplicaStatus::Recovering { blank: false }, None);
            for peer in counted {
                self.tell(env, peer.node, ShardMessage::Record { token, salvage: None });
            }
        } else if let Some(recovery) = self.recovery.take_if(|recovery| recovery.token == token) {
            self.served[env.me.region.index()] = recovery.drawn;
            env.count(Event::Recovered);
            self.has_been_doubled = false;
            self.resume_stream(env.me.region);
            self.borne_out = self.borne_out_after(&recovery);
            self.stand(env, ReplicaStatus::Good, None);
        }
    }

    /// The last farewell that will have been borne out when this recovery has ended.
    pub(super) fn borne_out_after(&self, recovery: &Recovery) -> Option<u64> {
        self.farewell.filter(|_| recovery.has_witnesses).map(|it| it.token).or(self.borne_out)
    }

    pub(super) fn recovery_status(&self, env: &Env) -> Option<String> {
        let recovery = self.recovery.as_ref()?;
        Some(match recovery.step {
            Step::Gathering => self
                .choose_counted(env, recovery)
                .err()
                .as_ref()
                .map_or("its disk".into(), |it| it.describe(env.quorum())),
            Step::Warming => "a first copy from its peers".into(),
            Step::TakingBack => "its peers to hear that it is back".into(),
            Step::Stopped => "its node to start again".into(),
            Step::Recording => "its peers to record its new incarnation".into(),
            Step::Copying { .. } if !self.counts_only_holders(recovery) => {
                "the holder of another replica, or the node that is to take that replica from it".into()
            }
            Step::Copying { .. } => "a copy of its peers' votes, and old leases to run out".into(),
            Step::Introducing => "its peers to record that it has the replica".into(),
            Step::Settling | Step::Ending => "its disk".into(),
        })
    }
}
