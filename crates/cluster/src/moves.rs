//! The rules by which replicas change hands. They do no I/O: the node's `mover` carries them out, and
//! an exhaustive model checks them.
//!
//! A node that should get a shard claims it in the map, takes the replica by the recovery procedure, and
//! then records that it holds it. While a replica is moving in, it can recover only from a majority of peers
//! in good standing, so a majority of replicas that moved at once would wait for each other for ever. Claims
//! are transactions, and [`ClusterMap::claimable`] keeps their number below that.

use quorate_protocol::{Mandate, NodeId, PerRegion, RegionId, ReplicaState, ReplicaStatus, Shard};

use crate::{ClusterMap, Fullness, Role};

/// What a node should do next about one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Nothing, unless it has a claim to make.
    Stay,
    /// Recover its own replica. A stale map is enough for that.
    Resume,
    /// Take the replica from another node, once a current read of the map has confirmed it.
    Take(Mandate),
    /// Record in the map that it has the replica now.
    Arrive,
    /// Claim its own replica, from which a node with an abandoned claim has displaced it.
    Reclaim,
    /// Delete its copy, once [`has_been_succeeded`] says that it may.
    Leave,
    /// Delete a copy that a salvage has made obsolete, so that it can begin afresh.
    Discard,
}

/// Whether a node may delete its copy of a shard, given the state of the node that the map names instead.
/// If that node lacks a group, this copy may be the last that can be read.
pub fn has_been_succeeded(own: &ReplicaState, holder: &ReplicaState) -> bool {
    holder.is_confirmed
        && holder.occupant >= own.occupant
        && !(holder.has_damage && own.handover.is_some_and(|handover| handover.has_votes()))
        && (holder.salvage == own.salvage || own.handover.is_none())
}

impl ClusterMap {
    /// How many of a shard's replicas may be moving in at once, so that the others still make a majority.
    fn most_moving_in(&self) -> usize {
        self.quorum().spare()
    }

    /// What the node `me` should do next about a shard. `replica` is `None` if it has nothing of the shard.
    pub fn step(&self, shard: Shard, me: NodeId, replica: Option<&ReplicaState>) -> Step {
        let place = self.place(shard, me.region);
        let (has_claim, is_rightful) = (place.incoming == Some(me.number), place.rightful() == me.number);
        match replica {
            // A disk that has held the replica may have the writes that the salvage gave up. So it is deleted only by an
            // operator, or when the node is given the replica anew.
            Some(replica)
                if replica.is_obsolete
                    && replica
                        .handover
                        .is_some_and(|it| place.holder == me.number || (it.has_votes() && !has_claim)) =>
            {
                Step::Stay
            }
            Some(replica) if replica.is_obsolete => Step::Discard,
            // A node that has been away may not know yet that it was superseded, so its own word is not enough.
            Some(replica) if has_claim && replica.is_confirmed => Step::Arrive,
            Some(replica) if replica.status == ReplicaStatus::Good => Step::Stay,
            // Also when the replica is moving away, since a move waits for a healthy shard.
            _ if place.holder == me.number && (replica.is_none() || !is_rightful) => Step::Resume,
            Some(_) if !is_rightful && self.heir(shard, me.region) != me => Step::Leave,
            _ if !is_rightful => Step::Stay,
            _ => match self.mandate(shard, me, replica) {
                None => Step::Stay,
                Some(Mandate::Resume) => Step::Resume,
                Some(mandate) if mandate.predecessor().is_some() && !has_claim => Step::Reclaim,
                Some(mandate) => Step::Take(mandate),
            },
        }
    }

