//! Asking nodes what state their seats are in. The map says only who should have a copy of a shard, so
//! whatever gives a copy up first finds out who really has one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_protocol::{NodeId, RegionId, ReplicaState, ReplicaStatus, Shard, Table};
use serde::{Deserialize, Serialize};

use crate::questions::Question;
use crate::{ClusterMap, Node};

/// A node that does not answer for this long counts as silent when an order is checked.
pub(super) const SILENT_AFTER: Duration = Duration::from_millis(2500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// What one node has of each shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    pub(super) seats: BTreeMap<Shard, ReplicaState>,
    /// The incarnations that each of those seats has recorded.
    pub(super) tables: BTreeMap<Shard, Table>,
    /// It keeps a damaged store in its data folder. That is looked for only if a seat needs a salvage.
    pub(super) has_damaged_store: bool,
}

/// The holdings of the nodes that answered and have a working disk.
#[derive(Clone, Debug, Default)]
pub(super) struct Census(pub BTreeMap<NodeId, Holdings>);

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
        occupants.any(|node| self.seat(node, shard).is_some_and(|seat| seat.standing == ReplicaStatus::Good))
    }
}

impl Node {
    /// `None` if its disk has failed.
    pub(crate) fn holdings(&self) -> Option<Holdings> {
        let shards = self.map().shards();
        let seats: BTreeMap<Shard, ReplicaState> =
            self.driver.look(|host, _| shards.filter_map(|shard| Some((shard, host.seat(shard)?))).collect());
        let tables = self
            .driver
            .look(|host, _| seats.keys().filter_map(|&shard| Some((shard, host.table(shard)?))).collect());
        let has_damaged_store = seats.values().any(|seat| seat.needs_salvage)
            && !quorate_storage::kept_stores(&self.config.data).is_empty();
        (!self.driver.is_halted()).then_some(Holdings { seats, tables, has_damaged_store })
    }

    /// Asks these nodes at once, and keeps trying those that do not answer for `patience`.
    pub(super) async fn census(&self, nodes: impl IntoIterator<Item = NodeId>, patience: Duration) -> Census {
        let deadline = Instant::now() + patience;
        let ask = async |node| {
            if node == self.id {
                return Some((node, self.holdings()?));
            }
            while Instant::now() < deadline {
                match self.ask_by::<Option<Holdings>>(node, Question::Holdings, deadline).await {
                    Ok(holdings) => return Some((node, holdings?)),
                    Err(_) => tokio::time::sleep(ASK_AGAIN_AFTER).await,
                }
            }
            None
        };
        Census(join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect())
    }

    /// Asks every member that is not retired.
    pub(super) async fn full_census(&self, map: &ClusterMap) -> Census {
        let members = map.members().map(|member| member.id).filter(|&id| !map.is_retired(id));
        self.census(members.collect::<Vec<_>>(), SILENT_AFTER).await
    }
}
