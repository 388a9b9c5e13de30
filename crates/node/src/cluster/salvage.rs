//! Bringing a shard back after a majority of its disks have been lost, on an operator's word.
//!
//! The seats of such a shard refuse to recover, because a write may have been on the lost disks alone.
//! Salvage only lifts that refusal: the seats then recover in the usual way, from every copy that is
//! left. The consent goes straight to the nodes, since the map may be in the very shard that is lost, and it
//! is kept only in their memory, for the loss that they see at that moment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_protocol::{Handover, MAJORITY, NodeId, RegionId, ReplicaState, ReplicaStatus, Shard};
use serde::{Deserialize, Serialize};

use super::census::{Census, SILENT_AFTER};
use crate::questions::Question;
use crate::{ClusterMap, Error, Node, SYSTEM_GROUP};

const PATIENCE: Duration = Duration::from_secs(10);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// The shards that are not in full health, by what they need.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Damage {
    /// Shards that only a salvage can bring back.
    pub lost: Vec<LostShard>,
    /// Shards without a majority in good standing that wait for nodes which do not answer.
    pub waiting: Vec<u16>,
    /// The names of those nodes.
    pub silent: BTreeSet<String>,
    /// Shards with a seat that is recovering, and that need nothing from an operator.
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

impl Node {
    /// Asks every node about its seats, and changes nothing.
    pub async fn damage(&self) -> Damage {
        let map = self.map();
        map.damage(&self.full_census(&map).await, self.shard_of(SYSTEM_GROUP))
    }

    /// Lets those of the shards that are lost recover from the copies that are left, and returns them.
    /// A refusal is [`Error::Invalid`], and changes nothing.
    pub async fn salvage(self: &Arc<Self>, shards: &[u16]) -> Result<Vec<LostShard>, Error> {
        let census = self.full_census(&self.map()).await;
        self.spread_the_newest_map(&census).await;
        let mut lost = self.map().damage(&census, self.shard_of(SYSTEM_GROUP)).lost;
        lost.retain(|it| shards.contains(&it.shard));
        if lost.is_empty() {
            return Err(Error::refusal(
                "there is nothing to salvage: every shard is healthy, can recover by itself, or waits for a \
                 node that may still have its data",
            ));
        }
        let shards: Vec<Shard> = lost.iter().map(|it| Shard(it.shard)).collect();
        tracing::warn!(?lost, "an operator accepts that these shards may have lost writes");
        let deadline = Instant::now() + SILENT_AFTER;
        let tell = async |&node| {
            if node == self.id {
                return self.accept_loss(&shards);
            }
            // A seat that this does not reach goes on refusing, and the operator sees that.
            let _ = self.ask_by::<()>(node, Question::Salvage(shards.clone()), deadline).await;
        };
        join_all(census.0.keys().map(tell)).await;
        if lost.iter().any(|it| it.holds_the_map) {
            tokio::spawn(self.clone().write_the_map_back());
        }
        Ok(lost)
    }

    /// Stores this node's copy of the map as soon as its shard is back, if the salvaged one is older.
    async fn write_the_map_back(self: Arc<Self>) {
        while self.change_map(Instant::now() + PATIENCE, |_| Ok(())).await.is_err() {
            tokio::time::sleep(TRY_AGAIN_AFTER).await;
        }
    }

    /// One node's part in a salvage.
    pub(crate) fn accept_loss(&self, shards: &[Shard]) {
        // From now on a damaged store may be the only place where the abandoned writes still exist.
        let why = "This store is from before a salvage, and may hold writes that the cluster has given up.\n";
        if let Err(error) = quorate_storage::preserve_kept_stores(&self.config.data, why) {
            tracing::warn!(%error, "cannot mark the damaged store, so it will be deleted: copy it away now");
        }
        for &shard in shards {
            if self.driver.act(|host, now| host.salvage(now, shard)) {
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
            let peers = census.0.keys().filter(|&&node| node != self.id);
            join_all(peers.map(|&peer| self.exchange_news(peer))).await;
        }
    }
}

impl ClusterMap {
    fn damage(&self, census: &Census, shard_of_map: Shard) -> Damage {
        let name = |id: NodeId| self.region(id.region)[usize::from(id.number)].name.clone();
        let mut damage = Damage::default();
        for shard in self.shards() {
            let good = RegionId::ALL.into_iter().filter(|&seat| census.is_good(self, shard, seat)).count();
            let named = self.contacts(shard).into_iter();
            let silent: Vec<NodeId> = named.filter(|&node| !census.has_answered(node)).collect();
            let seats = || census.seats(shard).filter(|&(node, _)| self.member(node).is_some());
            let names = |is: fn(&ReplicaState) -> bool| {
                seats().filter(|(_, seat)| is(seat)).map(|(node, _)| name(node)).collect()
            };
            if good < MAJORITY && !silent.is_empty() {
                damage.waiting.push(shard.0);
                damage.silent.extend(silent.into_iter().map(name));
            } else if good < MAJORITY && seats().any(|(_, seat)| seat.needs_salvage) {
                damage.lost.push(LostShard {
                    shard: shard.0,
                    holds_the_map: shard == shard_of_map,
                    damaged: seats()
                        .filter(|(node, _)| census.0[node].has_damaged_store)
                        .map(|(node, _)| name(node))
                        .collect(),
                    intact: names(|seat| seat.standing == ReplicaStatus::Good),
                    unproven: names(|seat| {
                        seat.standing == ReplicaStatus::Recovering { blank: false }
                            || seat.handover.is_some_and(Handover::has_votes)
                    }),
                });
            } else if good + silent.len() < RegionId::ALL.len() {
                damage.recovering.push(shard.0);
            }
        }
        damage
    }
}
