//! What nodes have said about their replicas. The map says only who should have a copy of a shard, so
//! whatever gives a copy up first finds out who really has one.

use std::collections::BTreeMap;

use quorate_protocol::{NodeId, RegionId, ReplicaState, ReplicaStatus, Shard, Table};
use serde::{Deserialize, Serialize};

use crate::ClusterMap;

/// What one node has of each shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    pub seats: BTreeMap<Shard, ReplicaState>,
    /// The incarnations that each of those seats has recorded.
    pub tables: BTreeMap<Shard, Table>,
    /// It keeps a damaged store in its data folder. That is looked for only if a seat needs a salvage.
    pub has_damaged_store: bool,
}

/// The holdings of the nodes that answered and have a working disk.
#[derive(Clone, Debug, Default)]
pub struct Census(pub BTreeMap<NodeId, Holdings>);

impl Census {
    pub fn has_answered(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub fn seat(&self, node: NodeId, shard: Shard) -> Option<&ReplicaState> {
        self.0.get(&node)?.seats.get(&shard)
    }

    /// Every node that has something of the shard.
    pub fn seats(&self, shard: Shard) -> impl Iterator<Item = (NodeId, &ReplicaState)> {
        self.0.iter().filter_map(move |(&node, holdings)| Some((node, holdings.seats.get(&shard)?)))
    }

    /// Whether a node that the map names for the seat, and has not retired, is in good standing there.
    pub fn is_good(&self, map: &ClusterMap, shard: Shard, seat: RegionId) -> bool {
        let mut occupants = map.occupants(shard, seat).filter(|&node| !map.is_retired(node));
        occupants.any(|node| self.seat(node, shard).is_some_and(|seat| seat.status == ReplicaStatus::Good))
    }
}
