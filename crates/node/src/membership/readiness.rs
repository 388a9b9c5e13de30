//! Whether this node is ready for clients.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use quorate_protocol::{RegionId, RegionSet, ReplicaStatus, Report, Shard};
use quorate_worker::Driver;

use super::Parts;
use super::origin::IS_A_COPY;
use super::presumption::AWAITS_PEERS;
use crate::reachability::NO_MAJORITY;

/// Anybody may ask, and the answer takes every worker some time, so it is kept for this long.
const ANSWER_LASTS: Duration = Duration::from_millis(20);
/// A node whose disk has not answered for this long is not ready. A shorter delay may be only a burst of work.
const HUNG_AFTER: Duration = Duration::from_secs(5);

/// Finds out whether the node is ready, and remembers the answer for a moment.
pub(super) struct Readiness {
    node: Arc<Parts>,
    last: LastAnswer,
    pub has_given_notice: AtomicBool,
}

/// What the replicas last said, and when they were asked.
#[derive(Default)]
struct LastAnswer(tokio::sync::Mutex<Option<(Instant, Result<(), String>)>>);

impl LastAnswer {
    /// An answer's age is reckoned from when this caller came, and not from when its turn came. Otherwise, on a node so
    /// busy that finding out takes longer than an answer lasts, each waiting caller would find out again.
    async fn or_else(&self, find_out: impl Future<Output = Result<(), String>>) -> Result<(), String> {
        let came = Instant::now();
        let mut last = self.0.lock().await;
        let answer = match last.take_if(|(asked, _)| came < *asked + ANSWER_LASTS) {
            Some(recent) => recent,
            None => (Instant::now(), find_out.await),
        };
        last.insert(answer).1.clone()
    }
}

impl Readiness {
    pub fn new(node: Arc<Parts>) -> Readiness {
        Readiness { node, last: LastAnswer::default(), has_given_notice: false.into() }
    }

    /// `Ok` when all this node's replicas are in good standing and a majority is in reach; otherwise why not.
    pub async fn check(&self) -> Result<(), String> {
        if let Some(error) = self.node.workers.failure().error() {
            return Err(error.to_string());
        }
        if self.node.workers.is_stopping() || self.has_given_notice.load(Relaxed) {
            return Err("the node is stopping".into());
        }
        self.last.or_else(self.check_replicas()).await.map_err(|why| match self.node.peers.complaint() {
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
                let why = if self.node.presumption.covers(shard) { Some(AWAITS_PEERS) } else { why };
                let why = format!("shard {} is recovering: {}", shard.0, why.unwrap_or("copying"));
                let has_data = replicas
                    .get(&shard)
                    .is_some_and(|it| it.status == ReplicaStatus::Recovering { blank: false });
                return Err(if has_data && !self.node.peers.has_served() {
                    format!("{why}. {IS_A_COPY}")
                } else {
                    why
                });
            };
            if replica.good_peers.without(self.node.id.region).count() + 1 < self.node.quorum().majority() {
                return Err(format!("shard {} has no majority in reach", shard.0));
            }
        }
        // Gossip can be out of date, and a partition that takes itself for cut off refuses its clients at once.
        let refuses = |driver: &Driver| {
            driver.look(|host, _| host.has_replica(ReplicaStatus::Good) && host.cut_off_from().is_some())
        };
        let is_cut_off = self.node.workers.on_all(refuses).await.contains(&true);
        if !is_cut_off && self.reaches_majority().await && self.node.clock.wall.is_settled() {
            Ok(())
        } else {
            Err(NO_MAJORITY.into())
        }
    }

    /// Whether a majority of the regions can be heard, on a link or in gossip.
    pub async fn reaches_majority(&self) -> bool {
        let linked = |driver: &Driver| -> RegionSet {
            driver.look(|host, now| {
                host.quorum().regions().filter(|&it| host.round_trip(now, it).is_some()).collect()
            })
        };
        let linked = self.node.workers.on_all(linked).await;
        let is_heard = |&region: &RegionId| {
            linked.iter().any(|heard| heard.contains(region))
                || self.node.reachability.round_trip(region).is_some()
        };
        self.node.quorum().others(self.node.id.region).filter(is_heard).count() + 1
            >= self.node.quorum().majority()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn callers_that_wait_together_share_an_answer_however_long_it_takes() {
        let (last, times) = (LastAnswer::default(), Cell::new(0));
        let find_out = async || {
            times.update(|times| times + 1);
            tokio::time::sleep(2 * ANSWER_LASTS).await;
            Ok(())
        };
        // All callers join the queue before the first of them may find out.
        let mut callers: Vec<_> = (0..20).map(|_| Box::pin(last.or_else(find_out()))).collect();
        let turn = last.0.lock().await;
        for caller in &mut callers {
            assert!(futures_util::FutureExt::now_or_never(caller).is_none());
        }
        drop(turn);
        futures_util::future::try_join_all(callers).await.unwrap();
        assert_eq!(times.get(), 1);

        last.or_else(find_out()).await.unwrap();
        assert_eq!(times.get(), 2, "a later caller must not get an old answer");
    }
}
