//! The shard map, and the account of which disks count: the check that nothing decided is ever lost.

use std::fmt::Debug;

use quorate_protocol::{
    GroupId, Handover, Holder, Incarnation, Mandate, NodeId, Record, RegionId, ReplicaRecord, ReplicaStatus,
    Shard, Slot, Table,
};

use super::{Cue, World};
use crate::disk::Image;
use crate::names::{Node, Nodes, group_number};

/// What the map says about one region's replica of one shard, and what is really so.
pub struct Placement {
    /// Whom the map names, and what it tells that node to do.
    pub mapped: Node,
    mandate: Mandate,
    /// The latest incarnation that has been in good standing, and its node.
    incarnation: Incarnation,
    last_holder: Node,
    /// That holder, while it waits for its peers to save that it has the replica.
    introduced: Option<Holder>,
    /// Whether that node still has the disk that it had.
    intact: bool,
    /// The replica is moving away from its last holder, and nothing else has happened to either node's disk.
    handing_over: bool,
    /// The nodes that the map has named since the replica began to move. Each may lead to the last holder's
    /// votes.
    heirs: Nodes,
    /// The highest incarnation that has been sent to anybody. It may outlive every disk that knew it.
    announced: Holder,
}

impl Placement {
    pub fn founding(node: Node) -> Placement {
        let incarnation = Incarnation::default();
        let announced = Holder { incarnation, node: node.id() };
        Placement {
            mapped: node,
            mandate: Mandate::Resume,
            incarnation,
            last_holder: node,
            introduced: None,
            intact: true,
            handing_over: false,
            heirs: Nodes::default(),
            announced,
        }
    }

    fn depends_on(&self, node: Node) -> bool {
        self.last_holder == node || self.mapped == node || (self.handing_over && self.heirs.contains(node))
    }
}

