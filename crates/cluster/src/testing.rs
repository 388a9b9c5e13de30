//! Maps for tests.

use quorate_protocol::{NodeId, Quorum, RegionId, ReplicaState, ReplicaStatus};

use crate::census::{Census, Holdings};
use crate::{ClusterMap, Member, Role};

/// The name that these maps give a node.
pub fn name(region: RegionId, number: u16) -> String {
    format!("n{}-{number}", region.index())
}

/// A new cluster with so many nodes in each region.
pub fn cluster(nodes: u16, shards: u16) -> ClusterMap {
    let member = |region, number| Member {
        id: NodeId { region, number },
        name: name(region, number),
        address: "h:1".into(),
        role: Role::Active,
    };
    let members = Quorum::FIVE.each(|region| (0..nodes).map(|number| member(region, number)).collect());
    ClusterMap::new(members, shards, Default::default())
}

/// Lets the nodes with these numbers join in each of the regions, and returns their names.
pub fn enrol(map: &mut ClusterMap, regions: &[RegionId], numbers: std::ops::Range<u16>) -> Vec<String> {
    let nodes =
        regions.iter().flat_map(|&region| numbers.clone().map(move |number| (name(region, number), region)));
    nodes.inspect(|(name, region)| map.enrol(name, *region, "h:1").unwrap()).map(|(name, _)| name).collect()
}

/// The census in which every member but the silent ones is in good standing in the replicas that it holds.
pub fn healthy_but_for(map: &ClusterMap, silent: &[NodeId]) -> Census {
    let good = ReplicaState {
        status: ReplicaStatus::Good,
        handover: None,
        occupant: None,
        is_confirmed: true,
        needs_salvage: false,
        is_salvaging: false,
        is_obsolete: false,
        has_damage: false,
        salvage: None,
    };
    let holdings = |id: NodeId| {
        let held = map.shards().filter(|&shard| map.holders(shard).contains(&id));
        Holdings { replicas: held.map(|shard| (shard, good)).collect(), ..Holdings::default() }
    };
    let answering = map.members().map(|member| member.id).filter(|id| !silent.contains(id));
    Census(answering.map(|id| (id, holdings(id))).collect())
}

/// The same map, with one member retired.
pub fn with_retired(mut map: ClusterMap, id: NodeId) -> ClusterMap {
    map.member_mut(id).role = Role::Retired;
    map
}
