//! Going by the durable counter when too few peers answer.
//!
//! After a reboot or a move, only the durable counter says that the disk is the latest, and it would say the same if both had
//! been restored from one snapshot. So the replicas recover as they would without it. The counter vouches for a replica only once
//! that has lacked the peers for a recovery for some seconds, and none of those in reach has shown the disk to be old.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorate_protocol::{Holder, RegionId, ReplicaStatus, Saved, Shard};
use quorate_storage::{Result, Store};
use quorate_worker::{Driver, Verdict};

use super::Membership;
use crate::disk;

const STORED_AS: &str = "presumed whole";
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A peer that runs has linked with this node by then, and has said what it knows.
const WAIT_FOR_PEERS: Duration = Duration::from_secs(5);

/// What such a replica waits for.
pub(super) const AWAITS_PEERS: &str =
    "its peers. If too few answer, it goes by its durable counter in a few seconds";

/// The replicas that are out of good standing only because the counter in memory has not survived.
pub struct Presumption {
    /// A random name, by which the list of tokens is excused as after a farewell.
    pub(super) mark: u64,
    /// Each with the incarnation whose votes it has. They are stored, so that a second reboot is no worse than the first.
    shards: Mutex<BTreeMap<Shard, Holder>>,
}

impl Presumption {
    /// Keeps what earlier starts have presumed for as long as the counter knows the disk, and adds what this one does.
    pub fn load(
        store: &Store,
        region: RegionId,
        saved: &[Saved],
        verdicts: &[Verdict],
    ) -> Result<Presumption> {
        let (mut mark, earlier): (u64, BTreeMap<Shard, Holder>) =
            store.local_value(STORED_AS)?.unwrap_or_default();
        let mut shards = BTreeMap::new();
        for (saved, &verdict) in saved.iter().zip(verdicts).filter(|it| *it.1 != Verdict::Doubtful) {
            for (shard, record) in &saved.replicas {
                let Some(holder) = record.served[region.index()] else { continue };
                match record.status {
                    ReplicaStatus::Good if verdict == Verdict::Presumed => mark = rand::random(),
                    ReplicaStatus::Recovering { blank: false } if earlier.get(shard) == Some(&holder) => {}
                    _ => continue,
                }
                shards.insert(*shard, holder);
            }
        }
        if !(shards.is_empty() && earlier.is_empty()) {
            save(store, mark, &shards)?;
        }
        Ok(Presumption { mark, shards: shards.into() })
    }

    pub(super) fn is_open(&self) -> bool {
        !self.shards.lock().is_empty()
    }

    pub(super) fn covers(&self, shard: Shard) -> bool {
        self.shards.lock().contains_key(&shard)
    }
}

fn save(store: &Store, mark: u64, shards: &BTreeMap<Shard, Holder>) -> Result<()> {
    store.set_local(STORED_AS, &postcard::to_stdvec(&(mark, shards)).expect("numbers serialize"))
}

impl Membership {
    /// Returns once each presumed replica has recovered, has been vouched for, or can no longer be.
    pub(super) async fn settle_presumption(self: Arc<Self>) {
        let (presumption, workers) = (&self.node.presumption, &self.node.workers);
        if !presumption.is_open() {
            return;
        }
        let (mark, mut lacked_for) = (presumption.mark, BTreeMap::<Shard, Duration>::new());
        while presumption.is_open() {
            tokio::time::sleep(LOOK_EVERY).await;
            let waiting = workers.on_all(|driver| driver.look(|host, _| host.open_to_vouching())).await;
            let (waiting, is_old) = (BTreeMap::from_iter(waiting.concat()), self.home.is_old().await);
            presumption.shards.lock().retain(|shard, _| !is_old && waiting.contains_key(shard));

            let lacking = waiting.into_iter().filter(|&(shard, lacks)| lacks && presumption.covers(shard));
            // The time adds up, or a peer that comes and goes would keep the replica out for ever.
            lacking.for_each(|(shard, _)| *lacked_for.entry(shard).or_default() += LOOK_EVERY);
            let due = lacked_for.extract_if(.., |_, time| *time >= WAIT_FOR_PEERS);
            let due = Vec::from_iter(due.map(|(shard, _)| shard));
            if !due.is_empty() {
                tracing::warn!(
                    shards = due.len(),
                    "too few peers answer, so this node goes by its durable counter"
                );
                let vouch = move |driver: &Driver| driver.act(|host, now| host.bear_out(now, &due, mark));
                workers.on_all(vouch).await;
            }
        }
        let store = self.node.store.clone();
        if let Err(error) = disk::on_storing_thread(move || save(&store, mark, &BTreeMap::new())).await {
            workers.failure().report(error);
        }
    }
}
