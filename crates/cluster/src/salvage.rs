//! Which shards have lost so many disks that only an operator can bring them back.

use std::collections::BTreeSet;

use quorate_protocol::{Handover, MAJORITY, NodeId, RegionId, ReplicaState, ReplicaStatus, Shard};
use serde::{Deserialize, Serialize};

use crate::{Census, ClusterMap};

/// The shards that are not in full health, by what they need.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Damage {
    /// Shards that only a salvage can bring back.
    pub lost: Vec<LostShard>,
    /// Shards without a majority in good standing that wait for nodes which do not answer.
    pub waiting: Vec<u16>,
    /// The names of those nodes.
    pub silent: BTreeSet<String>,
    /// Shards with a replica that is recovering, and that need nothing from an operator.
    pub recovering: Vec<u16>,
}

/// A shard that has lost a majority of its disks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostShard {
    /// The shard's number.
    pub shard: u16,
    /// Whether the cluster's map is in this shard.
    pub holds_the_map: bool,
    /// The nodes whose copy has everything that they ever acknowledged.
    pub intact: Vec<String>,
    /// The nodes that have a copy, but cannot prove that their disk is not an old one.
    pub unproven: Vec<String>,
    /// The nodes that keep a damaged store, which may have more than these copies.
    pub damaged: Vec<String>,
}

impl ClusterMap {
    /// Sorts the shards that are not in full health by what they need.
    pub fn damage(&self, census: &Census, shard_of_map: Shard) -> Damage {
        let name = |id: NodeId| self.region(id.region)[usize::from(id.number)].name.clone();
        let mut damage = Damage::default();
        for shard in self.shards() {
            let good =
                RegionId::ALL.into_iter().filter(|&region| census.is_good(self, shard, region)).count();
            let named = self.contacts(shard).into_iter();
            let silent: Vec<NodeId> = named.filter(|&node| !census.has_answered(node)).collect();
            let replicas = || census.replicas(shard).filter(|&(node, _)| self.member(node).is_some());
            let names = |is: fn(&ReplicaState) -> bool| {
                replicas().filter(|(_, replica)| is(replica)).map(|(node, _)| name(node)).collect()
            };
            if good < MAJORITY && !silent.is_empty() {
                damage.waiting.push(shard.0);
                damage.silent.extend(silent.into_iter().map(name));
            } else if good < MAJORITY && replicas().any(|(_, replica)| replica.needs_salvage) {
                damage.lost.push(LostShard {
                    shard: shard.0,
                    holds_the_map: shard == shard_of_map,
                    damaged: replicas()
                        .filter(|(node, _)| census.0[node].has_damaged_store)
                        .map(|(node, _)| name(node))
                        .collect(),
                    intact: names(|replica| replica.status == ReplicaStatus::Good),
                    unproven: names(|replica| {
                        replica.status == ReplicaStatus::Recovering { blank: false }
                            || replica.handover.is_some_and(Handover::has_votes)
                    }),
                });
            } else if good + silent.len() < RegionId::ALL.len() {
                damage.recovering.push(shard.0);
            }
        }
        damage
    }
}
