//! `/admin/status` and `/admin/vouch`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use futures_util::{StreamExt, stream};
use http::StatusCode;
use quorate_node::{Node, Role, Versions};
use quorate_protocol::{Host, HotGroup, RegionId, ReplicaStatus, Report};
use quorate_storage::{DamageReport, Reach};
use serde::{Deserialize, Serialize};

use super::asking::{QUICK_TIMEOUT, Question, Refusal, ask, bad_request, name_of, region_of};
use super::health::CATCHING_UP;
use super::symptoms;
use crate::auth::Pass;
use crate::metrics::{BUCKETS_MS, Calls};

/// How long a node that has stale groups watches them, to tell how fast they go.
const SAMPLE: Duration = Duration::from_millis(500);
const NODES_AT_ONCE: usize = 256;

/// The answer of `/admin/status`: what every node says of itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The verdict.
    pub health: super::health::Health,
    /// The verdict and its reason, in a sentence.
    pub summary: String,
    /// The node that was asked, and that asked the others.
    pub via: String,
    /// The number of shards, and so of the replicas that each region should have.
    pub shards: u16,
    /// The cluster's version.
    pub version: u32,
    /// Each region and its nodes.
    pub regions: Vec<RegionStatus>,
    /// The upper bounds of the buckets in each node's `calls`.
    pub buckets_ms: Vec<f64>,
}

/// One region. Its figures are sums over the nodes that answered.
#[derive(Debug, Serialize, Deserialize)]
pub struct RegionStatus {
    /// The region's name.
    pub name: String,
    /// See [`NodeStatus::good_replicas`].
    pub good_replicas: usize,
    /// See [`NodeStatus::leased_replicas`].
    pub leased_replicas: usize,
    /// See [`NodeStatus::stale_groups`].
    pub stale_groups: usize,
    /// Its nodes, but for the retired ones.
    pub nodes: Vec<Member>,
}

/// One node, and its answer.
#[derive(Debug, Serialize, Deserialize)]
pub struct Member {
    /// The node's name.
    pub name: String,
    /// Whether the map gives it any shard. A drained node is not missed.
    pub has_shards: bool,
    /// Its answer, if it gave one.
    pub status: Option<NodeStatus>,
    /// Why it gave none.
    pub error: Option<String>,
}

/// What one node says of itself. It has one replica for each shard that it holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Why `/readyz` fails, if it does.
    pub not_ready: Option<String>,
    /// Where it stands in an upgrade.
    pub versions: Versions,
    /// Which of its certificates expires soon, if any does.
    pub expiring: Option<String>,
    /// Its replicas that are in good standing, and so vote.
    pub good_replicas: usize,
    /// The shards of those, unless its disk has failed or hangs.
    pub good_shards: BTreeSet<u16>,
    /// Its replicas that are comparing or copying data before they vote.
    pub recovering_replicas: usize,
    /// Its replicas that another node has taken over.
    pub superseded_replicas: usize,
    /// Its replicas that may answer current reads without a message to another region.
    pub leased_replicas: usize,
    /// What its replicas that recover or stay behind are doing or waiting for, and how many of them.
    pub waiting_for: BTreeMap<String, usize>,
    /// The groups that it knows itself to be behind on.
    pub stale_groups: usize,
    /// The groups that it does not serve.
    pub stopped_groups: super::diverged::StoppedGroups,
    /// The bad blocks that its store has found since the node started, and how its scrubber is doing.
    pub damage: DamageReport,
    /// How quickly it is catching up.
    pub catch_up: CatchUp,
    /// Its links to each other region.
    pub links: Vec<Link>,
    /// The size of its store's files.
    pub disk_bytes: u64,
    /// The room that is left on its disk, unless that is unknown.
    pub disk_free_bytes: Option<u64>,
    /// The indexes that it goes by, and from 0 to 1 how far it has built each.
    pub indexes: BTreeMap<String, f64>,
    /// How long its clients' calls have taken.
    pub calls: Calls,
    /// The hot groups among those that it leads.
    pub hot: Vec<Hot>,
    /// Its background work that has been failing for long, and why.
    pub failing: Option<Vec<String>>,
    /// The nodes that it shares a shard with, and does not hear.
    pub unheard: Option<Vec<String>>,
    /// Why its log keeps deleted data for longer than `erase_within_s` allows, if it does.
    #[serde(default, deserialize_with = "quorate_call::wire::unless_absent")]
    pub erasure_held_up: Option<String>,
}

/// A group that takes more than about 20 transactions a second.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hot {
    /// The group's id, in hexadecimal.
    pub group: String,
    /// Its root key, if that could be read without waiting for the disk.
    pub root: Option<String>,
    /// Transactions that wait for a slot.
    pub waiting: usize,
    /// The regions that may answer its current reads under a lease.
    pub lease_regions: Vec<String>,
}

/// How quickly a node is catching up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CatchUp {
    /// What it has fetched from other regions since its process started.
    pub fetched_bytes: u64,
    /// What it is fetching now.
    pub bytes_per_second: f64,
    /// How quickly its stale groups are getting fewer.
    pub groups_per_second: f64,
    /// How long it will take at the present rate, if the stale groups are getting fewer.
    pub seconds_left: Option<f64>,
}