impl World {
    pub fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        (0..self.setup.settings.shards).map(Shard)
    }

    pub fn shard_of(&self, group: GroupId) -> Shard {
        group.shard(self.setup.settings.shards)
    }

    fn placement(&mut self, shard: Shard, region: RegionId) -> &mut Placement {
        &mut self.placements[usize::from(shard.0)][region.index()]
    }

    /// The node that the map names.
    pub fn node_for(&self, shard: Shard, region: RegionId) -> Node {
        self.placements[usize::from(shard.0)][region.index()].mapped
    }

    pub fn mapped(&self) -> Nodes {
        self.placements.iter().flatten().map(|placement| placement.mapped).collect()
    }

    /// The nodes that hold a replica, were the last to hold it, or have been moving in.
    pub fn last_holders(&self) -> Nodes {
        let moving = self.placements.iter().flatten().filter(|placement| placement.handing_over);
        let last_holders = self.placements.iter().flatten().map(|placement| placement.last_holder);
        last_holders.chain(moving.flat_map(|placement| placement.heirs.iter())).collect()
    }

    /// Whether the node that the map names has the replica, and no other node that it names doubts that.
    pub fn is_settled(&self, shard: Shard, region: RegionId) -> bool {
        let row = &self.placements[usize::from(shard.0)];
        let Placement { mapped, last_holder, incarnation, .. } = row[region.index()];
        let mut holders =
            row.iter().filter_map(|other| self.host(other.mapped)?.table(shard)?[region.index()]);
        let status = self.host(mapped).and_then(|host| host.status(shard));
        status == Some(ReplicaStatus::Good)
            && mapped == last_holder
            && holders.all(|holder| holder.incarnation <= incarnation)
    }

    /// Whether another node has been told to take the replica, is still trying to, or has fenced its last
    /// holder.
    fn is_contested(&self, shard: Shard, region: RegionId) -> bool {
        let Placement { mapped, last_holder, incarnation, announced, .. } =
            self.placements[usize::from(shard.0)][region.index()];
        let is_rival = |node: Node| {
            let status = self.host(node).and_then(|host| host.status(shard));
            node.region() == region
                && node != last_holder
                && matches!(status, Some(ReplicaStatus::Recovering { .. }))
        };
        let is_fenced = announced.incarnation > incarnation && announced.node != last_holder.id();
        mapped != last_holder || is_fenced || Nodes::ALL.iter().any(is_rival)
    }

    /// Whether the real map would have a claim on the replica, as it also has while the replica moves back to
    /// its last holder.
    fn is_claimed(&self, shard: Shard, region: RegionId) -> bool {
        let is_moving = self.placements[usize::from(shard.0)][region.index()].handing_over;
        self.is_contested(shard, region) || (is_moving && self.is_vacant(shard, region))
    }

    /// A real node deletes its copy only if the holder knows of every incarnation that it knows of itself, and lacks
    /// no group that the copy may have.
    fn has_been_succeeded(&self, shard: Shard, node: Node) -> bool {
        let occupant = |node: Node| self.host(node).and_then(|host| host.replica(shard)?.occupant);
        let replica = |node: Node| self.host(node).and_then(|host| host.replica(shard));
        let may_be_needed = replica(self.node_for(shard, node.region())).is_some_and(|it| it.has_damage)
            && replica(node).and_then(|it| it.handover).is_some_and(|it| it.has_votes());
        self.is_settled(shard, node.region())
            && !may_be_needed
            && occupant(self.node_for(shard, node.region())) >= occupant(node)
    }

    pub(super) fn announce(&mut self, shard: Shard, table: Table) {
        for (placement, holder) in self.placements[usize::from(shard.0)].iter_mut().zip(table) {
            placement.announced =
                holder.map_or(placement.announced, |holder| holder.max(placement.announced));
        }
    }

    /// A replica that is changing nodes counts as a lost disk, unless that is one plain move.
    fn is_lost(&self, shard: Shard, region: RegionId) -> bool {
        !self.placements[usize::from(shard.0)][region.index()].handing_over && self.is_vacant(shard, region)
    }

    fn is_vacant(&self, shard: Shard, region: RegionId) -> bool {
        let Placement { last_holder, intact, .. } = self.placements[usize::from(shard.0)][region.index()];
        let stored = || self.disk(last_holder).replicas.get(&shard).map(|record| record.status);
        let status = self.host(last_holder).and_then(|host| host.status(shard)).or_else(stored);
        let was_fenced =
            matches!(status, Some(ReplicaStatus::Superseded | ReplicaStatus::Recovering { blank: true }));
        !intact || was_fenced || self.is_contested(shard, region)
    }

    /// Whether a shard would be left with at most two lost disks if this replica's were lost too.
    fn can_spare(&self, shard: Shard, region: RegionId) -> bool {
        self.quorum().others(region).filter(|other| self.is_lost(shard, *other)).count()
            < self.quorum().spare()
    }

    /// The map lets a shard move one replica at a time.
    pub fn may_move(&self, shard: Shard, region: RegionId) -> bool {
        self.can_spare(shard, region)
            && !self.quorum().others(region).any(|other| self.is_claimed(shard, other))
    }

    /// A rebuild waits for other moves, but may be ordered however many disks are lost. Only a replica that
    /// is in doubt already makes it count as a loss.
    pub(super) fn may_rebuild(&self, node: Node) -> bool {
        let region = node.region();
        self.shards().filter(|&shard| self.node_for(shard, region) == node).all(|shard| {
            !self.quorum().others(region).any(|other| self.is_claimed(shard, other))
                && (!self.is_lost(shard, region) || self.can_spare(shard, region))
        })
    }

    pub(super) fn can_lose_disk(&self, node: Node) -> bool {
        self.shards().all(|shard| {
            let placement = &self.placements[usize::from(shard.0)][node.region().index()];
            !placement.depends_on(node) || self.can_spare(shard, node.region())
        })
    }

    pub(super) fn lose_disk(&mut self, node: Node) {
        for placement in self.placements.iter_mut().flatten() {
            placement.intact &= placement.last_holder != node;
            placement.handing_over &= !placement.depends_on(node);
        }
    }

    /// Whether one of the `peers` has saved that the node has gone on from this disk: that it was in good standing under a
    /// later incarnation, or had synced a later batch.
    pub(super) fn has_served_since(&self, node: Node, disk: &Image, peers: Nodes) -> bool {
        let region = node.region().index();
        disk.replicas.iter().all(|(shard, record)| {
            let saved =
                peers.iter().filter_map(|peer| self.machines[peer.index()].drive.durable.replicas.get(shard));
            let served = saved.clone().filter_map(|peer| peer.served[region]).max();
            let incarnation = record.served[region].map(|holder| holder.incarnation);
            served.filter(|holder| holder.node == node.id()) > record.served[region]
                || saved
                    .filter_map(|peer| peer.cursors[region])
                    .any(|seen| Some(seen.incarnation) == incarnation && seen.seq > disk.stamp.seq)
        })
    }

    /// Whether an operator could truthfully say that this disk holds every vote that it sent.
    pub(super) fn is_intact(&self, node: Node) -> bool {
        self.disk(node).replicas.keys().all(|shard| {
            let placement = &self.placements[usize::from(shard.0)][node.region().index()];
            placement.last_holder == node && !self.is_vacant(*shard, node.region())
        })
    }

    pub(super) fn reassign(&mut self, shard: Shard, to: Node, mandate: fn(NodeId) -> Mandate) {
        let from = self.node_for(shard, to.region());
        if from == to {
            return;
        }
        let mandate = mandate(from.id());
        let is_move = mandate.predecessor().is_some();
        let is_plain = match mandate {
            Mandate::Move(_) => self.may_move(shard, to.region()) && !self.is_vacant(shard, to.region()),
            Mandate::Rebuild(_) => !self.is_lost(shard, to.region()),
            Mandate::Resume | Mandate::Replace(_) => false,
        };
        let placement = self.placement(shard, to.region());
        placement.heirs = if placement.handing_over { placement.heirs | to.into() } else { to.into() };
        for other in &mut self.placements[usize::from(shard.0)] {
            other.handing_over &= !is_move;
        }
        let placement = self.placement(shard, to.region());
        (placement.mandate, placement.mapped, placement.handing_over) = (mandate, to, is_plain);
    }

    /// Nodes take the replicas that the map gives them, and delete the shards that others have taken over.
    pub(super) fn follow_map(&mut self) {
        for node in self.awake().iter() {
            for shard in self.call(node, |host, _| host.take_summons()) {
                let nodes = self.ids(shard);
                if self.process(node).host.status(shard).is_none() && !nodes.contains(&node.id()) {
                    self.call(node, |host, now| host.acquire(now, shard, nodes, Mandate::Resume));
                }
            }
            for shard in self.shards() {
                let status = self.process(node).host.status(shard);
                let nodes = self.ids(shard);
                let mapped = self.node_for(shard, node.region());
                if mapped == node && status != Some(ReplicaStatus::Good) {
                    let mandate = self.mandate(shard, node.region());
                    self.call(node, |host, now| host.acquire(now, shard, nodes, mandate));
                } else if mapped != node
                    && status.is_some()
                    && self.has_been_succeeded(shard, node)
                    && self.random.u8(..8) == 0
                {
                    self.call(node, |host, now| host.delete_shard(now, shard));
                }
            }
        }
    }

    /// A move from a node that no longer has the replica is a replacement: it must not wait for the others. But a
    /// node that has finished a move, and is then fenced by a late rival, takes the replica back as the real map has it do.
    fn mandate(&self, shard: Shard, region: RegionId) -> Mandate {
        let is_holder = |node: NodeId| {
            self.host(node.into()).and_then(|host| host.status(shard)) == Some(ReplicaStatus::Good)
        };
        let Placement { mandate, handing_over, mapped, last_holder, intact, announced, .. } =
            self.placements[usize::from(shard.0)][region.index()];
        // Healing starts no such node again, so it must be written off.
        let has_dead_rival = || {
            let is_rival = |node: &Node| {
                [Some(announced.node), mandate.displaces()].contains(&Some(node.id()))
                    || self.disk(*node).replicas.contains_key(&shard)
            };
            Nodes::ALL
                .iter()
                .filter(|node| node.region() == region)
                .filter(is_rival)
                .any(|node| self.host(node).is_none())
        };
        match mandate {
            Mandate::Move(node) | Mandate::Rebuild(node)
                if mapped == last_holder && intact && !handing_over && !has_dead_rival() =>
            {
                Mandate::Rebuild(node)
            }
            Mandate::Move(node) | Mandate::Rebuild(node) if !handing_over && !is_holder(node) => {
                Mandate::Replace(node)
            }
            mandate => mandate,
        }
    }

    /// A node that claims good standing from its disk alone is held to that.
    pub(super) fn started(&mut self, node: Node) {
        for shard in self.shards() {
            let good = self.process(node).host.status(shard) == Some(ReplicaStatus::Good);
            let placement = self.placement(shard, node.region());
            if good && placement.last_holder == node && !placement.intact {
                placement.intact = true;
                self.check_shard(shard);
            }
        }
    }

    /// A record has become durable.
    pub(super) fn recorded(&mut self, node: Node, record: &Record) {
        match record {
            Record::Replica(shard, record) if record.status == ReplicaStatus::Good => {
                if let Some(holder) =
                    record.table[node.region().index()].filter(|holder| holder.node == node.id())
                {
                    let is_new = self.became_holder(*shard, node, holder.incarnation);
                    let placement = self.placement(*shard, node.region());
                    if placement.introduced.take_if(|it| *it == holder).is_some() || is_new {
                        self.cues.push((Cue::Recovers, node, None));
                    }
                }
            }
            // A node that takes a replica from another counts as its disk a moment before it is in good standing.
            Record::Replica(shard, record)
                if record.status == (ReplicaStatus::Recovering { blank: false }) =>
            {
                let placement = self.placement(*shard, node.region());
                if let Some(holder) = record.served[node.region().index()]
                    && holder.node == node.id()
                    && record.table[node.region().index()] == Some(holder)
                    && holder.incarnation > placement.incarnation
                    && node != placement.last_holder
                {
                    placement.introduced = Some(holder);
                    self.became_holder(*shard, node, holder.incarnation);
                }
            }
            Record::Forget(shard) => {
                let placement = self.placement(*shard, node.region());
                placement.intact &= placement.last_holder != node;
            }
            _ => {}
        }
    }

    fn became_holder(&mut self, shard: Shard, node: Node, incarnation: Incarnation) -> bool {
        let placement = self.placement(shard, node.region());
        let (new, old) = ((incarnation, node), (placement.incarnation, placement.last_holder));
        let is_new = new > old || (new == old && !placement.intact);
        if is_new {
            (placement.incarnation, placement.last_holder, placement.intact) = (incarnation, node, true);
            placement.handing_over &= placement.mapped != node;
            self.check_shard(shard);
        }
        is_new
    }

    /// Whether every decided entry, and every leader's ballot, is on at least one disk that counts.
    pub(super) fn has_a_copy_of_everything(&self) -> bool {
        let disks = |group: GroupId| {
            let intact = self.placements[usize::from(self.shard_of(group).0)]
                .iter()
                .filter(|placement| placement.intact);
            intact.map(|placement| &self.machines[placement.last_holder.index()].drive.durable)
        };
        let has_entries = self.oracle.logs.iter().all(|(&group, log)| {
            let mut entries = (1..).map(Slot).zip(&log.entries);
            entries.all(|(slot, (entry, _))| disks(group).any(|disk| disk.holds(group, slot, entry)))
        });
        let has_ballots = self.oracle.leaders.iter().all(|(&group, &ballot)| {
            disks(group)
                .any(|disk| disk.groups.get(&group).is_some_and(|held| held.acceptor.promise >= ballot))
        });
        has_entries && has_ballots
    }

    pub(super) fn needs_salvage(&self, shard: Shard) -> bool {
        self.awake().iter().any(|node| {
            self.host(node).and_then(|host| host.replica(shard)).is_some_and(|it| it.needs_salvage)
        })
    }

    /// Whether the shard has had a lossy salvage that this disk will never be part of. Until the node hears of that, it may
    /// go on with the history that was given up.
    pub(super) fn is_left_behind(&self, node: Node, group: GroupId) -> bool {
        let record = |node| self.disk(node).replicas.get(&self.shard_of(group));
        let was_cut = self.oracle.logs.get(&group).is_some_and(|log| log.was_cut);
        record(node).filter(|own| was_cut && own.enlisted.is_empty()).is_some_and(|own| {
            let number = |record: &ReplicaRecord| record.salvage.map(|salvage| salvage.number);
            Nodes::ALL.iter().filter_map(record).any(|other| number(other) > number(own))
        })
    }

    /// Forgets what only the shard's lost disks had: entries, ballots and incarnations.
    pub(super) fn give_up(&mut self, shard: Shard) {
        let is_left = |&node: &Node| {
            self.host(node).and_then(|host| host.replica(shard)).is_some_and(|replica| {
                let has_votes = replica.handover.is_some_and(Handover::has_votes);
                !replica.is_obsolete && (has_votes || replica.status != ReplicaStatus::Superseded)
            })
        };
        let left: Nodes = self.awake().iter().filter(is_left).collect();
        for group in Vec::from_iter(self.oracle.logs.keys().copied().filter(|&it| self.shard_of(it) == shard))
        {
            let entries = (1..).map(Slot).zip(&self.oracle.logs[&group].entries);
            let held = entries.take_while(|(slot, (entry, _))| {
                left.iter().any(|node| self.disk(node).holds(group, *slot, entry))
            });
            self.oracle.give_up(group, Slot(held.count() as u64));
        }
        for region in self.quorum().regions() {
            let known = left.iter().filter_map(|node| self.host(node)?.table(shard)?[region.index()]).max();
            let placement = self.placement(shard, region);
            if !placement.intact {
                let incarnation = Incarnation::default();
                placement.announced = known.unwrap_or(Holder { incarnation, ..placement.announced });
                placement.incarnation = placement.incarnation.min(placement.announced.incarnation);
            }
        }
    }

    fn check_shard(&self, shard: Shard) {
        let is_in_shard = |group: &&GroupId| self.shard_of(**group) == shard;
        self.oracle.logs.keys().filter(is_in_shard).for_each(|group| self.check_durable(*group, Slot(0)));
        self.oracle.leaders.keys().filter(is_in_shard).for_each(|group| self.check_promised(*group));
    }

    pub(super) fn check_durable(&self, group: GroupId, after: Slot) {
        let entries = (1..).map(Slot).zip(&self.oracle.logs[&group].entries);
        for (slot, (entry, _)) in entries.skip(after.0 as usize) {
            self.check_majority(group, slot, |disk| disk.holds(group, slot, entry));
        }
    }

    pub(super) fn check_promised(&self, group: GroupId) {
        let ballot = self.oracle.leaders[&group];
        self.check_majority(group, ballot, |disk| {
            disk.groups.get(&group).is_some_and(|held| held.acceptor.promise >= ballot)
        });
    }

    /// Every decided entry, and every leader's ballot, is on a majority of the disks that count, less
    /// those that are lost now. So a recovery that fails to restore one is caught at once, and not
    /// only if a further failure happens to lose it.
    fn check_majority(&self, group: GroupId, what: impl Debug, holds: impl Fn(&Image) -> bool) {
        let row = self.placements[usize::from(self.shard_of(group).0)].iter();
        let holders = row.filter(|placement| {
            !placement.intact || holds(&self.machines[placement.last_holder.index()].drive.durable)
        });
        let holders: Nodes = holders.map(|placement| placement.last_holder).collect();
        let group = group_number(group);
        assert!(
            holders.iter().count() >= self.quorum().majority(),
            "durability: {what:?} of group {group} is only on {holders:?}"
        );
    }
}
