//! The damaged stores that a node has set aside, which it deletes once it has recovered.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_cluster::Holdings;
use quorate_protocol::ReplicaStatus;
use quorate_storage::{KeptStore, RESTORED};
use tokio::task::{block_in_place, spawn_blocking};

use super::Membership;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A node must have been in good standing for this many looks in a row before a kept store is deleted.
const LOOKS_BEFORE_DELETING: u32 = 10;

impl Membership {
    /// The damaged stores in this node's data folder. It looks at their files, so it may block.
    pub fn kept_stores(&self) -> Vec<KeptStore> {
        quorate_storage::kept_stores(&self.node.config.data)
    }

    /// Whether the store was put back by `quorate restore-store`, and has yet to recover. Such a store
    /// is known to be incomplete, so nobody can vouch for it.
    pub fn is_restored(&self) -> bool {
        self.node.store.local(RESTORED).map_or(true, |mark| mark.is_some_and(|mark| !mark.is_empty()))
    }

    /// Deletes the stores that were set aside, once they cannot hold the last copy of anything.
    /// Stores are set aside only while a node starts, so once is enough.
    pub(super) async fn delete_kept_stores_when_recovered(self: Arc<Self>) {
        if block_in_place(|| self.kept_stores().is_empty() && !self.is_restored()) {
            return;
        }
        // A damaged store may have lost its node's copy of the map, and kept a newer one in the map's own group.
        while self.current_map(Instant::now() + 5 * LOOK_EVERY).await.is_err() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        self.await_recovery(false).await;
        let store = &self.node.store;
        if let Err(error) =
            block_in_place(|| store.forget_former_values().and_then(|()| store.set_local(RESTORED, &[])))
        {
            return tracing::warn!(%error, "could not note that the restored store has recovered");
        }
        if !self.has_every_group().await {
            tracing::warn!(
                "some groups are damaged here or cannot be fetched, so the damaged store is kept. If no region has \
                 them, `quorate restore-store` may bring them back"
            );
            self.await_recovery(true).await;
        }
        let delete = move || quorate_storage::delete_kept_stores(&self.node.config.data);
        match spawn_blocking(delete).await {
            Ok(Ok(())) => tracing::info!(
                "this node has recovered, so the damaged store has been deleted, unless a salvage preserved it"
            ),
            Ok(Err(error)) => tracing::warn!(%error, "could not delete the damaged store; delete it by hand"),
            Err(_) => {}
        }
    }

    /// Waits until the node has been found recovered at several looks in a row.
    async fn await_recovery(&self, of_every_group: bool) {
        let mut looks = 0;
        while looks < LOOKS_BEFORE_DELETING {
            tokio::time::sleep(LOOK_EVERY).await;
            let has_recovered =
                self.has_recovered().await && (!of_every_group || self.has_every_group().await);
            looks = if has_recovered { looks + 1 } else { 0 };
        }
    }

    /// A recovery ends without the groups that no peer can send. Their last readable rows may be in a kept store.
    async fn has_every_group(&self) -> bool {
        let is_whole = |holdings: Holdings| holdings.replicas.values().all(|replica| !replica.has_damage);
        self.node.store.damage().damaged_groups == 0 && self.holdings().await.is_some_and(is_whole)
    }

    /// A node with no replica has not recovered anything: its shards may be waiting elsewhere for what it kept.
    async fn has_recovered(&self) -> bool {
        let (map, replicas) = (self.map(), self.node.workers.report().await.replicas);
        let mut held = map.shards().filter(|&shard| map.holders(shard).contains(&self.node.id));
        !replicas.is_empty()
            && replicas.iter().all(|replica| replica.status == ReplicaStatus::Good)
            && held.all(|shard| replicas.binary_search_by_key(&shard, |replica| replica.shard).is_ok())
            && self.readiness().await.is_ok()
    }
}