    /// On what authority the rightful node may take a replica. `None` if another process with its own id
    /// has superseded it, which it must not answer in kind.
    pub fn mandate(&self, shard: Shard, me: NodeId, replica: Option<&ReplicaState>) -> Option<Mandate> {
        let place = self.place(shard, me.region);
        let holder = NodeId { number: place.holder, ..me };
        let by_table =
            replica.and_then(|replica| replica.occupant).map(|it| it.node).filter(|&node| node != me);
        // Without a claim, only a disk from before the end of a move names a predecessor.
        let predecessor = replica
            .and_then(|replica| replica.handover?.predecessor())
            .filter(|_| place.incoming == Some(me.number));
        let occupant = by_table.or(predecessor).unwrap_or(holder);
        if occupant == me {
            replica
                .is_none_or(|replica| replica.status != ReplicaStatus::Superseded)
                .then_some(Mandate::Resume)
        } else if self.is_retired(occupant) {
            Some(Mandate::Replace(occupant))
        } else if occupant != holder || self.lacks_a_holder(shard) {
            Some(Mandate::Rebuild(occupant))
        } else {
            Some(Mandate::Move(occupant))
        }
    }

    /// Whether the holder of one of the shard's replicas is absent or retired.
    fn lacks_a_holder(&self, shard: Shard) -> bool {
        self.holders(shard).into_iter().any(|holder| self.is_gone(holder))
    }

    /// The rightful node, or the one that is to claim the replica from it because it is retired.
    pub fn heir(&self, shard: Shard, region: RegionId) -> NodeId {
        let place = self.place(shard, region);
        let rightful = NodeId { region, number: place.rightful() };
        if self.is_retired(rightful) { NodeId { region, number: place.wanted } } else { rightful }
    }

    /// The nodes that a replica should ask for its peers. Two heirs of retired nodes are in no table yet, and may need each other.
    pub fn contacts(&self, shard: Shard) -> PerRegion<NodeId> {
        self.holders(shard)
            .map(|holder| if self.is_retired(holder) { self.heir(shard, holder.region) } else { holder })
    }

    /// Records what a node's steps call for, and makes its next claims.
    pub fn advance(&mut self, me: NodeId, steps: &[(Shard, Step)]) {
        for &(shard, step) in steps {
            let place = self.place_mut(shard, me.region);
            match step {
                Step::Arrive if place.incoming == Some(me.number) => {
                    (place.holder, place.incoming) = (me.number, None)
                }
                // The replica is changing hands already, so this claim waits for no other, and only holds others back.
                Step::Reclaim if place.rightful() == me.number => place.incoming = Some(me.number),
                _ => {}
            }
        }
        for shard in self.claimable(me) {
            self.place_mut(shard, me.region).incoming = Some(me.number);
        }
    }

    /// The shards that a node may claim now. Only moves between nodes that answer are paced.
    pub fn claimable(&self, me: NodeId) -> Vec<Shard> {
        let role = |number| self.region(me.region)[usize::from(number)].role;
        let is_paced = |shard| !self.is_gone(self.holders(shard)[me.region.index()]);
        let has_claim = |shard, region| self.place(shard, region).incoming.is_some();
        let moving = self.shards().filter(|&shard| has_claim(shard, me.region) && is_paced(shard)).count();
        let mut room = usize::from(self.moves_at_once).saturating_sub(moving);

        let may_claim = |&shard: &Shard| {
            let place = self.place(shard, me.region);
            let claimed = || self.quorum().regions().filter(|&region| has_claim(shard, region));
            let is_replacement = |region: RegionId| self.is_retired(self.holders(shard)[region.index()]);
            match (place.incoming, role(place.holder)) {
                // The absent node may have taken the replica, so the claim passes on and never lapses.
                (Some(incoming), _) => {
                    role(incoming) == Role::Absent && claimed().count() <= self.most_moving_in()
                }
                (None, _) if place.holder == me.number => false,
                // A replacement does not move in: it can recover from peers in any state, and waits for nothing.
                (None, Role::Retired) => true,
                (None, Role::Absent) => {
                    claimed().all(is_replacement) && claimed().count() < self.most_moving_in()
                }
                (None, Role::Active | Role::Spare) => {
                    let is_allowed = room > 0 && claimed().next().is_none() && !self.lacks_a_holder(shard);
                    room -= usize::from(is_allowed);
                    is_allowed
                }
            }
        };
        let fullness = self.room().of(me);
        self.awaited_by(me)
            .filter(|&shard| self.has_room_for(shard, me, fullness))
            .filter(may_claim)
            .collect()
    }

