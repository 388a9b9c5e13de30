//! Whether this node is ready for clients.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_protocol::{MAJORITY, RegionId, RegionSet, ReplicaStatus, Report, Shard};
use quorate_worker::Driver;

use super::Parts;
use crate::reachability::NO_MAJORITY;

/// Anybody may ask, and the answer takes every worker some time, so it is kept for this long.
const ANSWER_LASTS: Duration = Duration::from_millis(20);
/// A node whose disk has not answered for this long is not ready. A shorter delay may be only a burst of work.
const HUNG_AFTER: Duration = Duration::from_secs(5);

/// Finds out whether the node is ready, and remembers the answer for a moment.
pub(super) struct Readiness {
    node: Arc<Parts>,
    /// What the replicas last said, and when.
    last: tokio::sync::Mutex<Option<(Instant, Result<(), String>)>>,
}

impl Readiness {
    pub fn new(node: Arc<Parts>) -> Readiness {
        Readiness { node, last: tokio::sync::Mutex::default() }
    }

    /// `Ok` when all this node's replicas are in good standing and a majority is in reach; otherwise why not.
    pub async fn check(&self) -> Result<(), String> {
        if let Some(error) = self.node.workers.failure().error() {
            return Err(error.to_string());
        }
        if self.node.workers.is_stopping() {
            return Err("the node is stopping".into());
        }
        let mut last = self.last.lock().await;
        let answer = match last.take_if(|(at, _)| at.elapsed() < ANSWER_LASTS) {
            Some(recent) => recent,
            None => (Instant::now(), self.check_replicas().await),
        };
        last.insert(answer).1.clone().map_err(|why| match self.node.peers.complaint() {
            Some(complaint) => format!("{why}; {complaint}"),
            None => why,
        })
    }

    async fn check_replicas(&self) -> Result<(), String> {
        let Report { replicas, disk_delay, .. } = self.node.workers.report().await;
        if disk_delay > HUNG_AFTER {
            return Err(format!("the disk has not answered for {} s", disk_delay.as_secs()));
        }
        let replicas: HashMap<Shard, _> =
            replicas.into_iter().map(|replica| (replica.shard, replica)).collect();
        let map = self.node.map();
        for shard in map
            .shards()
            .filter(|&shard| map.place(shard, self.node.id.region).is_settled_at(self.node.id.number))
        {
            let Some(replica) = replicas.get(&shard).filter(|replica| replica.status == ReplicaStatus::Good)
            else {
                let why = replicas.get(&shard).and_then(|replica| replica.waiting_for.as_deref());
                return Err(format!("shard {} is recovering: {}", shard.0, why.unwrap_or("copying")));
            };
            if replica.good_peers.without(self.node.id.region).count() + 1 < MAJORITY {
                return Err(format!("shard {} has no majority in reach", shard.0));
            }
        }
        if self.reaches_majority().await && self.node.clock.wall.is_settled() {
            Ok(())
        } else {
            Err(NO_MAJORITY.into())
        }
    }

    /// Whether a majority of the regions can be heard, on a link or in gossip.
    pub async fn reaches_majority(&self) -> bool {
        let linked = |driver: &Driver| -> RegionSet {
            driver.look(|host, now| {
                RegionId::ALL.into_iter().filter(|&it| host.round_trip(now, it).is_some()).collect()
            })
        };
        let linked = self.node.workers.on_all(linked).await;
        let is_heard = |&region: &RegionId| {
            linked.iter().any(|heard| heard.contains(region))
                || self.node.reachability.round_trip(region).is_some()
        };
        self.node.id.region.others().filter(is_heard).count() + 1 >= MAJORITY
    }
}
