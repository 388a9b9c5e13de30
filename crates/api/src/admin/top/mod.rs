//! `/admin/top`: who makes the load, and where calls' time goes. It adds up the [ledgers](ledger) of all nodes.

mod findings;
mod gateways;
mod rows;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use futures_util::{StreamExt, stream};
use quorate_call::subject::name_of_root;
use quorate_node::{Node, Role};
use quorate_protocol::GroupId;
use quorate_protocol::version::Feature;
use quorate_storage::Reach;
use quorate_trace::ledger::{self, Costs, Tally, Vitals};
use quorate_trace::shown;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::asking::{Question, Refusal, ask, bad_request};
pub(crate) use gateways::{observe_step, take_report};
pub use rows::{Call, Group, Load, Mean, Process, Time, Top};

const MAX_ROWS: usize = 100;
/// A load that is spread over the nodes may be the first at none of them. So each gives so many times the rows that are wanted.
const SPARE_ROWS: usize = 3;
const NODES_AT_ONCE: usize = 256;
/// A node that is silent must not keep the operator from the others' figures for long.
const TIME_LIMIT: Duration = Duration::from_secs(2);
const TIME_FOR_NAMES: Duration = Duration::from_millis(500);

/// One node's answer.
#[derive(Serialize, Deserialize)]
pub(super) struct Ledger {
    vitals: Vitals,
    costs: Costs,
    /// The project and the root of its costliest groups, as far as they have entities.
    names: BTreeMap<GroupId, [String; 2]>,
    gateways: Vec<gateways::Report>,
}

#[derive(Deserialize)]
pub(super) struct Wanted {
    /// How many rows each table may have.
    rows: Option<usize>,
}

pub(super) async fn of_cluster(
    State(node): State<Arc<Node>>,
    Query(wanted): Query<Wanted>,
) -> Result<Json<Top>, Refusal> {
    let (rows, map) = (wanted.rows.unwrap_or(10), node.map());
    if !(1..=MAX_ROWS).contains(&rows) {
        return Err(bad_request(format!("a table can have 1 to {MAX_ROWS} rows")));
    }
    let members = map.members().filter(|it| it.role != Role::Retired).map(|it| (it.id, it.name.clone()));
    let may_ask = map.allows(Feature::Top);
    let asking = members.map(|(id, name)| {
        let node = node.clone();
        async move {
            let answer = match id == node.id() {
                true => Ok(of_node(&node, rows).await),
                false if may_ask => ask(&node, id, &Question::Top { rows }, TIME_LIMIT).await,
                false => Err("until `quorate cluster upgrade`, each node gives only its own figures".into()),
            };
            (name, answer)
        }
    });
    let answers: Vec<_> = stream::iter(Vec::from_iter(asking)).buffered(NODES_AT_ONCE).collect().await;
    let (mut ledgers, mut silent) = (Vec::new(), Vec::new());
    for (name, answer) in answers {
        match answer {
            Ok(ledger) => ledgers.push((name, ledger)),
            Err(why) => silent.push((name, shown(&why))),
        }
    }
    let mut top = Top { silent, ..add_up(&ledgers, node.config().cluster.shards, rows) };
    if may_ask {
        top.findings.splice(..0, findings::of_silence(&top.silent, ledgers.len()));
    }
    Ok(Json(top))
}

pub(super) async fn of_node(node: &Arc<Node>, rows: usize) -> Ledger {
    let rows = SPARE_ROWS * rows.min(MAX_ROWS);
    let (vitals, costs) = (ledger::vitals(), ledger::costs(rows));
    let groups = Vec::from_iter(costs.groups.iter().map(|(group, _)| *group));
    // A disk that is slow or hangs is one of the causes to be found, so it may cost only the names, and only one thread.
    static DISK: Semaphore = Semaphore::const_new(1);
    let mut names = names_of(node, &groups, Reach::Memory);
    let (reader, cold) =
        (node.clone(), Vec::from_iter(groups.into_iter().filter(|it| !names.contains_key(it))));
    let from_disk = async {
        let turn = DISK.acquire().await.ok()?;
        tokio::task::spawn_blocking(move || (names_of(&reader, &cold, Reach::Sweep), turn).0).await.ok()
    };
    names.extend(timeout(TIME_FOR_NAMES, from_disk).await.ok().flatten().unwrap_or_default());
    Ledger { vitals, costs, names, gateways: gateways::worst(rows) }
}

fn names_of(node: &Node, groups: &[GroupId], reach: Reach) -> BTreeMap<GroupId, [String; 2]> {
    let name = |&group: &GroupId| {
        let root = quorate_entity::root_of(&node.store().view(group, reach).ok()?).ok()??;
        Some((group, [shown(&root.partition_id.as_ref()?.project_id), name_of_root(root)]))
    };
    groups.iter().filter_map(name).collect()
}

/// How badly off a process is. From 1 on, it has a finding.
fn trouble(vitals: &Vitals) -> f64 {
    let Process { busy, late, sync_ms, cold_read_ms, .. } = Process::of("", vitals);
    let disk = [sync_ms, cold_read_ms].into_iter().flatten().map(findings::slowness_of_disk);
    disk.fold((busy / findings::FULL).max(late / findings::STARVED), f64::max)
}