    /// How many shards a node is to get, and does not claim because of how full its disk is.
    pub fn shards_without_room(&self, me: NodeId) -> usize {
        let fullness = self.room().of(me);
        self.awaited_by(me).filter(|&shard| !self.has_room_for(shard, me, fullness)).count()
    }

    fn awaited_by(&self, me: NodeId) -> impl Iterator<Item = Shard> {
        self.shards().filter(move |&shard| self.place(shard, me.region).wanted == me.number)
    }

    fn has_room_for(&self, shard: Shard, me: NodeId, fullness: Fullness) -> bool {
        let place = self.place(shard, me.region);
        let lacks_a_replica = self.is_gone(NodeId { number: place.rightful(), ..me });
        [place.holder, place.rightful()].contains(&me.number)
            || fullness < if lacks_a_replica { Fullness::Full } else { Fullness::Filling }
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::Quorum;
    use rand::seq::IndexedRandom;
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::Command;
    use crate::testing::{cluster, enrol, healthy_but_for, name};

    fn incoming(map: &ClusterMap, shard: Shard) -> usize {
        Quorum::FIVE.regions().filter(|&region| map.place(shard, region).incoming.is_some()).count()
    }

    #[test]
    fn a_copy_is_kept_while_its_successor_lacks_a_group() {
        let me = NodeId { region: RegionId::new(0), number: 0 };
        let whole = *healthy_but_for(&cluster(1, 1), &[]).replica(me, Shard(0)).unwrap();
        let handover = Some(quorate_protocol::Handover::Left);
        let left = ReplicaState { status: ReplicaStatus::Superseded, handover, ..whole };
        assert!(has_been_succeeded(&left, &whole));
        assert!(!has_been_succeeded(&left, &ReplicaState { has_damage: true, ..whole }));
    }

    /// Ranges are aligned, so all five regions want to move the same shard. If they did so together,
    /// five empty replicas would recover from each other.
    #[test]
    fn in_whatever_order_nodes_act_one_replica_of_a_shard_moves_at_a_time() {
        for seed in 0..50 {
            let (mut map, mut random) = (cluster(2, 24), SmallRng::seed_from_u64(seed));
            let nodes = enrol(&mut map, &Quorum::FIVE.each(|region| region), 2..6);
            map.obey(&Command::Add { nodes }).unwrap();
            map.moves_at_once = 5;
            let members: Vec<NodeId> = map.members().map(|member| member.id).collect();
            for _ in 0..2000 {
                let arrived = map.shards().filter(|_| rand::Rng::random(&mut random));
                let arrived: Vec<_> = arrived.map(|shard| (shard, Step::Arrive)).collect();
                map.advance(*members.choose(&mut random).unwrap(), &arrived);
                assert!(map.shards().all(|shard| incoming(&map, shard) <= 1));
                assert!(map.shards().map(|shard| incoming(&map, shard)).sum::<usize>() <= 5 * 5);
            }
            assert!(map.places.iter().flatten().all(|place| place.is_settled_at(place.wanted)));
        }
    }

    #[test]
    fn a_replacement_waits_for_no_move_and_moves_wait_for_it() {
        let (mut map, [a, b, c]) = (cluster(1, 1), [0, 1, 2].map(RegionId::new));
        enrol(&mut map, &Quorum::FIVE.each(|region| region), 1..2);
        for region in [a, c] {
            map.obey(&Command::Add { nodes: vec![name(region, 1)] }).unwrap();
            map.obey(&Command::Drain { nodes: vec![name(region, 0)] }).unwrap();
        }
        let heir = |region| NodeId { region, number: 1 };
        map.advance(heir(a), &[]);
        map.obey(&Command::Replace { node: name(b, 0), with: Some(name(b, 1)) }).unwrap();
        assert_eq!(map.claimable(heir(b)).len(), 1);
        map.advance(heir(a), &[(Shard(0), Step::Arrive)]);
        assert_eq!(map.claimable(heir(c)).len(), 0);
    }
}