/// The node's links to one region.
#[derive(Debug, Serialize, Deserialize)]
pub struct Link {
    /// That region's name.
    pub region: String,
    /// The nodes there that this one shares shards with.
    pub peers: usize,
    /// How many of those answer in time.
    pub healthy: usize,
    /// The shortest round trip among the healthy links.
    pub round_trip_ms: Option<f64>,
    /// The shortest among the links that are open but not healthy.
    pub unhealthy_round_trip_ms: Option<f64>,
}

pub async fn of_cluster(State(node): State<Arc<Node>>) -> Json<ClusterStatus> {
    let map = node.map();
    let alive = map.members().filter(|member| member.role != Role::Retired);
    let asking = alive.map(|member| (member.id, member.name.clone())).map(|(id, name)| {
        let has_shards = map.shards().any(|shard| map.place(shard, id.region).is_settled_at(id.number));
        let node = node.clone();
        async move {
            let answer = ask(&node, id, &Question::Status, QUICK_TIMEOUT).await;
            (
                id.region,
                Member { name, has_shards, error: answer.as_ref().err().cloned(), status: answer.ok() },
            )
        }
    });
    let mut members: Vec<_> =
        stream::iter(asking.collect::<Vec<_>>()).buffered(NODES_AT_ONCE).collect().await;
    let regions = node.quorum().each(|region| {
        let nodes: Vec<_> =
            members.extract_if(.., |(of, _)| *of == region).map(|(_, member)| member).collect();
        let sum =
            |of: fn(&NodeStatus) -> usize| nodes.iter().filter_map(|it| it.status.as_ref()).map(of).sum();
        RegionStatus {
            name: region_of(&node, region),
            good_replicas: sum(|status| status.good_replicas),
            leased_replicas: sum(|status| status.leased_replicas),
            stale_groups: sum(|status| status.stale_groups),
            nodes,
        }
    });
    let (config, regions) = (node.config(), Vec::from_iter(regions));
    let (health, summary) = super::health::judge(config.cluster.shards, &regions);
    Json(ClusterStatus {
        health,
        summary,
        via: config.name.clone(),
        shards: config.cluster.shards,
        version: node.membership().versions().cluster,
        regions,
        buckets_ms: BUCKETS_MS.into(),
    })
}

pub async fn of_node(node: &Arc<Node>) -> NodeStatus {
    let mut report = node.workers().report().await;
    let mut catch_up = CatchUp { fetched_bytes: report.fetched_bytes, ..CatchUp::default() };
    let mut waiting_for = BTreeMap::new();
    if stale_groups(&report) > 0
        || report.replicas.iter().any(|replica| replica.status != ReplicaStatus::Good)
    {
        let stale = symptoms::groups(node, Host::next_stale_groups).await;
        tokio::time::sleep(SAMPLE).await;
        // Under load some group is always a moment behind, but not the same one.
        let still_stale = &stale & &symptoms::groups(node, Host::next_stale_groups).await;
        let shards = BTreeSet::from_iter(still_stale.into_iter().map(|group| node.shard_of(group)));
        let behind = report
            .replicas
            .iter()
            .filter(|it| it.status == ReplicaStatus::Good && shards.contains(&it.shard));
        waiting_for.extend(Some((CATCHING_UP.to_owned(), behind.count())).filter(|it| it.1 > 0));
        let earlier = std::mem::replace(&mut report, node.workers().report().await);
        catch_up = CatchUp::between(&earlier, &report);
    }
    let count =
        |of: fn(ReplicaStatus) -> bool| report.replicas.iter().filter(|replica| of(replica.status)).count();
    for what in report.replicas.iter().filter_map(|replica| replica.waiting_for.clone()) {
        *waiting_for.entry(what).or_default() += 1;
    }
    let store = node.store().clone();
    let progress = store.index_progress().unwrap_or_default().min(0.99);
    let built = |index| if store.is_built(index) { 1.0 } else { progress };
    let catalog = store.catalog();
    let swept = store.index_progress().map_or(1.0, |_| progress);
    let of_projects = catalog
        .of_projects
        .iter()
        .flat_map(|(project, own)| own.iter().map(move |own| (format!("{project}/{}", own.index), swept)));
    let indexes =
        catalog.indexes.iter().map(|index| (index.to_string(), built(index))).chain(of_projects).collect();
    let disk_trouble = symptoms::disk_trouble(node).await;
    NodeStatus {
        not_ready: node.membership().readiness().await.err().or(disk_trouble.clone()),
        versions: node.membership().versions(),
        expiring: crate::tls::expiry_warning(node),
        good_replicas: count(|status| status == ReplicaStatus::Good),
        good_shards: report
            .replicas
            .iter()
            .filter(|it| it.status == ReplicaStatus::Good && disk_trouble.is_none())
            .map(|it| it.shard.0)
            .collect(),
        recovering_replicas: count(|status| matches!(status, ReplicaStatus::Recovering { .. })),
        superseded_replicas: count(|status| status == ReplicaStatus::Superseded),
        leased_replicas: report.replicas.iter().filter(|replica| replica.leased).count(),
        waiting_for,
        stale_groups: stale_groups(&report),
        stopped_groups: super::diverged::stopped_groups(node, &report),
        damage: symptoms::damage(node).await,
        catch_up,
        links: node.quorum().others(node.id().region).map(|region| link(node, &report, region)).collect(),
        disk_bytes: tokio::task::spawn_blocking(move || store.folder_bytes()).await.unwrap_or_default(),
        disk_free_bytes: node.disk_space().await.map(|space| space.free),
        indexes,
        calls: Calls::so_far(),
        failing: Some(quorate_turn::chores::lasting_failures()),
        erasure_held_up: node.store().erasure_held_up(),
        unheard: Some(unheard(node, &report)),
        hot: report.hot.iter().filter(|it| it.leader == node.id().region).map(|it| hot(node, it)).collect(),
    }
}

