//! The shard map, and the account of which disks count: the check that nothing decided is ever lost.

use std::fmt::Debug;

use quorate_protocol::{
    GroupId, Holder, Incarnation, MAJORITY, Mandate, NodeId, REGIONS, Record, RegionId, ReplicaStatus, Shard,
    Slot, Table,
};

use super::{Cue, World};
use crate::disk::Image;
use crate::names::{Node, Nodes, group_number};

/// One seat of one shard.
pub struct Placement {
    /// Whom the map names, and what it tells that node to do.
    pub mapped: Node,
    mandate: Mandate,
    /// The latest incarnation that has been in good standing, and its node.
    incarnation: Incarnation,
    tenant: Node,
    /// Whether that node still has the disk that it had.
    intact: bool,
    /// The seat is moving away from the tenant, and nothing else has happened to either node's disk.
    handing_over: bool,
    /// The nodes that the map has named since the seat began to move. Each may lead to the tenant's votes.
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
            tenant: node,
            intact: true,
            handing_over: false,
            heirs: Nodes::default(),
            announced,
        }
    }

    fn depends_on(&self, node: Node) -> bool {
        self.tenant == node || self.mapped == node || (self.handing_over && self.heirs.contains(node))
    }
}

impl World {
    pub fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        (0..self.setup.settings.shards).map(Shard)
    }

    pub fn shard_of(&self, group: GroupId) -> Shard {
        group.shard(self.setup.settings.shards)
    }

    fn placement(&mut self, shard: Shard, seat: RegionId) -> &mut Placement {
        &mut self.placements[usize::from(shard.0)][seat.index()]
    }

    /// The node that the map names.
    pub fn node_for(&self, shard: Shard, seat: RegionId) -> Node {
        self.placements[usize::from(shard.0)][seat.index()].mapped
    }

    pub fn mapped(&self) -> Nodes {
        self.placements.iter().flatten().map(|placement| placement.mapped).collect()
    }

    /// Those that have a seat, were the last to have it, or have been on their way into it.
    pub fn tenants(&self) -> Nodes {
        let moving = self.placements.iter().flatten().filter(|placement| placement.handing_over);
        let tenants = self.placements.iter().flatten().map(|placement| placement.tenant);
        tenants.chain(moving.flat_map(|placement| placement.heirs.iter())).collect()
    }

    /// Whether the node that the map names has the seat, and no other node that it names doubts that.
    pub fn is_settled(&self, shard: Shard, seat: RegionId) -> bool {
        let row = &self.placements[usize::from(shard.0)];
        let Placement { mapped, tenant, incarnation, .. } = row[seat.index()];
        let mut holders = row.iter().filter_map(|other| self.host(other.mapped)?.table(shard)?[seat.index()]);
        let standing = self.host(mapped).and_then(|host| host.standing(shard));
        standing == Some(ReplicaStatus::Good)
            && mapped == tenant
            && holders.all(|holder| holder.incarnation <= incarnation)
    }

    /// Whether another node has been told to take the seat, is still trying to, or has fenced its tenant.
    fn is_contested(&self, shard: Shard, seat: RegionId) -> bool {
        let Placement { mapped, tenant, incarnation, announced, .. } =
            self.placements[usize::from(shard.0)][seat.index()];
        let is_rival = |node: Node| {
            let standing = self.host(node).and_then(|host| host.standing(shard));
            node.seat() == seat
                && node != tenant
                && matches!(standing, Some(ReplicaStatus::Recovering { .. }))
        };
        let is_fenced = announced.incarnation > incarnation && announced.node != tenant.id();
        mapped != tenant || is_fenced || Nodes::ALL.iter().any(is_rival)
    }

    /// Whether the real map would have a claim on the seat, as it also has while the seat moves back to its tenant.
    fn is_claimed(&self, shard: Shard, seat: RegionId) -> bool {
        let is_moving = self.placements[usize::from(shard.0)][seat.index()].handing_over;
        self.is_contested(shard, seat) || (is_moving && self.is_vacant(shard, seat))
    }

    /// A real node deletes its copy only if the holder knows of every incarnation that it knows of itself.
    fn has_been_succeeded(&self, shard: Shard, node: Node) -> bool {
        let occupant = |node: Node| self.host(node).and_then(|host| host.seat(shard)?.occupant);
        self.is_settled(shard, node.seat()) && occupant(self.node_for(shard, node.seat())) >= occupant(node)
    }

    pub(super) fn announce(&mut self, shard: Shard, table: Table) {
        for (placement, holder) in self.placements[usize::from(shard.0)].iter_mut().zip(table) {
            placement.announced =
                holder.map_or(placement.announced, |holder| holder.max(placement.announced));
        }
    }

    /// A seat that is changing nodes counts as a lost disk, unless that is one plain move.
    fn is_lost(&self, shard: Shard, seat: RegionId) -> bool {
        !self.placements[usize::from(shard.0)][seat.index()].handing_over && self.is_vacant(shard, seat)
    }

    fn is_vacant(&self, shard: Shard, seat: RegionId) -> bool {
        let Placement { tenant, intact, .. } = self.placements[usize::from(shard.0)][seat.index()];
        let stored = || self.disk(tenant).seats.get(&shard).map(|record| record.standing);
        let standing = self.host(tenant).and_then(|host| host.standing(shard)).or_else(stored);
        let was_fenced =
            matches!(standing, Some(ReplicaStatus::Superseded | ReplicaStatus::Recovering { blank: true }));
        !intact || was_fenced || self.is_contested(shard, seat)
    }

    /// Whether a shard would be left with at most two lost disks if this seat's were lost too.
    fn can_spare(&self, shard: Shard, seat: RegionId) -> bool {
        seat.others().filter(|other| self.is_lost(shard, *other)).count() < REGIONS - MAJORITY
    }

    /// The map lets a shard move one seat at a time.
    pub fn may_move(&self, shard: Shard, seat: RegionId) -> bool {
        self.can_spare(shard, seat) && !seat.others().any(|other| self.is_claimed(shard, other))
    }

    /// A rebuild waits for other moves, but may be ordered however many disks are lost. Only a seat that is
    /// in doubt already makes it count as a loss.
    pub(super) fn may_rebuild(&self, node: Node) -> bool {
        let seat = node.seat();
        self.shards().filter(|&shard| self.node_for(shard, seat) == node).all(|shard| {
            !seat.others().any(|other| self.is_claimed(shard, other))
                && (!self.is_lost(shard, seat) || self.can_spare(shard, seat))
        })
    }

    pub(super) fn can_lose_disk(&self, node: Node) -> bool {
        self.shards().all(|shard| {
            let placement = &self.placements[usize::from(shard.0)][node.seat().index()];
            !placement.depends_on(node) || self.can_spare(shard, node.seat())
        })
    }

    pub(super) fn lose_disk(&mut self, node: Node) {
        for placement in self.placements.iter_mut().flatten() {
            placement.intact &= placement.tenant != node;
            placement.handing_over &= !placement.depends_on(node);
        }
    }

    /// Whether an operator could truthfully say that this disk holds every vote that it sent.
    pub(super) fn is_intact(&self, node: Node) -> bool {
        self.disk(node).seats.keys().all(|shard| {
            let placement = &self.placements[usize::from(shard.0)][node.seat().index()];
            placement.tenant == node && !self.is_vacant(*shard, node.seat())
        })
    }

    pub(super) fn reassign(&mut self, shard: Shard, to: Node, mandate: fn(NodeId) -> Mandate) {
        let from = self.node_for(shard, to.seat());
        if from == to {
            return;
        }
        let mandate = mandate(from.id());
        let is_move = mandate.predecessor().is_some();
        let is_plain = match mandate {
            Mandate::Move(_) => self.may_move(shard, to.seat()) && !self.is_vacant(shard, to.seat()),
            Mandate::Rebuild(_) => !self.is_lost(shard, to.seat()),
            Mandate::Resume | Mandate::Replace(_) => false,
        };
        let placement = self.placement(shard, to.seat());
        placement.heirs = if placement.handing_over { placement.heirs | to.into() } else { to.into() };
        for other in &mut self.placements[usize::from(shard.0)] {
            other.handing_over &= !is_move;
        }
        let placement = self.placement(shard, to.seat());
        (placement.mandate, placement.mapped, placement.handing_over) = (mandate, to, is_plain);
    }

    /// Nodes take the seats that the map gives them, and delete the shards that others have taken over.
    pub(super) fn follow_map(&mut self) {
        for node in self.awake().iter() {
            for shard in self.shards() {
                let standing = self.process(node).host.standing(shard);
                let nodes = self.ids(shard);
                let mapped = self.node_for(shard, node.seat());
                if mapped == node && standing != Some(ReplicaStatus::Good) {
                    let mandate = self.mandate(shard, node.seat());
                    self.call(node, |host, now| host.acquire(now, shard, nodes, mandate));
                } else if mapped != node
                    && standing.is_some()
                    && self.has_been_succeeded(shard, node)
                    && self.random.u8(..8) == 0
                {
                    self.call(node, |host, now| host.release(now, shard));
                }
            }
        }
    }

    /// A move from a node that no longer has the seat is a replacement: it must not wait for the others.
    fn mandate(&self, shard: Shard, seat: RegionId) -> Mandate {
        let has_seat = |node: NodeId| {
            self.host(node.into()).and_then(|host| host.standing(shard)) == Some(ReplicaStatus::Good)
        };
        let Placement { mandate, handing_over, .. } = self.placements[usize::from(shard.0)][seat.index()];
        match mandate {
            Mandate::Move(node) | Mandate::Rebuild(node) if !handing_over && !has_seat(node) => {
                Mandate::Replace(node)
            }
            mandate => mandate,
        }
    }

    /// A node that claims good standing from its disk alone is held to that.
    pub(super) fn started(&mut self, node: Node) {
        for shard in self.shards() {
            let good = self.process(node).host.standing(shard) == Some(ReplicaStatus::Good);
            let placement = self.placement(shard, node.seat());
            if good && placement.tenant == node && !placement.intact {
                placement.intact = true;
                self.check_shard(shard);
            }
        }
    }

    /// A record has become durable.
    pub(super) fn recorded(&mut self, node: Node, record: &Record) {
        match record {
            Record::Replica(shard, record) if record.standing == ReplicaStatus::Good => {
                if let Some(holder) =
                    record.table[node.seat().index()].filter(|holder| holder.node == node.id())
                {
                    self.took_seat(*shard, node, holder.incarnation);
                }
            }
            Record::Forget(shard) => {
                let placement = self.placement(*shard, node.seat());
                placement.intact &= placement.tenant != node;
            }
            _ => {}
        }
    }

    fn took_seat(&mut self, shard: Shard, node: Node, incarnation: Incarnation) {
        let placement = self.placement(shard, node.seat());
        let (new, old) = ((incarnation, node), (placement.incarnation, placement.tenant));
        if new > old || (new == old && !placement.intact) {
            (placement.incarnation, placement.tenant, placement.intact) = (incarnation, node, true);
            placement.handing_over &= placement.mapped != node;
            self.cues.push((Cue::Recovers, node, None));
            self.check_shard(shard);
        }
    }

    /// Whether every decided entry, and every leader's ballot, is on at least one disk that counts.
    pub(super) fn has_a_copy_of_everything(&self) -> bool {
        let disks = |group: GroupId| {
            let intact =
                self.placements[usize::from(self.shard_of(group).0)].iter().filter(|seat| seat.intact);
            intact.map(|seat| &self.machines[seat.tenant.index()].drive.durable)
        };
        let has_entries = self.oracle.logs.iter().all(|(&group, log)| {
            let mut entries = (1..).map(Slot).zip(&log.entries);
            entries.all(|(slot, (entry, _))| disks(group).any(|disk| disk.holds(group, slot, entry)))
        });
        let has_ballots = self.oracle.leaders.iter().all(|(&group, &ballot)| {
            disks(group).any(|disk| disk.groups.get(&group).is_some_and(|held| held.pledge.promise >= ballot))
        });
        has_entries && has_ballots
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
            disk.groups.get(&group).is_some_and(|held| held.pledge.promise >= ballot)
        });
    }

    /// Every decided entry, and every leader's ballot, is on a majority of the disks that count, less
    /// those that are lost now. So a recovery that fails to restore one is caught at once, and not
    /// only if a further failure happens to lose it.
    fn check_majority(&self, group: GroupId, what: impl Debug, holds: impl Fn(&Image) -> bool) {
        let row = self.placements[usize::from(self.shard_of(group).0)].iter();
        let holders =
            row.filter(|seat| !seat.intact || holds(&self.machines[seat.tenant.index()].drive.durable));
        let holders: Nodes = holders.map(|seat| seat.tenant).collect();
        let group = group_number(group);
        assert!(
            holders.iter().count() >= MAJORITY,
            "durability: {what:?} of group {group} is only on {holders:?}"
        );
    }
}
