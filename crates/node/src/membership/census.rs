//! Asking nodes what state their replicas are in. The map says only who should have a copy of a shard, so
//! whatever gives a copy up first finds out who really has one.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_cluster::{Census, ClusterMap, Holdings};
use quorate_protocol::{Host, NodeId, Shard};
use quorate_worker::Driver;
use serde::de::DeserializeOwned;

use super::Membership;
use crate::peer_rpc::ControlRequest;

/// A node that does not answer for this long counts as silent when an order is checked.
pub(super) const SILENT_AFTER: Duration = Duration::from_millis(2500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub(super) fn unretired(map: &ClusterMap) -> Vec<NodeId> {
    map.members().map(|member| member.id).filter(|&id| !map.is_retired(id)).collect()
}

impl Membership {
    /// What this node has of each shard, or `None` if its disk has failed.
    pub(super) async fn holdings(&self) -> Option<Holdings> {
        let shards = self.node.config.cluster.shards;
        let held = move |driver: &Driver| -> Vec<_> {
            // The host would hear of the newest marks only within a second.
            driver.report_damage();
            let of = |host: &Host, shard| Some((shard, host.replica(shard)?, host.table(shard)?));
            driver.look(|host, _| (0..shards).filter_map(|shard| of(host, Shard(shard))).collect())
        };
        let mut holdings = Holdings {
            unserved_folder: (!self.node.peers.has_served()).then(|| self.home.arrival().disk),
            expects_an_epoch: self.node.peers.expects_an_epoch(),
            ..Holdings::default()
        };
        for (shard, replica, table) in self.node.workers.on_all(held).await.into_iter().flatten() {
            holdings.replicas.insert(shard, replica);
            holdings.tables.insert(shard, table);
        }
        holdings.has_damaged_store = holdings.replicas.values().any(|replica| replica.needs_salvage)
            && !quorate_storage::kept_stores(&self.node.config.data).is_empty();
        (!self.node.workers.failure().has_happened()).then_some(holdings)
    }

    /// Asks these nodes at once, and keeps trying those that do not answer for `max_wait`.
    pub(crate) async fn census(&self, nodes: impl IntoIterator<Item = NodeId>, max_wait: Duration) -> Census {
        let deadline = Instant::now() + max_wait;
        let ask = async |node| {
            if node == self.node.id {
                return Some((node, self.holdings().await?));
            }
            let holdings: Option<Holdings> =
                self.keep_asking(node, || ControlRequest::Holdings, deadline).await?;
            Some((node, holdings?))
        };
        Census(join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect())
    }

    /// Whether a member answers at all. One whose disk is full does, although no census counts it.
    pub(super) async fn is_running(&self, node: NodeId) -> bool {
        let asking = self.keep_asking::<Option<Holdings>>(
            node,
            || ControlRequest::Holdings,
            Instant::now() + SILENT_AFTER,
        );
        node == self.node.id || (!self.map().is_retired(node) && asking.await.is_some())
    }

    /// Asks another node until it answers, or until the deadline.
    pub(super) async fn keep_asking<A: DeserializeOwned>(
        &self,
        node: NodeId,
        request: impl Fn() -> ControlRequest,
        deadline: Instant,
    ) -> Option<A> {
        while Instant::now() < deadline {
            match self.ask(node, request(), deadline).await {
                Ok(answer) => return Some(answer),
                Err(_) => tokio::time::sleep(ASK_AGAIN_AFTER).await,
            }
        }
        None
    }

    /// Asks every member that is not retired.
    pub(super) async fn full_census(&self, map: &ClusterMap) -> Census {
        self.census(unretired(map), SILENT_AFTER).await
    }
}