fn unheard(node: &Node, report: &Report) -> Vec<String> {
    let (map, me) = (node.map(), node.id());
    let own = map.shards().filter(|&shard| map.place(shard, me.region).is_settled_at(me.number));
    let mut peers = BTreeSet::from_iter(own.flat_map(|shard| map.holders(shard)).filter(|&it| it != me));
    for link in report.links.iter().filter(|link| link.round_trip.is_some()) {
        peers.remove(&link.peer);
    }
    peers.into_iter().map(|peer| name_of(node, peer)).collect()
}

fn hot(node: &Node, hot: &HotGroup) -> Hot {
    let root = node.store().view(hot.group, Reach::Memory).and_then(|view| quorate_entity::root_of(&view));
    Hot {
        group: hot.group.to_string(),
        root: root.ok().flatten().as_ref().map(quorate_entity::describe),
        waiting: hot.waiting,
        lease_regions: hot.lease_regions.iter().map(|region| region_of(node, region)).collect(),
    }
}

fn stale_groups(report: &Report) -> usize {
    report.replicas.iter().map(|replica| replica.stale_groups).sum()
}

impl CatchUp {
    fn between(earlier: &Report, later: &Report) -> CatchUp {
        let left = stale_groups(later);
        let groups_per_second = stale_groups(earlier).saturating_sub(left) as f64 / SAMPLE.as_secs_f64();
        CatchUp {
            fetched_bytes: later.fetched_bytes,
            bytes_per_second: (later.fetched_bytes - earlier.fetched_bytes) as f64 / SAMPLE.as_secs_f64(),
            groups_per_second,
            seconds_left: (groups_per_second > 0.0).then(|| left as f64 / groups_per_second),
        }
    }
}

fn link(node: &Node, report: &Report, region: RegionId) -> Link {
    let links = report.links.iter().filter(|link| link.peer.region == region);
    let open = links.clone().filter(|link| link.up);
    let shortest = |healthy| {
        let trips = open.clone().filter(|link| link.healthy == healthy).filter_map(|link| link.round_trip);
        trips.min().map(|time| time.as_secs_f64() * 1e3)
    };
    Link {
        region: region_of(node, region),
        peers: links.count(),
        healthy: open.clone().filter(|link| link.healthy).count(),
        round_trip_ms: shortest(true),
        unhealthy_round_trip_ms: shortest(false),
    }
}

#[derive(Deserialize)]
pub struct Proof {
    /// What [`Pass::may_vouch`] asks for.
    code: Option<String>,
}

/// The body names the node, so that a wrong address cannot vouch for the wrong disk.
/// Returns how many replicas that put in good standing.
pub async fn vouch(
    State(node): State<Arc<Node>>,
    caller: Option<Extension<Pass>>,
    Query(Proof { code }): Query<Proof>,
    Json(name): Json<String>,
) -> Result<Json<usize>, Refusal> {
    if name != node.config().name {
        let why =
            format!("this is {}, not {name}. Nothing changed. Ask that node itself", node.config().name);
        return Err(bad_request(why));
    }
    if tokio::task::block_in_place(|| node.membership().is_restored()) {
        return Err(bad_request(format!(
            "{name} runs on a damaged store that was put back, so its disk is known to be incomplete. \
             Nothing changed. Bring its peers back, and it will recover from them"
        )));
    }
    if caller.as_ref().is_some_and(|Extension(pass)| !pass.may_vouch(code.as_deref())) {
        let why = format!(
            "{name} cannot tell whether your token has been revoked, because it reaches no majority in good \
             standing. Nothing changed. It has just written a code to its log: repeat the command with --code"
        );
        return Err((StatusCode::PRECONDITION_REQUIRED, why));
    }
    let replicas = node.membership().vouch().await.map_err(|why| (StatusCode::CONFLICT, why))?;
    if let Some(Extension(pass)) = caller.filter(|_| replicas > 0) {
        pass.keeper.vouch().await;
    }
    Ok(Json(replicas))
}
