//! `/admin/status` and `/admin/vouch`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use futures_util::{StreamExt, stream};
use http::StatusCode;
use quorate_node::{Node, Role};
use quorate_protocol::{HotGroup, RegionId, ReplicaStatus, Report};
use quorate_storage::{DamageReport, Reach};
use serde::{Deserialize, Serialize};

use super::{QUICK, Question, Refusal, ask, bad_request, region_of};
use crate::auth::Pass;
use crate::metrics::{BUCKETS_MS, Calls};

/// How long a node that has stale groups watches them, to tell how fast they go.
const SAMPLE: Duration = Duration::from_millis(500);
const NODES_AT_ONCE: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The node that was asked, and that asked the others.
    pub via: String,
    pub shards: u16,
    pub regions: Vec<RegionStatus>,
    /// The upper bounds of the buckets in each node's `calls`.
    pub buckets_ms: Vec<f64>,
}

/// Sums over the nodes that answered.
#[derive(Debug, Serialize, Deserialize)]
pub struct RegionStatus {
    pub name: String,
    pub good_seats: usize,
    pub leased_seats: usize,
    pub stale_groups: usize,
    pub nodes: Vec<Member>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    /// Absent if it did not answer, and then `error` says why.
    pub status: Option<NodeStatus>,
    pub error: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Why `/readyz` fails, if it does.
    pub not_ready: Option<String>,
    pub good_seats: usize,
    pub recovering_seats: usize,
    pub superseded_seats: usize,
    /// Seats that may answer current reads without a WAN message.
    pub leased_seats: usize,
    /// What its recovering seats are doing or waiting for, and how many of them.
    pub waiting_for: BTreeMap<String, usize>,
    pub stale_groups: usize,
    pub stopped_groups: super::StoppedGroups,
    /// The bad blocks that its store has found since the node started, and how its scrubber is doing.
    pub damage: DamageReport,
    pub catch_up: CatchUp,
    pub links: Vec<Link>,
    pub disk_bytes: u64,
    /// The indexes that it goes by, and from 0 to 1 how far it has built each.
    pub indexes: BTreeMap<String, f64>,
    pub calls: Calls,
    /// Of the groups that it leads.
    pub hot: Vec<Hot>,
}

/// A group that takes more than about 20 transactions a second.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hot {
    pub group: String,
    /// Its root key, if that could be read without waiting for the disk.
    pub root: Option<String>,
    /// Transactions that wait for a slot.
    pub waiting: usize,
    pub readers: Vec<String>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CatchUp {
    /// Since the process started.
    pub fetched_bytes: u64,
    pub bytes_per_second: f64,
    pub groups_per_second: f64,
    /// At the present rate. Absent unless the stale groups are getting fewer.
    pub seconds_left: Option<f64>,
}

/// The node's links to one region.
#[derive(Debug, Serialize, Deserialize)]
pub struct Link {
    pub region: String,
    pub peers: usize,
    pub healthy: usize,
    /// The shortest among the healthy links, and among those that are open but not healthy.
    pub round_trip_ms: Option<f64>,
    pub unhealthy_round_trip_ms: Option<f64>,
}

pub async fn of_cluster(State(node): State<Arc<Node>>) -> Json<ClusterStatus> {
    let map = node.map();
    let alive = map.members().filter(|member| member.role != Role::Retired);
    let asking = alive.map(|member| (member.id, member.name.clone())).map(|(id, name)| {
        let node = node.clone();
        async move {
            let answer = ask(&node, id, &Question::Status, QUICK).await;
            (id.region, Member { name, error: answer.as_ref().err().cloned(), status: answer.ok() })
        }
    });
    let mut members: Vec<_> =
        stream::iter(asking.collect::<Vec<_>>()).buffered(NODES_AT_ONCE).collect().await;
    let regions = RegionId::ALL.map(|seat| {
        let nodes: Vec<_> = members.extract_if(.., |(of, _)| *of == seat).map(|(_, member)| member).collect();
        let sum =
            |of: fn(&NodeStatus) -> usize| nodes.iter().filter_map(|it| it.status.as_ref()).map(of).sum();
        RegionStatus {
            name: region_of(&node, seat),
            good_seats: sum(|status| status.good_seats),
            leased_seats: sum(|status| status.leased_seats),
            stale_groups: sum(|status| status.stale_groups),
            nodes,
        }
    });
    let config = node.config();
    Json(ClusterStatus {
        via: config.name.clone(),
        shards: config.cluster.shards,
        regions: regions.into(),
        buckets_ms: BUCKETS_MS.into(),
    })
}

