//! Keeping the maps of lost disks out after a salvage of the map's shard.
//!
//! A lost disk may have a later map than any that was left, with orders that the salvage gives up. So the first change
//! of the map after a salvage skips many versions. Until then such a map would pass for the newest, and the shard's
//! replicas are asked about it. Only they know whether the salvage has ended, and one that has not gives nothing up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use quorate_cluster::SYSTEM_GROUP;
use quorate_protocol::{ReplicaState, Salvage, Shard};
use quorate_transport::rpc::Client;
use quorate_worker::Driver;
use serde::{Deserialize, Serialize};

use super::Parts;
use crate::disk;
use crate::peer_rpc::ControlRequest;

const VERSIONS_GIVEN_UP: u64 = 1_000_000;
const STORED_AS: &str = "salvage of the map";
const REPLICAS_ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// The last order to salvage the map's shard that this node was told of.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Order {
    /// The version that the map must reach.
    least_version: u64,
    /// The last salvage that this node's replica had been part of until then.
    earlier: Option<Salvage>,
    /// The versions below this had been given up already.
    earlier_least_version: u64,
}

impl Order {
    /// The versions below this have been given up, if that is the last salvage which this node's replica has been part of.
    fn given_up_below(self, last: Option<Salvage>) -> u64 {
        if last > self.earlier { self.least_version } else { self.earlier_least_version }
    }
}

/// What this node knows about the versions of the map that a salvage gives up.
pub(super) struct LostMaps {
    node: Arc<Parts>,
    client: Arc<Client>,
    order: Mutex<Order>,
}

impl LostMaps {
    pub fn new(node: Arc<Parts>, client: Arc<Client>) -> LostMaps {
        let stored = node.store.local(STORED_AS).ok().flatten();
        let order: Order = stored.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default();
        node.peers.set_least_map_version(order.least_version);
        LostMaps { node, client, order: order.into() }
    }

    /// A version that no lost disk's map has reached. Such a map may have skipped versions in an earlier salvage. The clocks may
    /// have been ahead then, so the replicas are asked what that gave up. But no disk that is left need know of it, so the
    /// version is also at least the time, in microseconds since 1970.
    pub async fn version_beyond_the_lost(&self) -> u64 {
        let theirs = self.ask_the_other_replicas().await.into_iter().max().unwrap_or(0);
        (self.highest_known().max(theirs) + VERSIONS_GIVEN_UP).max(self.node.clock.wall.read())
    }

    fn highest_known(&self) -> u64 {
        self.node.map().version.max(self.least_version())
    }

    /// Every node that is told of the salvage stores that, because any of them may be restarted before the shard is back.
    pub async fn note_salvage(&self, least_version: u64) {
        let earlier = self.own_replica().await.and_then(|replica| replica.salvage);
        let earlier_least_version = self.order.lock().given_up_below(earlier);
        let least_version = least_version.max(self.highest_known() + VERSIONS_GIVEN_UP);
        let order = Order { least_version, earlier, earlier_least_version };
        *self.order.lock() = order;
        self.node.peers.set_least_map_version(order.least_version);
        let store = self.node.store.clone();
        let save = move || store.set_local(STORED_AS, &postcard::to_stdvec(&order).expect("it serializes"));
        if let Err(error) = disk::on_storing_thread(save).await {
            tracing::warn!(%error, "cannot record that the map's shard is being salvaged");
        }
    }

    /// The version that this node's next change of the map must reach.
    pub fn least_version(&self) -> u64 {
        self.order.lock().least_version
    }

    /// Whether the map has yet to be written back after a salvage, which any change of it does.
    pub fn awaits_writing_back(&self) -> bool {
        self.node.map().version < self.least_version()
    }

    /// The versions below this have been given up by a salvage that has ended. `None` without a replica of the map's shard.
    pub async fn given_up_below(&self) -> Option<u64> {
        let last = self.own_replica().await?.salvage;
        Some(self.order.lock().given_up_below(last))
    }

    /// Whether a salvage has given this version up, according to the shard's replicas. A node that has none itself,
    /// and hears from too few, assumes so.
    pub async fn is_given_up(&self, version: u64) -> bool {
        let theirs = self.ask_the_other_replicas().await;
        let own = self.given_up_below().await;
        own.iter().chain(&theirs).any(|&least| version < least)
            || (own.is_none() && theirs.len() < self.node.quorum().majority())
    }

    /// The [`given_up_below`](LostMaps::given_up_below) of each that answers.
    async fn ask_the_other_replicas(&self) -> Vec<u64> {
        let (map, deadline) = (self.node.map(), Instant::now() + REPLICAS_ANSWER_WITHIN);
        let nodes = self.node.quorum().regions().flat_map(|region| map.occupants(self.shard(), region));
        let ask = async |node| -> Option<u64> {
            ControlRequest::VersionsGivenUp.ask(&self.client, node, deadline).await.ok()?
        };
        join_all(nodes.filter(|&node| node != self.node.id).map(ask)).await.into_iter().flatten().collect()
    }

    fn shard(&self) -> Shard {
        SYSTEM_GROUP.shard(self.node.config.cluster.shards)
    }

    async fn own_replica(&self) -> Option<ReplicaState> {
        let shard = self.shard();
        let look = move |driver: &Driver| driver.look(|host, _| host.replica(shard));
        self.node.workers.on_shard(shard, look).await
    }
}
