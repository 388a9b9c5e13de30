//! The recovery protocol, reduced to what the map's rules can see of it.
//!
//! There is one shard and one acknowledged write. All peers share one table, which running nodes hear of at
//! once, and a node that has been down only later. A replica chooses its peers, fences and finishes in three
//! steps, so that several replicas can each fence in the belief that the others are in good standing.
//! The simulator checks the real protocol.

use quorate_protocol::{
    Handover, Holder, Incarnation, Mandate, NodeId, PerRegion, Quorum, RegionId, ReplicaState, ReplicaStatus,
};

/// How many nodes a region can have.
pub const PER_REGION: usize = 3;
const BLANK: ReplicaStatus = ReplicaStatus::Recovering { blank: true };

/// What one node's disk has of the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Copy {
    pub status: ReplicaStatus,
    handover: Option<Handover>,
    occupant: Option<Holder>,
    pub has_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Machine {
    pub is_up: bool,
    pub copy: Option<Copy>,
    mandate: Mandate,
    /// It has found enough peers, and its fence is on its way.
    is_fencing: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replicas {
    machines: PerRegion<[Machine; PER_REGION]>,
    table: PerRegion<Holder>,
}

pub fn nodes_of(region: RegionId) -> impl Iterator<Item = NodeId> {
    (0..PER_REGION as u16).map(move |number| NodeId { region, number })
}

impl Copy {
    /// The copy of a region's first node when the cluster was created.
    pub fn first(region: RegionId) -> Copy {
        let occupant =
            Some(Holder { incarnation: Incarnation::default(), node: NodeId { region, number: 0 } });
        Copy { status: ReplicaStatus::Good, handover: None, occupant, has_write: false }
    }

    fn predecessor(&self) -> Option<NodeId> {
        self.handover?.predecessor()
    }
}

impl Replicas {
    /// Each region's first node holds the shard, and a bare majority of them has the write.
    pub fn new() -> Replicas {
        let machine = |region: RegionId, number| Machine {
            is_up: true,
            copy: (number == 0)
                .then(|| Copy { has_write: region.index() < Quorum::FIVE.majority(), ..Copy::first(region) }),
            mandate: Mandate::Resume,
            is_fencing: false,
        };
        Replicas {
            machines: Quorum::FIVE.each(|region| std::array::from_fn(|number| machine(region, number))),
            table: Quorum::FIVE.each(|region| Copy::first(region).occupant.unwrap()),
        }
    }

    pub fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[node.region.index()][usize::from(node.number)]
    }

    pub fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.region.index()][usize::from(node.number)]
    }

    /// The node that the peers' table names.
    pub fn occupant(&self, region: RegionId) -> NodeId {
        self.table[region.index()].node
    }

    /// Whether the node that the table names is in good standing, running or not.
    pub fn is_filled(&self, region: RegionId) -> bool {
        self.machine(self.occupant(region)).copy.is_some_and(|copy| copy.status == ReplicaStatus::Good)
    }

    /// The copy of a running node that has heard the latest news of its replica.
    fn linked(&self, node: NodeId) -> Option<Copy> {
        let Machine { is_up, copy, .. } = *self.machine(node);
        copy.filter(|copy| is_up && copy.occupant == Some(self.table[node.region.index()]))
    }

    fn good_peers(&self, me: NodeId) -> Vec<Copy> {
        let peers = Quorum::FIVE.others(me.region).filter_map(|region| self.linked(self.occupant(region)));
        peers.filter(|copy| copy.status == ReplicaStatus::Good).collect()
    }

    /// What `Host::replica` would say.
    pub fn state(&self, node: NodeId) -> Option<ReplicaState> {
        let Copy { status, handover, occupant, .. } = self.machine(node).copy?;
        let is_good = status == ReplicaStatus::Good && self.linked(node).is_some();
        let is_confirmed = is_good && self.good_peers(node).len() + 1 >= Quorum::FIVE.majority();
        Some(ReplicaState {
            status,
            handover,
            occupant,
            is_confirmed,
            needs_salvage: false,
            is_salvaging: false,
            is_obsolete: false,
            has_damage: false,
            salvage: None,
        })
    }

    /// The process ends, and forgets its mandate. After a loss of power it cannot prove that its disk is fresh.
    pub fn stop(&mut self, node: NodeId, loses_power: bool) {
        let machine = self.machine_mut(node);
        (machine.is_up, machine.is_fencing, machine.mandate) = (false, false, Mandate::Resume);
        if let Some(copy) = machine.copy.as_mut().filter(|it| loses_power && it.status == ReplicaStatus::Good)
        {
            copy.status = ReplicaStatus::Recovering { blank: false };
        }
    }

    /// `Host::acquire`. `contact` is the node that the map names for this region.
    pub fn acquire(&mut self, me: NodeId, contact: NodeId, mandate: Mandate) {
        let machine = self.machine_mut(me);
        let blank = Copy { status: BLANK, handover: None, occupant: None, has_write: false };
        let copy = machine.copy.get_or_insert(blank);
        let keeps_handover = match (mandate, copy.predecessor()) {
            (Mandate::Replace(_), _) => false,
            (Mandate::Resume, Some(predecessor)) => predecessor == contact,
            (Mandate::Move(node), Some(predecessor)) => predecessor == node,
            _ => true,
        };
        copy.handover = copy.handover.filter(|_| keeps_handover);
        if mandate != Mandate::Resume {
            machine.mandate = mandate;
            if copy.status == ReplicaStatus::Superseded {
                copy.status = BLANK;
            }
        }
        self.hear(me);
    }

    /// `Host::renounce`
    pub fn renounce(&mut self, me: NodeId) {
        self.machine_mut(me).mandate = Mandate::Resume;
        self.hear(me);
    }

    /// The node learns the table, and gives way unless it may displace the node named there.
    pub fn hear(&mut self, me: NodeId) {
        let newest = self.table[me.region.index()];
        let machine = self.machine_mut(me);
        let Some(copy) = machine.copy.as_mut().filter(|_| machine.is_up) else { return };
        let is_news = copy.occupant.replace(newest) != Some(newest);
        if newest.node == me {
            if is_news && copy.status == ReplicaStatus::Superseded {
                (copy.status, copy.handover) = (BLANK, None);
            }
        } else if machine.mandate.displaces() != Some(newest.node) && copy.status != ReplicaStatus::Superseded
        {
            copy.handover = if copy.status == BLANK { copy.handover } else { Some(Handover::Left) };
            (copy.status, machine.mandate, machine.is_fencing) =
                (ReplicaStatus::Superseded, Mandate::Resume, false);
        }
    }

    /// Takes the next step of a node's recovery, if it can. Returns whether the replica is now in good standing.
    pub fn recover(&mut self, me: NodeId) -> bool {
        let Some(mut copy) =
            self.linked(me).filter(|it| matches!(it.status, ReplicaStatus::Recovering { .. }))
        else {
            return false;
        };
        let (Machine { mandate, is_fencing, .. }, occupant) = (*self.machine(me), self.occupant(me.region));
        if occupant == me {
            let Some(has_write) = self.copy_from_peers(me, copy) else { return false };
            copy = Copy {
                status: ReplicaStatus::Good,
                handover: None,
                has_write: copy.has_write || has_write,
                ..copy
            };
            *self.machine_mut(me) =
                Machine { is_up: true, copy: Some(copy), mandate: Mandate::Resume, is_fencing: false };
            return true;
        }
        if is_fencing {
            let newest = &mut self.table[me.region.index()];
            (newest.node, newest.incarnation.counter) = (me, newest.incarnation.counter + 1);
            let machine = self.machine_mut(me);
            (machine.mandate, machine.is_fencing) = (Mandate::Resume, false);
            nodes_of(me.region).for_each(|node| self.hear(node));
        } else if self.may_fence(me, mandate) {
            let has_votes = copy.handover.is_some_and(Handover::has_votes);
            copy.handover =
                mandate.predecessor().map(if has_votes { Handover::Back } else { Handover::From });
            let machine = self.machine_mut(me);
            (machine.copy, machine.is_fencing) = (Some(copy), true);
        }
        false
    }

    fn may_fence(&self, me: NodeId, mandate: Mandate) -> bool {
        let good = self.good_peers(me).len();
        let answers = |node| self.linked(node).is_some_and(|copy| copy.status != ReplicaStatus::Superseded);
        match mandate {
            Mandate::Resume => false,
            Mandate::Move(_) => good == Quorum::FIVE.peers(),
            Mandate::Rebuild(_) => good >= Quorum::FIVE.majority(),
            Mandate::Replace(_) => {
                good >= Quorum::FIVE.majority()
                    || Quorum::FIVE.others(me.region).all(|region| nodes_of(region).any(answers))
            }
        }
    }

    /// Whether the worst choice of peers has the write, or `None` if there are not enough of them.
    fn copy_from_peers(&self, me: NodeId, own: Copy) -> Option<bool> {
        let good = self.good_peers(me);
        if good.len() >= Quorum::FIVE.majority() {
            return Some(good.iter().filter(|copy| !copy.has_write).count() < Quorum::FIVE.majority());
        } else if own.predecessor().is_some() {
            return None;
        }
        let (mut has_write, mut empty) = (false, usize::from(own.status == BLANK));
        for region in Quorum::FIVE.others(me.region) {
            let mut chain = vec![self.occupant(region)];
            let mut copy = self.linked(chain[0]).filter(|copy| copy.status != ReplicaStatus::Superseded)?;
            let mut is_whole = copy.status != BLANK;
            has_write |= copy.has_write;
            while let Some(node) = copy.predecessor() {
                copy = self.linked(node)?;
                let has_votes = copy.handover.is_some_and(Handover::has_votes);
                has_write |= has_votes && copy.has_write;
                is_whole = has_votes && copy.predecessor().is_none();
                if let Some(first) = chain.iter().position(|&known| known == node) {
                    let mut handovers = chain[first..].iter().filter_map(|&node| self.linked(node)?.handover);
                    is_whole = handovers.any(Handover::has_votes);
                    break;
                }
                chain.push(node);
            }
            empty += usize::from(!is_whole);
        }
        (empty < Quorum::FIVE.majority()).then_some(has_write)
    }
}