pub async fn of_node(node: &Arc<Node>) -> NodeStatus {
    let mut report = node.workers().report().await;
    let mut catch_up = CatchUp { fetched_bytes: report.fetched_bytes, ..CatchUp::default() };
    if stale_groups(&report) > 0 || report.replicas.iter().any(|seat| seat.status != ReplicaStatus::Good) {
        tokio::time::sleep(SAMPLE).await;
        let earlier = std::mem::replace(&mut report, node.workers().report().await);
        catch_up = CatchUp::between(&earlier, &report);
    }
    let seats = |of: fn(ReplicaStatus) -> bool| report.replicas.iter().filter(|seat| of(seat.status)).count();
    let mut waiting_for = BTreeMap::new();
    for what in report.replicas.iter().filter_map(|seat| seat.waiting_for.clone()) {
        *waiting_for.entry(what).or_default() += 1;
    }
    let store = node.store().clone();
    let progress = store.index_progress().unwrap_or_default().min(0.99);
    let built = |index| if store.is_built(index) { 1.0 } else { progress };
    let catalog = store.catalog();
    let indexes = catalog.indexes.iter().map(|index| (index.to_string(), built(index))).collect();
    NodeStatus {
        not_ready: node.membership().readiness().await.err(),
        good_seats: seats(|standing| standing == ReplicaStatus::Good),
        recovering_seats: seats(|standing| matches!(standing, ReplicaStatus::Recovering { .. })),
        superseded_seats: seats(|standing| standing == ReplicaStatus::Superseded),
        leased_seats: report.replicas.iter().filter(|seat| seat.leased).count(),
        waiting_for,
        stale_groups: stale_groups(&report),
        stopped_groups: super::diverged::stopped_groups(node, &report),
        damage: store.damage(),
        catch_up,
        links: node.id().region.others().map(|seat| link(node, &report, seat)).collect(),
        disk_bytes: tokio::task::spawn_blocking(move || store.folder_bytes()).await.unwrap_or_default(),
        indexes,
        calls: Calls::so_far(),
        hot: report.hot.iter().filter(|it| it.leader == node.id().region).map(|it| hot(node, it)).collect(),
    }
}

fn hot(node: &Node, hot: &HotGroup) -> Hot {
    let root = node.store().view(hot.group, Reach::Memory).and_then(|view| quorate_entity::root_of(&view));
    Hot {
        group: hot.group.to_string(),
        root: root.ok().flatten().as_ref().map(quorate_entity::describe),
        waiting: hot.waiting,
        readers: hot.lease_regions.iter().map(|seat| region_of(node, seat)).collect(),
    }
}

fn stale_groups(report: &Report) -> usize {
    report.replicas.iter().map(|seat| seat.stale_groups).sum()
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

fn link(node: &Node, report: &Report, seat: RegionId) -> Link {
    let links = report.links.iter().filter(|link| link.peer.region == seat);
    let open = links.clone().filter(|link| link.up);
    let shortest = |healthy| {
        let trips = open.clone().filter(|link| link.healthy == healthy).filter_map(|link| link.round_trip);
        trips.min().map(|time| time.as_secs_f64() * 1e3)
    };
    Link {
        region: region_of(node, seat),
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
/// Returns how many seats that put in good standing.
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
    if caller.is_some_and(|Extension(pass)| !pass.may_vouch(code.as_deref())) {
        let why = format!(
            "{name} cannot tell whether your token has been revoked, because it reaches no majority in good \
             standing. Nothing changed. It has just written a code to its log: repeat the command with --code"
        );
        return Err((StatusCode::PRECONDITION_REQUIRED, why));
    }
    node.membership().vouch().await.map(Json).map_err(|why| (StatusCode::CONFLICT, why))
}