fn add_up(ledgers: &[(String, Ledger)], shards: u16, rows: usize) -> Top {
    let (_, total) = loads(ledgers, 1, |it| vec![((), it.total)]).pop().unwrap_or_default();
    let named =
        |name, load: Load| Load { name, share: load.cpu_ms / total.cpu_ms.max(f64::MIN_POSITIVE), ..load };
    let group = |(group, load): (GroupId, Load)| {
        let known = ledgers.iter().find_map(|(_, it)| it.names.get(&group).cloned());
        let [project, root] = known.unwrap_or_else(|| [String::new(), group.to_string()]);
        let group = Some(Group { id: group.to_string(), project, shard: group.shard(shards).0 });
        named(root, Load { group, ..load })
    };
    let project = |(tenant, load): (quorate_protocol::Tenant, Load)| {
        let known = ledgers.iter().find_map(|(_, it)| it.costs.project_names.get(&tenant).cloned());
        let own = (tenant == Default::default()).then(|| "(the cluster's own)".to_owned());
        named(own.or(known).unwrap_or_else(|| format!("{:016x}", tenant.0)), load)
    };
    let mut newest = Vec::from_iter(ledgers.iter().flat_map(|(_, it)| &it.gateways));
    newest.sort_by_key(|(name, age, _)| (name, age));
    newest.dedup_by_key(|(name, ..)| name);
    let gateways = Vec::from_iter(newest.into_iter().map(|(name, _, vitals)| (name.as_str(), vitals)));
    let nodes = Vec::from_iter(ledgers.iter().map(|(name, it)| (name.as_str(), &it.vitals)));
    let mut top = Top {
        // The cause of a hot shard need not be among the groups that are shown.
        groups: loads(ledgers, usize::MAX, |it| it.groups.clone()).into_iter().map(group).collect(),
        shapes: loads(ledgers, rows, |it| it.shapes.clone())
            .into_iter()
            .map(|(it, load)| named(it, load))
            .collect(),
        projects: loads(ledgers, rows, |it| it.projects.clone()).into_iter().map(project).collect(),
        shards: Vec::from_iter(
            loads(ledgers, rows, |it| it.shards.clone())
                .into_iter()
                .map(|(it, load)| named(it.0.to_string(), load)),
        ),
        slowest: slowest(nodes.iter().chain(&gateways), rows),
        nodes: worst(nodes, rows),
        gateways: worst(gateways, rows),
        total: named("all".into(), total.clone()),
        ..Top::default()
    };
    top.findings = findings::findings(&top, shards);
    top.groups.truncate(rows);
    top
}

/// The costliest of one list, over all nodes. They have no names and no shares yet.
fn loads<Key: Ord>(
    ledgers: &[(String, Ledger)],
    rows: usize,
    list: impl Fn(&Costs) -> Vec<(Key, Tally)>,
) -> Vec<(Key, Load)> {
    // Each has the most that one node has spent on it.
    let mut sums = BTreeMap::<Key, (Load, f64)>::new();
    for (node, Ledger { costs, .. }) in ledgers {
        for (key, Tally { reads, writes, nanos }) in list(costs) {
            let [reads, writes, nanos] =
                [reads, writes, nanos].map(|it| it as f64 / costs.span.as_secs_f64());
            let (sum, most) = sums.entry(key).or_default();
            (sum.reads, sum.writes, sum.cpu_ms) =
                (sum.reads + reads, sum.writes + writes, sum.cpu_ms + nanos / 1e6);
            if nanos > *most {
                (sum.node, *most) = (node.clone(), nanos);
            }
        }
    }
    let mut sums = Vec::from_iter(sums.into_iter().map(|(key, (load, _))| (key, load)));
    sums.sort_by(|a, b| b.1.cpu_ms.total_cmp(&a.1.cpu_ms));
    sums.truncate(rows);
    sums
}

/// If all fit, they keep their order, so that a row stays in its place from one look to the next.
fn worst(mut all: Vec<(&str, &Vitals)>, rows: usize) -> Vec<Process> {
    if all.len() > rows {
        all.sort_by(|a, b| trouble(b.1).total_cmp(&trouble(a.1)));
    }
    all.into_iter().take(rows).map(|(name, vitals)| Process::of(name, vitals)).collect()
}

/// A call that both its gateway and a node have timed is shown once, as the gateway has seen it.
fn slowest<'a>(all: impl Iterator<Item = &'a (&'a str, &'a Vitals)>, rows: usize) -> Vec<Call> {
    let mut calls =
        Vec::from_iter(all.flat_map(|(at, it)| it.slowest.iter().flatten().map(move |call| (at, call))));
    calls.sort_by_key(|(_, call)| std::cmp::Reverse(call.spent.total()));
    let mut seen = std::collections::BTreeSet::new();
    calls
        .into_iter()
        .filter(|(_, it)| seen.insert(it.tag.id.0))
        .take(rows)
        .map(|(at, it)| Call::of(at, it))
        .collect()
}
