//! Bringing a shard back after a majority of its disks have been lost, on an operator's word.
//!
//! The replicas of such a shard refuse to recover, because a write may have been on the lost disks alone.
//! Salvage only lifts that refusal: the replicas then recover in the usual way, from every copy that is
//! left. The consent goes straight to the nodes, since the map may be in the very shard that is lost, and it
//! is kept only in their memory, for the loss that they see at that moment.

use std::time::{Duration, Instant};

use futures_util::future::{join_all, select_all};
use quorate_cluster::{Census, Damage, LostShard, SYSTEM_GROUP};
use quorate_protocol::{NodeId, Salvage, Shard};

use super::Membership;
use super::census::SILENT_AFTER;
use crate::Error;
use crate::peer_rpc::ControlRequest;

const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);

impl Membership {
    /// Asks every node about its replicas, and changes nothing.
    pub async fn damage(&self) -> Damage {
        let map = self.map();
        map.damage(&self.full_census(&map).await, self.shard_of(SYSTEM_GROUP))
    }

    /// Lets those of the shards that are lost recover from the copies that are left, and returns them.
    /// A refusal is [`Error::Invalid`], and changes nothing.
    pub async fn salvage(&self, shards: &[u16]) -> Result<Vec<LostShard>, Error> {
        let census = self.full_census(&self.map()).await;
        self.spread_the_newest_map(&census).await;
        let Damage { mut lost, silent, .. } = self.map().damage(&census, self.shard_of(SYSTEM_GROUP));
        lost.retain(|it| shards.contains(&it.shard));
        if lost.is_empty() {
            return Err(Error::refusal(
                "there is nothing to salvage: every shard is healthy, can recover by itself, or waits for a \
                 node that may still have its data",
            ));
        }
        if let Some(epoch) = census.epoch_of_copies() {
            if !silent.is_empty() {
                return Err(Error::refusal(format!(
                    "only copied data folders answer with any data, so a salvage would make them a cluster of their own, which \
                     no original can join later. Start these nodes first, with an empty disk if there is no other: {}",
                    Vec::from_iter(silent).join(", ")
                )));
            }
            self.set_apart(epoch, &census).await?;
        }
        let shards: Vec<_> = lost.iter().map(|it| (Shard(it.shard), it.leftovers.clone())).collect();
        // This is no refusal: an epoch may have begun, and some nodes may have changed their version.
        let levelled = self.level_versions(&Vec::from_iter(census.0.keys().copied())).await;
        levelled.map_err(|why| Error::Unavailable { why: why.to_string(), sent: true })?;
        tracing::warn!(?lost, "an operator accepts that these shards may have lost writes");
        let deadline = Instant::now() + SILENT_AFTER;
        let tell = async |&node| {
            if node == self.node.id {
                return self.accept_loss(&shards).await;
            }
            let order = ControlRequest::Salvage { shards: shards.clone() };
            // A replica that this does not reach goes on refusing, and the operator sees that.
            let _ = self.ask::<()>(node, order, deadline).await;
        };
        join_all(census.0.keys().map(tell)).await;
        Ok(lost)
    }

    /// The last salvage of a shard, according to the first of its replicas that is in good standing with a majority.
    pub async fn last_salvage(&self, shard: Shard, deadline: Instant) -> Result<Option<Salvage>, Error> {
        let map = self.map();
        let ask = async |node| loop {
            let census = self.census([node], SILENT_AFTER).await;
            if let Some(replica) = census.replica(node, shard).filter(|replica| replica.is_confirmed) {
                return replica.salvage;
            }
            tokio::time::sleep(TRY_AGAIN_AFTER).await;
        };
        let nodes = map.quorum().regions().flat_map(|region| map.occupants(shard, region));
        let first = select_all(nodes.map(|node| Box::pin(ask(node))));
        let why = || format!("no replica of shard {} is in good standing with a majority", shard.0);
        let answer = tokio::time::timeout_at(deadline.into(), first).await;
        answer.map(|(salvage, ..)| salvage).map_err(|_| Error::Unavailable { why: why(), sent: false })
    }

    /// One node's part in a salvage.
    pub(super) async fn accept_loss(&self, shards: &[(Shard, Vec<NodeId>)]) {
        // From now on a damaged store may be the only place where the abandoned writes still exist.
        let why = "This store is from before a salvage, and may hold writes that the cluster has given up.\n";
        if let Err(error) = quorate_storage::preserve_kept_stores(&self.node.config.data, why) {
            tracing::warn!(%error, "cannot mark the damaged store, so it will be deleted: copy it away now");
        }
        if shards.iter().any(|(shard, _)| *shard == self.shard_of(SYSTEM_GROUP)) {
            self.expect_an_epoch().await;
        }
        for (shard, leftovers) in shards.iter().cloned() {
            if self
                .node
                .workers
                .on_shard(shard, move |driver| driver.act(|host, now| host.salvage(now, shard, &leftovers)))
                .await
            {
                tracing::warn!(
                    shard = shard.0,
                    "recovering from the copies that are left, on an operator's word"
                );
            }
        }
    }

    /// The salvaged shard may hold an older map than the nodes do. Whichever node then changes the map first
    /// starts from its own copy, which must therefore be the newest that there is.
    async fn spread_the_newest_map(&self, census: &Census) {
        // The first round collects the newest, and the second hands it to all.
        for _ in 0..2 {
            let peers = census.0.keys().filter(|&&node| node != self.node.id);
            join_all(peers.map(|&peer| self.exchange_news(peer))).await;
        }
    }
}
