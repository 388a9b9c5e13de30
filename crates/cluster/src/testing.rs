//! Maps for tests.

use quorate_protocol::{NodeId, RegionId, ReplicaState, ReplicaStatus};

use crate::census::{Census, Holdings};
use crate::{ClusterMap, Member, Role};

pub fn name(seat: RegionId, number: u16) -> String {
    format!("n{}-{number}", seat.index())
}

pub fn cluster(nodes: u16, shards: u16) -> ClusterMap {
    let member = |seat, number| Member {
        id: NodeId { region: seat, number },
        name: name(seat, number),
        address: "h:1".into(),
        role: Role::Active,
    };
    let members = RegionId::ALL.map(|seat| (0..nodes).map(|number| member(seat, number)).collect());
    ClusterMap::new(members, shards, Default::default())
}

pub fn enrol(map: &mut ClusterMap, seats: &[RegionId], numbers: std::ops::Range<u16>) -> Vec<String> {
    let nodes = seats.iter().flat_map(|&seat| numbers.clone().map(move |number| (name(seat, number), seat)));
    nodes.inspect(|(name, seat)| map.enrol(name, *seat, "h:1").unwrap()).map(|(name, _)| name).collect()
}

/// The census in which every member but the silent ones is in good standing in the seats that it holds.
pub fn healthy_but_for(map: &ClusterMap, silent: &[NodeId]) -> Census {
    let good = ReplicaState {
        status: ReplicaStatus::Good,
        handover: None,
        occupant: None,
        is_confirmed: true,
        needs_salvage: false,
        is_obsolete: false,
    };
    let holdings = |id: NodeId| {
        let held = map.shards().filter(|&shard| map.holders(shard).contains(&id));
        Holdings { seats: held.map(|shard| (shard, good)).collect(), ..Holdings::default() }
    };
    let answering = map.members().map(|member| member.id).filter(|id| !silent.contains(id));
    Census(answering.map(|id| (id, holdings(id))).collect())
}

pub fn with_retired(mut map: ClusterMap, id: NodeId) -> ClusterMap {
    map.member_mut(id).role = Role::Retired;
    map
}
