//! `/admin/sizes`: what fills the disks, by project, kind and shard. Every region has all the data, so only this one's nodes are asked.

mod sampler;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::{Extension, Json};
use futures_util::future::join_all;
use http::StatusCode;
use quorate_entity::global::{Size, Sizes};
use quorate_node::Node;
use quorate_protocol::version::Feature;
use quorate_trace::ledger;
use serde::{Deserialize, Serialize};

use super::asking::{Answer, Question, Refusal, ask, name_of, region_of};
use sampler::{Sampler, add};

const TIME_LIMIT: Duration = Duration::from_secs(2);
/// Any client can ask for statistics, so one round of questions serves all for this long.
const KEPT_FOR: Duration = Duration::from_secs(2);
const MINUTE_MICROS: u64 = 60_000_000;

/// What a region's nodes have measured.
#[derive(Serialize, Deserialize)]
pub struct SizeReport {
    /// The region.
    pub region: String,
    /// How many shards the cluster has. The kinds' sizes are scaled up from those that are listed.
    pub all_shards: u16,
    /// When the oldest figure was measured, in microseconds since 1970.
    pub time: u64,
    /// The kinds, the largest first.
    pub kinds: Vec<KindSize>,
    /// The shards that have been measured, in order.
    pub shards: Vec<ShardSize>,
    /// The nodes that gave no answer, each with the reason.
    pub silent: Vec<(String, String)>,
}

/// One kind, over all namespaces.
#[derive(Serialize, Deserialize)]
pub struct KindSize {
    /// Its project.
    pub project: String,
    /// Its database.
    pub database: String,
    /// Its name.
    pub kind: String,
    /// What it takes.
    pub size: Size,
}

/// One region's replica of a shard.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShardSize {
    /// Its number.
    pub shard: u16,
    /// The node that holds it.
    pub node: String,
    /// Its groups, with the empty and the hidden ones.
    pub groups: u64,
    /// How many of those were read. If all were, its size is exact.
    pub groups_read: u64,
    /// What it takes.
    pub size: Size,
    /// The reads a second at that node, in the last 5 to 10 s.
    pub reads: f64,
    /// The same for writes.
    pub writes: f64,
    /// The milliseconds of processor time a second that those have taken.
    pub cpu_ms: f64,
}

/// One node's answer.
#[derive(Serialize, Deserialize)]
pub(super) struct NodeSizes {
    kinds: Sizes,
    shards: Vec<ShardSize>,
    /// The stamp of its oldest figure.
    oldest: Option<u64>,
}

/// The sizes of one database's kinds, and their time.
pub(crate) type Statistics = (Vec<(String, Size)>, u64);

/// What a node keeps for this.
#[derive(Default)]
pub(super) struct Sizing {
    sampler: Arc<Sampler>,
    last: tokio::sync::Mutex<Option<(Instant, Arc<SizeReport>)>>,
}

pub(super) async fn of_region(
    State(node): State<Arc<Node>>,
    Extension(sizing): Extension<Arc<Sizing>>,
) -> Result<Json<Arc<SizeReport>>, Refusal> {
    sizing.report(&node).await.map(Json).map_err(|why| (StatusCode::CONFLICT, why))
}

impl Sizing {
    pub(super) fn of_node(&self, node: &Arc<Node>) -> NodeSizes {
        let (costs, measured) = (ledger::costs(usize::MAX), self.sampler.shards(node));
        let (loads, seconds) = (BTreeMap::from_iter(costs.shards), costs.span.as_secs_f64().max(1e-3));
        let oldest = measured.iter().map(|(_, it)| it.time).min();
        let mut sizes = NodeSizes { kinds: Sizes::new(), shards: Vec::new(), oldest };
        for (shard, measured) in measured {
            let (load, mut size) = (loads.get(&shard).copied().unwrap_or_default(), Size::default());
            measured.kinds.values().for_each(|it| size += *it);
            add(&mut sizes.kinds, measured.kinds.clone(), 1.0);
            sizes.shards.push(ShardSize {
                shard: shard.0,
                node: node.config().name.clone(),
                groups: measured.groups,
                groups_read: measured.read,
                size,
                reads: load.reads as f64 / seconds,
                writes: load.writes as f64 / seconds,
                cpu_ms: load.nanos as f64 / 1e6 / seconds,
            });
        }
        sizes
    }

    /// There are none until half of the shards have been measured, as Datastore has none at first.
    pub(super) async fn statistics(&self, node: &Arc<Node>, database: [String; 2]) -> Answer<Statistics> {
        let report = self.report(node).await?;
        let is_known = 2 * report.shards.len() >= usize::from(report.all_shards);
        let own =
            report.kinds.iter().filter(|it| is_known && [&it.project, &it.database] == database.each_ref());
        // Programs look for the kinds that have the total's time, so that is to change seldom.
        Ok((own.map(|it| (it.kind.clone(), it.size)).collect(), report.time - report.time % MINUTE_MICROS))
    }

    async fn report(&self, node: &Arc<Node>) -> Answer<Arc<SizeReport>> {
        let (map, region, mut last) = (node.map(), node.id().region, self.last.lock().await);
        if !map.allows(Feature::Statistics) {
            return Err("statistics need a cluster at version 14. Run `quorate cluster upgrade`".into());
        }
        if let Some((_, report)) = last.as_ref().filter(|(at, _)| at.elapsed() < KEPT_FOR) {
            return Ok(report.clone());
        }
        let holders = BTreeSet::from_iter(map.shards().map(|shard| map.holders(shard)[region.index()]));
        let asking = holders
            .into_iter()
            .map(async |id| (id, ask::<NodeSizes>(node, id, &Question::Sizes, TIME_LIMIT).await));
        let (mut kinds, mut shards, mut silent, mut oldest) =
            (Sizes::new(), Vec::new(), Vec::new(), node.stamp());
        for (id, answer) in join_all(asking).await {
            match answer {
                Ok(sizes) => {
                    add(&mut kinds, sizes.kinds, 1.0);
                    shards.extend(sizes.shards);
                    oldest = oldest.min(sizes.oldest.unwrap_or(u64::MAX));
                }
                Err(why) => silent.push((name_of(node, id), why)),
            }
        }
        // Groups are spread by a hash, so the shards that are missing are like the others. One that is moving may count twice.
        let all_shards = node.config().cluster.shards;
        let factor = f64::from(all_shards) / shards.len().max(1) as f64;
        let scaled = |([project, database, kind], size): ([String; 3], Size)| KindSize {
            project,
            database,
            kind,
            size: size.times(factor),
        };
        let mut kinds = Vec::from_iter(kinds.into_iter().map(scaled));
        kinds.sort_by(|a, b| b.size.bytes().total_cmp(&a.size.bytes()));
        shards.sort_by_key(|it: &ShardSize| it.shard);
        shards.dedup_by_key(|it| it.shard);
        let (region, time) = (region_of(node, region), map.offsets().time_of(oldest));
        let report = Arc::new(SizeReport { region, all_shards, time, kinds, shards, silent });
        Ok(last.insert((Instant::now(), report)).1.clone())
    }
}
