//! What nodes have said about their replicas. The map says only who should have a copy of a shard, so
//! whatever gives a copy up first finds out who really has one.

use std::collections::BTreeMap;

use quorate_protocol::{Handover, NodeId, RegionId, ReplicaState, ReplicaStatus, Shard, Table};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Epoch};

/// What one node has of each shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// The state of each replica that it has.
    pub replicas: BTreeMap<Shard, ReplicaState>,
    /// The incarnations that each of those replicas has recorded.
    pub tables: BTreeMap<Shard, Table>,
    /// It keeps a damaged store in its data folder. That is looked for only if a replica needs a salvage.
    pub has_damaged_store: bool,
    /// A random name for its data folder, if that is a copy or was empty, and has not served since.
    pub unserved_folder: Option<u64>,
    /// It has been told to salvage the map's shard, and its map has begun no epoch since.
    pub expects_an_epoch: bool,
}

/// The holdings of the nodes that answered and have a working disk.
#[derive(Clone, Debug, Default)]
pub struct Census(pub BTreeMap<NodeId, Holdings>);

impl Census {
    /// Whether the node has answered, and has a working disk.
    pub fn has_answered(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// The state of a node's replica of the shard, if the node has answered and has one.
    pub fn replica(&self, node: NodeId, shard: Shard) -> Option<&ReplicaState> {
        self.0.get(&node)?.replicas.get(&shard)
    }

    /// Every node that has something of the shard.
    pub fn replicas(&self, shard: Shard) -> impl Iterator<Item = (NodeId, &ReplicaState)> {
        self.0.iter().filter_map(move |(&node, holdings)| Some((node, holdings.replicas.get(&shard)?)))
    }

    /// The epoch that must begin before a salvage if only copied folders have any data, since all their originals may be
    /// running elsewhere. Two orders that are given side by side arrive at the same one.
    pub fn epoch_of_copies(&self) -> Option<Epoch> {
        let has_data = |it: &ReplicaState| {
            matches!(it.status, ReplicaStatus::Good | ReplicaStatus::Recovering { blank: false })
                || it.handover.is_some_and(Handover::has_votes)
        };
        let folders = self.0.values().filter(|holdings| holdings.replicas.values().any(has_data));
        let names: Vec<u64> = folders.map(|holdings| holdings.unserved_folder).collect::<Option<_>>()?;
        names.into_iter().reduce(u64::wrapping_add).map(Epoch::Apart)
    }

    /// Whether a node that the map names for the region's replica, and has not retired, is in good standing there.
    pub fn is_good(&self, map: &ClusterMap, shard: Shard, region: RegionId) -> bool {
        let mut occupants = map.occupants(shard, region).filter(|&node| !map.is_retired(node));
        occupants.any(|node| self.replica(node, shard).is_some_and(|it| it.status == ReplicaStatus::Good))
    }

    /// Whether the region's replica is in good standing, and is a copy of every one of the shard's groups.
    pub fn is_whole(&self, map: &ClusterMap, shard: Shard, region: RegionId) -> bool {
        let is_whole = |it: &ReplicaState| it.status == ReplicaStatus::Good && !it.has_damage;
        let mut occupants = map.occupants(shard, region).filter(|&node| !map.is_retired(node));
        occupants.any(|node| self.replica(node, shard).is_some_and(is_whole))
    }
}
