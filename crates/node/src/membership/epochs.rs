//! Beginning [epochs](quorate_cluster::Epoch), and keeping the maps of lost disks out until one has begun.
//!
//! A salvage of the map's shard begins an epoch of the same name, but only once it has ended, because one that fails gives
//! nothing up. Until the map has been written back in that epoch, only the shard's replicas know of the end.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_cluster::{Census, ClusterMap, Epoch, Epochs, SYSTEM_GROUP};
use quorate_protocol::{ReplicaState, ReplicaStatus, Salvage};
use quorate_storage::Store;
use quorate_worker::Driver;

use super::Membership;
use super::census::SILENT_AFTER;
use super::gossip::News;
use crate::peer_rpc::ControlRequest;
use crate::{Error, disk};

const STORED_AS: &str = "salvage ordered in";
const REPLICAS_ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// Operators see only a map's number, so an epoch begins beyond those that lost maps are likely to have had.
const NUMBERS_SKIPPED: u64 = 1_000_000;

/// The epochs that the map had when this node was last told to salvage its shard.
pub fn load_salvage_order(store: &Store) -> quorate_storage::Result<Option<Epochs>> {
    store.local_value(STORED_AS)
}

/// The epoch of that salvage, if the map is from before it.
fn lacking(map: &ClusterMap, salvage: Option<Salvage>) -> Option<Epoch> {
    salvage.map(|it| Epoch::Salvaged(it.name)).filter(|&epoch| !map.epochs.has(epoch))
}

impl Membership {
    /// Notes an order to salvage the map's shard. It is stored, because the node may be restarted before the shard is back.
    pub(super) async fn expect_an_epoch(&self) {
        let (store, epochs) = (self.node.store.clone(), self.map().epochs.clone());
        self.node.peers.expect_an_epoch_after(epochs.clone());
        let save = move || store.set_local(STORED_AS, &postcard::to_stdvec(&epochs).expect("it serializes"));
        if let Err(error) = disk::on_storing_thread(save).await {
            tracing::warn!(%error, "cannot record that the map's shard is being salvaged");
        }
    }

    /// The epoch that this map lacks, according to this node's own replica of its shard, if that is in good standing.
    pub(super) async fn due_epoch(&self, map: &ClusterMap) -> Option<Epoch> {
        lacking(map, self.replica_of_the_map().await.filter(|it| it.status == ReplicaStatus::Good)?.salvage)
    }

    /// Brings a map that is about to be written into the epoch of its shard's last salvage. Returns false if that is left to
    /// another node: one that was not told of the salvage may have its copy of the map from a lost disk.
    pub(super) async fn enter_epoch(&self, map: &mut ClusterMap, is_stored: bool) -> bool {
        let mut due = self.due_epoch(map).await;
        if !is_stored {
            let shard = self.shard_of(SYSTEM_GROUP);
            let nodes =
                Vec::from_iter(map.quorum().regions().flat_map(|region| map.occupants(shard, region)));
            let census = self.census(nodes, REPLICAS_ANSWER_WITHIN).await;
            let Some((_, confirmed)) = census.replicas(shard).find(|(_, it)| it.is_confirmed) else {
                return false;
            };
            let mut good = census.replicas(shard).filter(|(_, it)| it.status == ReplicaStatus::Good);
            let is_last_resort = due.is_some() && good.all(|(node, _)| !census.0[&node].expects_an_epoch);
            due = lacking(map, confirmed.salvage);
            if due.is_some() && !self.node.peers.expects_an_epoch() && !is_last_resort {
                return false;
            }
        }
        if let Some(epoch) = due {
            map.epochs.begin(epoch);
            map.version += NUMBERS_SKIPPED;
        }
        true
    }

    /// Adopts a map that a peer has sent, if it is newer than this node's, and no salvage has given it up.
    pub async fn offer_map(&self, encoded: &[u8]) {
        let map = match ClusterMap::decode(encoded, self.node.config.cluster.shards) {
            Ok(map) => map,
            Err(error) => return tracing::warn!(error, "ignored a peer's map"),
        };
        if map.full_version() > self.map().full_version() && !self.is_given_up(&map).await {
            self.copy.adopt(map, false).await;
        }
    }

    /// A node that expects an epoch, has no replica of the map's shard and hears from none assumes so. A replica
    /// that its own map does not give it proves nothing by its ignorance, since a lost disk may have summoned it.
    async fn is_given_up(&self, map: &ClusterMap) -> bool {
        let sets_apart = !self.map().epochs.may_become(&map.epochs, true);
        let (shard, me) = (self.shard_of(SYSTEM_GROUP), self.node.id);
        let is_occupant = self.map().occupants(shard, me.region).any(|it| it == me);
        match self.replica_of_the_map().await {
            _ if sets_apart => false,
            Some(own) if lacking(map, own.salvage).is_some() => true,
            Some(_) if is_occupant => false,
            _ if self.node.peers.expects_an_epoch() => {
                let last = self.last_salvage(shard, Instant::now() + REPLICAS_ANSWER_WITHIN);
                last.await.map_or(true, |salvage| lacking(map, salvage).is_some())
            }
            _ => false,
        }
    }

    /// Makes the copied and the empty folders of the census a cluster of their own. All have stored that when this returns,
    /// which is before any of them can serve.
    pub(super) async fn set_apart(&self, epoch: Epoch, census: &Census) -> Result<(), Error> {
        if self.node.peers.has_served() {
            return Err(Error::refusal(
                "only copied data folders have any data, so a salvage makes them a cluster of their own, without this \
                 node. Give the order at one of them",
            ));
        }
        let mut map = ClusterMap::clone(&self.map());
        map.epochs.begin(epoch);
        map.version += 1;
        let deadline = Instant::now() + SILENT_AFTER;
        let has_followed = async |node| {
            _ = self.ask::<()>(node, ControlRequest::AdoptMap(map.encode()), deadline).await;
            let news = self.ask::<News>(node, ControlRequest::News, deadline).await;
            news.is_ok_and(|news| news.map_version.epochs.has(epoch))
        };
        self.copy.adopt(map.clone(), false).await;
        let others =
            census.0.iter().filter(|(node, it)| **node != self.node.id && it.unserved_folder.is_some());
        let others = Vec::from_iter(others.map(|(&node, _)| node));
        if join_all(others.into_iter().map(has_followed)).await.contains(&false)
            || !self.map().epochs.has(epoch)
        {
            let why =
                "a node did not take the order, so nothing has been salvaged. Run the command again".into();
            return Err(Error::Unavailable { why, sent: true });
        }
        tracing::warn!("the copied data folders are now a cluster of their own");
        Ok(())
    }

    async fn replica_of_the_map(&self) -> Option<ReplicaState> {
        let shard = self.shard_of(SYSTEM_GROUP);
        let look = move |driver: &Driver| driver.look(|host, _| host.replica(shard));
        self.node.workers.on_shard(shard, look).await.filter(|it| it.status != ReplicaStatus::Superseded)
    }
}
