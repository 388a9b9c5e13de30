//! A node that is slow to refill a lost disk has its region rebuild its shards, and takes its share again afterwards.
//! [`ClusterMap::can_rebuild`] has the rules.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_cluster::{ClusterMap, Command, Role};
use quorate_protocol::Shard;
use quorate_turn::chores;

use super::Membership;
use super::census::SILENT_AFTER;
use crate::{Error, disk};

/// Says that this node may have made itself absent. One that the cluster has found silent waits for an operator instead.
const HAS_LEFT: &str = "left its shards to its region";
const LOOK_EVERY: Duration = Duration::from_secs(1);
const MAP_CHANGE_TIMEOUT: Duration = Duration::from_secs(10);

impl Membership {
    /// A disk is lost only between two starts, so this ends once the node lacks nothing.
    pub(super) async fn refill_with_the_region(self: Arc<Self>) {
        let patience = Duration::from_secs(self.node.config.rebuild_after_s as u64);
        let began = Instant::now();
        loop {
            let Some(own) = self.holdings().await else { return };
            let lacking = self.map().shards_to_refill(self.node.id, &own);
            if lacking.is_empty() {
                if chores::note("refilling with the region", self.return_to_region().await).is_some() {
                    return;
                }
            } else if !patience.is_zero() && began.elapsed() > patience {
                chores::note("refilling with the region", self.leave_to_region(&lacking).await);
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    async fn leave_to_region(&self, lacking: &[Shard]) -> Result<(), Error> {
        let (map, me) = (self.map(), self.node.id);
        let Some(neighbours) = map.neighbours_with_room(me) else { return Ok(()) };
        let peers = lacking.iter().flat_map(|&shard| map.holders(shard));
        let census = self.census(BTreeSet::from_iter(peers.chain(neighbours)), SILENT_AFTER).await;
        if !map.can_rebuild(me, lacking, &census) {
            return Ok(());
        }
        self.note_leaving(b"yes").await?;
        let rebuild = |map: &mut ClusterMap| match map.can_rebuild(me, lacking, &census) {
            true => map.obey(&Command::Rebuild { node: self.name_of(me) }),
            false => Ok(()),
        };
        self.change_map(Instant::now() + MAP_CHANGE_TIMEOUT, rebuild).await?;
        tracing::warn!(
            shards = lacking.len(),
            "this node is slow to refill, so its region rebuilds its shards"
        );
        Ok(())
    }

    async fn return_to_region(&self) -> Result<(), Error> {
        if !matches!(self.node.store.local(HAS_LEFT), Ok(Some(mark)) if !mark.is_empty()) {
            return Ok(());
        }
        let me = self.node.id;
        // An operator may have drained it meanwhile.
        let add = |map: &mut ClusterMap| match map.member(me).map(|member| member.role) {
            Some(Role::Absent) => map.obey(&Command::Add { nodes: vec![self.name_of(me)] }),
            _ => Ok(()),
        };
        self.change_map(Instant::now() + MAP_CHANGE_TIMEOUT, add).await?;
        tracing::info!("the shards of this node's lost disk have all their copies again");
        self.note_leaving(&[]).await
    }

    async fn note_leaving(&self, mark: &'static [u8]) -> Result<(), Error> {
        let store = self.node.store.clone();
        disk::on_storing_thread(move || store.set_local(HAS_LEFT, mark)).await.map_err(Error::refusal)
    }
}
