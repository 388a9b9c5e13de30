//! When a node that has lost its disk leaves its shards to its region.
//!
//! One node refills at the speed of its own cores and disk, and its shards have a copy less meanwhile. Its neighbours together are
//! limited only by the peers that send. So a node that is slow to refill counts as absent, and is added again afterwards.
//! `journal/membership/a-region-rebuilds-a-lost-disk.md` has the trials.

use quorate_protocol::{NodeId, ReplicaStatus, Shard};

use crate::{Census, ClusterMap, Fullness, Holdings, Role};

/// Each of so many neighbours grows by a fifth at most, which takes a disk from three quarters to where it refuses commits.
const LEAST_NEIGHBOURS: usize = 5;

impl ClusterMap {
    /// The shards that a node holds by the map, and has yet to copy to an empty disk.
    pub fn shards_to_refill(&self, me: NodeId, own: &Holdings) -> Vec<Shard> {
        let is_blank = |shard: &Shard| {
            own.replicas.get(shard).is_none_or(|it| it.status == ReplicaStatus::Recovering { blank: true })
        };
        self.shards().filter(|&shard| self.holders(shard).contains(&me)).filter(is_blank).collect()
    }

    /// The nodes that would take a node's shards, if they are enough and all have room.
    pub fn neighbours_with_room(&self, me: NodeId) -> Option<Vec<NodeId>> {
        let active = self.region(me.region).iter().filter(|member| member.role == Role::Active);
        let (own, others): (Vec<_>, Vec<_>) = active.map(|member| member.id).partition(|&id| id == me);
        let room = self.room();
        let have_room = others.iter().all(|&id| room.of(id) == Fullness::Roomy);
        (!own.is_empty() && others.len() >= LEAST_NEIGHBOURS && have_room).then_some(others)
    }

    /// Whether the region can rebuild these shards of a node at once: its neighbours answer, and a majority has whole copies.
    pub fn can_rebuild(&self, me: NodeId, shards: &[Shard], census: &Census) -> bool {
        let is_sound = |&shard: &Shard| {
            let whole =
                self.quorum().others(me.region).filter(|&region| census.is_whole(self, shard, region));
            whole.count() >= self.quorum().majority()
        };
        self.neighbours_with_room(me).is_some_and(|all| all.into_iter().all(|id| census.has_answered(id)))
            && shards.iter().all(is_sound)
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::RegionId;

    use super::*;
    use crate::testing::{cluster, healthy_but_for};

    #[test]
    fn only_a_region_with_enough_sound_neighbours_and_peers_rebuilds_a_node() {
        let node = |region, number| NodeId { region: RegionId::new(region), number };
        let can_rebuild = |map: &ClusterMap, silent: &[NodeId]| {
            let shards = map.shards_to_refill(node(0, 0), &Holdings::default());
            assert!(!shards.is_empty());
            map.can_rebuild(node(0, 0), &shards, &healthy_but_for(map, silent))
        };
        let mut map = cluster(6, 30);
        assert!(can_rebuild(&map, &[]) && can_rebuild(&map, &[node(1, 0), node(2, 3)]));
        assert!(!can_rebuild(&map, &[node(1, 0), node(2, 0)]) && !can_rebuild(&map, &[node(0, 3)]));
        assert!(!can_rebuild(&cluster(5, 30), &[]));
        assert!(map.shards_to_refill(node(0, 0), &healthy_but_for(&map, &[]).0[&node(0, 0)]).is_empty());
        map.set_fullness(node(0, 3), Fullness::Filling);
        assert!(!can_rebuild(&map, &[]));
    }
}
