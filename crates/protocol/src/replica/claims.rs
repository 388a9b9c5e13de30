//! Claims, in which replicas tell each other where they stand, and the table of holders that those spread.

use std::collections::BTreeSet;

use super::recovery::Recovery;
use super::{Mandate, Replica};
use crate::context::Env;
use crate::rules::Rule;
use crate::{Claim, Handover, NodeId, RegionSet, ReplicaStatus, Roster, ShardMessage, Table};

impl Replica {
    pub(super) fn on_claim(&mut self, env: &mut Env, peer: NodeId, claim: Claim) {
        if !claim.fits(env.quorum()) {
            return;
        }
        if !self.shares_history(env, &claim) {
            self.link_down(env, peer);
            // Only the side that knows of the later salvage answers, or the two would never stop.
            if !self.is_obsolete && self.salvage > claim.salvage {
                self.tell_claim(env, peer);
            }
            return;
        }
        self.review_enlistment(env, peer, &claim);
        let table = claim.table;
        let (theirs, ours) = (table[env.me.region.index()], self.table[env.me.region.index()]);
        self.has_been_doubled |=
            theirs > ours && theirs.is_some_and(|holder| holder.node == env.me) && self.is_whole();
        self.merge_served(env, claim.served);
        self.merge_void(env, claim.voiding);
        if claim.has_lost_writes && self.claims.get(&peer).is_some_and(|old| !old.has_lost_writes) {
            self.recount_disks();
        }
        let life = claim.life;
        let is_new = self.claims.insert(peer, claim).is_none_or(|old| old.life != life);
        self.look_for_rollback(env);
        self.merge(env, table);
        self.follow_unseen_holder(env);
        if is_new {
            self.tell_claim(env, peer);
        }
        self.greet_predecessors(env);
        let epoch = self.epoch;
        self.choose_peers(env);
        // A region that has been barred would otherwise learn of it from its first writes.
        if self.has_come_since(peer.region, epoch) && self.peer(peer.region) == Some(peer) {
            self.tell_floors(env, peer);
        }
    }

    /// An incarnation is on its node's disk before it is in good standing. So a disk that does not know of one that
    /// has served is an older copy, or the node has gone on with another disk. Unlike the freshness counter, that
    /// proof outlasts a reboot.
    /// Script: recovery/peers_prove_a_disk_old
    fn merge_served(&mut self, env: &mut Env, served: Table) {
        let merged = env.quorum().each(|region| self.served[region.index()].max(served[region.index()]));
        let before = std::mem::replace(&mut self.served, merged);
        let has_votes = self.is_whole() || self.handover.is_some_and(Handover::has_votes);
        if has_votes && self.has_served_since(env.me, &before) {
            self.has_lost_writes = true;
            self.save(env);
        } else if merged != before {
            // It is on the disk before any vote that this replica casts together with that holder.
            env.writer.write_lazily(self.record());
        }
    }

    /// Whether that node has been in good standing with a disk that knew more than `known`.
    pub(super) fn has_served_since(&self, node: NodeId, known: &Table) -> bool {
        let served = self.served[node.region.index()].filter(|holder| holder.node == node);
        served > known[node.region.index()] && !Rule::PeersProveADiskOld.is_off()
    }

    /// Whether no other node of its region is known to have been in good standing after that one. The table cannot
    /// tell, because an incarnation that nobody had heard of may turn up late, and be the highest.
    /// Script: recovery/a_disk_that_returns_with_a_later_incarnation_is_still_old
    pub(super) fn was_last_to_serve(&self, node: NodeId) -> bool {
        self.served[node.region.index()].is_none_or(|holder| holder.node == node)
            || Rule::OnlyTheLastToServeCounts.is_off()
    }

    /// Whether this disk held the replica when it was last in use.
    pub(super) fn is_whole(&self) -> bool {
        matches!(self.status, ReplicaStatus::Good | ReplicaStatus::Recovering { blank: false })
    }

    /// Takes the newer holder of each region's replica from a peer's table. Any change is announced ahead of
    /// all later messages.
    pub(super) fn merge(&mut self, env: &mut Env, table: Table) {
        let newer: RegionSet = env
            .quorum()
            .regions()
            .filter(|region| table[region.index()] > self.table[region.index()])
            .collect();
        if newer == RegionSet::NONE {
            return;
        }
        for region in newer.iter() {
            self.former_grants.retain(|&(_, until)| until > env.now);
            self.former_grants.extend(self.holder(region).map(|node| (node, self.usable_until(env, node))));
            self.table[region.index()] = table[region.index()];
            self.replaced = self.replaced.with(region);
            if let Some(witnessed) = &mut self.witnessed[region.index()] {
                witnessed.successor = witnessed.successor.or(table[region.index()]);
            }
        }
        self.roster = Roster::of(&self.table);
        self.succession.begin_again();
        let is_settled = self.is_good() || self.recovery.as_ref().is_some_and(Recovery::is_ending);
        if is_settled && newer.contains(env.me.region) && !Rule::StopWhenSuperseded.is_off() {
            self.step_down(env);
        }
        // An attempt that this node has forgotten may have drawn the higher incarnation. No other node will
        // come to finish it, so this one must.
        let is_named = newer.contains(env.me.region) && self.holder(env.me.region) == Some(env.me);
        if is_named && self.status == ReplicaStatus::Superseded {
            return self.revive(env, Mandate::Resume, !is_settled);
        }
        self.save(env);
        if !Rule::TableFirst.is_off() || newer.contains(env.me.region) {
            self.announce(env);
        }
    }

    /// Whether the node's own idea of its incarnation is the newest that anybody has told us of.
    pub(super) fn is_current(&self, node: NodeId, claim: &Claim) -> bool {
        let own = claim.table[node.region.index()];
        own.is_some_and(|holder| holder.node == node)
            && (own == self.table[node.region.index()] || Rule::IgnoreSuperseded.is_off())
    }

    pub(super) fn is_good_peer(&self, node: NodeId, claim: &Claim) -> bool {
        claim.status == ReplicaStatus::Good && self.is_current(node, claim)
    }

    pub(super) fn tell_claim(&self, env: &mut Env, peer: NodeId) {
        let &Replica { status, handover, has_lost_writes, table, served, salvage, life, .. } = self;
        let displaced = self.displaced.clone();
        let claim = Claim {
            // Only a node whose claim is here is sure to be told when this ends.
            is_vacant: self.is_vacant(env.me) && self.knows(peer),
            has_damage: self.claims_damage,
            status,
            handover,
            displaced,
            awaited: self.displaced_nodes().collect(),
            has_lost_writes,
            table,
            served,
            salvage,
            enlisted: self.enlisted.clone(),
            witnessed: self.witnessed,
            voiding: self.succession.claimed,
            cursors: table.quorum().each(|region| self.streams[region.index()].cursor),
            life,
        };
        self.tell(env, peer, ShardMessage::Claim(Box::new(claim)));
    }

    pub(super) fn announce(&self, env: &mut Env) {
        let listeners: BTreeSet<NodeId> = self.contacts(env.me).chain(self.claims.keys().copied()).collect();
        for listener in listeners {
            self.tell_claim(env, listener);
        }
    }
}
