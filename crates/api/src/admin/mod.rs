//! The operator's endpoints, under `/admin`. Any node answers for the whole cluster, by asking the others.

mod backup;
mod cluster;
mod diverged;
mod group;
mod health;
mod index;
mod lost;
mod status;
pub(crate) mod symptoms;
mod tokens;
mod verify;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::routing::{get, post};
use bytes::Bytes;
use http::StatusCode;
use quorate_node::{Node, Service};
use quorate_protocol::{GroupId, Host, NodeId, ReplicaStatus};
use quorate_storage::Store;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub use cluster::NodeList;
pub use diverged::{KeptCopy, StoppedGroups};
pub use group::{GroupLog, GroupReplica, LoggedSlot, ReplicaLog};
pub use health::Health;
pub use index::{IndexChange, Indexes};
pub use lost::LostGroup;
pub use status::{CatchUp, ClusterStatus, Link, Member, NodeStatus, RegionStatus};
pub(crate) use tokens::REVOKE;
pub use tokens::{ChangedToken, ListedToken, NewToken, SILENT_NODES};
pub use verify::{Finding, Verdict};

/// The path at which an operator vouches for a node's disk.
pub(crate) const VOUCH: &str = "/admin/vouch";

/// The time allowed for a question that the disk need not work hard for.
const QUICK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a node catches up before it answers a survey. The rest of the asker's time is for the checksums.
const MAX_CATCH_UP_TIME: Duration = Duration::from_secs(60);

/// Why a node has no answer, in words for the operator.
type Answer<T> = Result<T, String>;
/// The status and the text with which an operator's request fails.
pub(crate) type Refusal = (StatusCode, String);

/// What one node asks another on an operator's behalf.
#[derive(Serialize, Deserialize)]
enum Question {
    Status,
    Log { group: GroupId, limit: usize },
    Compare { group: GroupId },
    Overrule { group: GroupId },
    Survey { first: GroupId, last: GroupId },
    Watch { groups: Vec<GroupId>, length: Duration },
    Remains { group: GroupId, is_saved: bool },
    GiveUp { group: GroupId },
}

/// The paths under `/admin`. From now on the node also answers the other nodes' questions.
pub(crate) fn routes(node: &Arc<Node>) -> Router<Arc<Node>> {
    let this = node.clone();
    node.handle(Service::Admin, move |question, _| {
        let node = this.clone();
        async move {
            match postcard::from_bytes(&question) {
                Ok(question) => answer(&node, question).await,
                Err(_) => encode::<()>(Err("it does not know this question".into())),
            }
        }
    });
    Router::new()
        .route("/admin/status", get(status::of_cluster))
        .route("/admin/cluster", get(cluster::progress).post(cluster::order))
        .route("/admin/upgrade", get(cluster::plan_upgrade).post(cluster::upgrade))
        .route("/admin/salvage", get(cluster::damage).post(cluster::salvage))
        .route(VOUCH, post(status::vouch))
        .route("/admin/verify/{shard}", post(verify::shard))
        .route("/admin/diverged/{group}/keep", post(diverged::keep))
        .route("/admin/diverged/{group}/give-up", post(lost::give_up))
        .route("/admin/log/{group}", get(group::log))
        .route("/admin/indexes", get(index::list).post(index::change))
        .merge(backup::routes())
        .merge(tokens::routes())
}

async fn answer(node: &Arc<Node>, question: Question) -> Bytes {
    match question {
        Question::Status => encode(Ok(status::of_node(node).await)),
        Question::Log { group, limit } => encode(group::of_replica(node, group, limit).await),
        Question::Compare { group } => {
            node.compare_replicas(group).await;
            encode(Ok(()))
        }
        Question::Overrule { group } => encode(diverged::overrule(node, group).await),
        Question::Remains { group, is_saved } => encode(lost::remains(node, group, is_saved).await),
        Question::GiveUp { group } => encode(lost::empty(node, group).await),
        Question::Survey { first, last } => {
            let reader = verify::Reader::default();
            let survey = async {
                // What is still stale after that is reported as behind.
                let _ = timeout(MAX_CATCH_UP_TIME, node.use_stale_groups(node.shard_of(first))).await;
                let missing = symptoms::groups(node, Host::missing_groups).await;
                let reader = reader.clone();
                from_store(node, first, move |store| {
                    reader.run(|| verify::survey(store, first, last, &missing))
                })
                .await
            };
            encode(reader.watch(verify::QUESTION_TIMEOUT, while_disk_works(node, survey)).await)
        }
        Question::Watch { mut groups, length } => {
            let any = groups.first().copied().unwrap_or_default();
            let reader = verify::Reader::default();
            let watch = async {
                let (missing, reader) = (symptoms::groups(node, Host::missing_groups).await, reader.clone());
                groups.retain(|group| !missing.contains(group));
                from_store(node, any, move |store| reader.run(|| verify::watch(store, &groups, length))).await
            };
            encode(reader.watch(verify::QUESTION_TIMEOUT, while_disk_works(node, watch)).await)
        }
    }
}

/// Gives the work up once the disk hangs, so that the other replicas can be compared.
async fn while_disk_works<T>(node: &Node, work: impl Future<Output = Answer<T>>) -> Answer<T> {
    let mut work = std::pin::pin!(work);
    loop {
        symptoms::disk_trouble(node).await.map_or(Ok(()), Err)?;
        if let Ok(answer) = timeout(Duration::from_secs(1), &mut work).await {
            return answer;
        }
    }
}

/// Reads on a thread that may block, if this node's copy of `group`'s shard is one to go by.
async fn from_store<T: Send + 'static>(
    node: &Arc<Node>,
    group: GroupId,
    read: impl FnOnce(&Store) -> quorate_storage::Result<T> + Send + 'static,
) -> Answer<T> {
    match node.replica_status(node.shard_of(group)).await {
        Some(ReplicaStatus::Good) => {}
        Some(ReplicaStatus::Recovering { .. }) => return Err("it is recovering".into()),
        Some(ReplicaStatus::Superseded) | None => return Err("it no longer holds the shard".into()),
    }
    let node = node.clone();
    let result = tokio::task::spawn_blocking(move || read(node.store())).await;
    result.map_err(|error| error.to_string())?.map_err(|error| error.to_string())
}

fn encode<T: Serialize>(answer: Answer<T>) -> Bytes {
    postcard::to_stdvec(&answer).expect("answers are plain data").into()
}

async fn ask<T: DeserializeOwned>(
    node: &Node,
    to: NodeId,
    question: &Question,
    time_limit: Duration,
) -> Answer<T> {
    let question = postcard::to_stdvec(question).expect("questions are plain data").into();
    let reply = node.call(to, Service::Admin, question, Instant::now() + time_limit).await;
    postcard::from_bytes(&reply.map_err(|error| error.to_string())?)
        .map_err(|_| "its answer is in an unknown format".to_owned())?
}

fn name_of(node: &Node, id: NodeId) -> String {
    node.map().member(id).map_or_else(|| region_of(node, id.region), |member| member.name.clone())
}

fn region_of(node: &Node, region: quorate_protocol::RegionId) -> String {
    node.config().cluster.regions[region.index()].clone()
}

fn parse_group(id: &str) -> Result<GroupId, Refusal> {
    let number = u128::from_str_radix(id, 16).map_err(|_| bad_request("a group's id is 32 hex digits"))?;
    Ok(GroupId(number.to_be_bytes()))
}

pub(crate) fn bad_request(why: impl ToString) -> Refusal {
    (StatusCode::BAD_REQUEST, why.to_string())
}
