//! Telling the cluster how full this node's disk is, and refusing the commits for which a shard has no room.
//! [`quorate_cluster::Room`] has the rules.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_cluster::{DiskUse, Fullness};
use quorate_entity::Mutation;
use quorate_protocol::NodeId;
use quorate_storage::DiskSpace;
use quorate_turn::chores;
use tokio::task::{JoinSet, spawn_blocking};

use super::Membership;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Weighing the store looks at each of its files.
const WEIGH_EVERY: Duration = Duration::from_secs(5);
/// While room is short, a store that has been set aside gives up this much of its old log with each look.
const TRIMMED_AT_ONCE: u64 = 128 << 20;
const MAP_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);

/// When the store was last weighed, and what its files took then.
type Weight = (Instant, u64);

impl Membership {
    /// Fails if these mutations would add data to a shard that has no room for it. The error names the disks.
    pub fn check_room(&self, mutations: &[Mutation]) -> Result<(), String> {
        let (map, me) = (self.map(), self.node.id);
        let room = map.room();
        if !room.has_any(Fullness::Short) {
            return Ok(());
        }
        let written = mutations.iter().filter(|it| !it.deletes());
        let deletes = mutations.iter().any(Mutation::deletes);
        let Some(limit) = Fullness::that_refuses(deletes, written.clone().map(Mutation::size).sum()) else {
            return Ok(());
        };
        let is_in_reach = |node: NodeId| {
            node.region == me.region || self.node.reachability.round_trip(node.region).is_some()
        };
        let shards = BTreeSet::from_iter(written.map(|it| self.shard_of(it.group)));
        let mut lacking = shards.into_iter().map(|shard| room.lacking(&map, shard, limit, is_in_reach));
        let Some(nodes) = lacking.find(|nodes| !nodes.is_empty()) else { return Ok(()) };
        let names = Vec::from_iter(nodes.into_iter().map(|node| self.name_of(node))).join(", ");
        Err(format!("the disk is nearly full at {names}, so commits that add data are refused"))
    }

    pub(super) async fn report_room(self: Arc<Self>) {
        let (me, mut weight, mut reporting) = (self.node.id, None, JoinSet::new());
        let mut fullness = self.map().room().of(me);
        loop {
            fullness = self.measure(fullness, &mut weight).await.unwrap_or(fullness);
            self.node.store.set_short_of_room(fullness >= Fullness::Short);
            let map = self.map();
            chores::note("keeping room on the disk", trouble(fullness, map.shards_without_room(me)));
            // Without a majority the map cannot change, and the store must still be told of its room.
            if reporting.try_join_next().is_none() && reporting.is_empty() && map.room().of(me) != fullness {
                let this = self.clone();
                reporting.spawn(async move {
                    let change = this.change_map(Instant::now() + MAP_CHANGE_TIMEOUT, |map| {
                        map.set_fullness(me, fullness);
                        Ok(())
                    });
                    if change.await.is_ok() {
                        tracing::info!(?fullness, "told the cluster how full this node's disk is");
                    }
                });
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// It is `None` if the disk does not say.
    async fn measure(&self, before: Fullness, weight: &mut Option<Weight>) -> Option<Fullness> {
        let (node, known) = (self.node.clone(), weight.filter(|(at, ..)| at.elapsed() < WEIGH_EVERY));
        let measuring = spawn_blocking(move || {
            let (free, percent) = (DiskSpace::of(&node.config.data).ok()?, node.config.disk_reserve_percent);
            // No limit is near, whatever part of the rest is the store's.
            if free.free > free.size / 3 * 2 {
                node.store.set_reserve(0);
                return Some((Fullness::Roomy, None));
            }
            let weight @ (_, own) = known.unwrap_or_else(|| (Instant::now(), node.store.folder_bytes()));
            let disk = DiskUse { own, log: node.store.spare_log_bytes(), free: free.free };
            node.store.set_reserve(disk.reserve(percent as u64));
            let mut after = before.after(disk, percent as u64);
            // Bug 5880. What compactions take for a moment is no data. Counting it looks at every table.
            if after > before || after >= Fullness::Short {
                let passing = node.store.passing_bytes();
                let free = disk.free.max(DiskSpace::of(&node.config.data).ok()?.free) + passing;
                after =
                    before.after(DiskUse { own: own.saturating_sub(passing), free, ..disk }, percent as u64);
            }
            if after >= Fullness::Short {
                let trimmed = quorate_storage::trim_kept_logs(&node.config.data, TRIMMED_AT_ONCE);
                chores::note("deleting the old log of a damaged store", trimmed);
            }
            Some((after, Some(weight)))
        });
        let fullness;
        (fullness, *weight) = measuring.await.ok()??;
        Some(fullness)
    }
}

/// What `quorate status` says of a disk for which so many shards wait.
fn trouble(fullness: Fullness, waiting: usize) -> Result<(), String> {
    let advice = "Delete data, grow the disk, or add nodes";
    match (fullness, waiting) {
        (Fullness::Short | Fullness::Full, _) => Err(format!(
            "it is nearly full, and a shard with too few other disks refuses commits that add data. {advice}"
        )),
        (_, 0) => Ok(()),
        _ => Err(format!("it is three quarters full, so {waiting} shards wait to move here. {advice}")),
    }
}
