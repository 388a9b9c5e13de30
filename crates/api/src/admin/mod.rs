//! The operator's endpoints, under `/admin`. Any node answers for the whole cluster, by asking the others.

pub(crate) mod asking;
mod audit;
mod backup;
mod cluster;
mod diverged;
mod expiry;
mod group;
mod health;
mod index;
mod lost;
pub mod sizes;
mod status;
pub(crate) mod symptoms;
mod tokens;
pub mod top;
mod verify;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::{get, post};
use bytes::Bytes;
use quorate_node::{Node, Service};
use quorate_protocol::Host;
use serde::Serialize;
use tokio::time::timeout;

use crate::auth::VOUCH;
use asking::{Answer, Question, from_store};
pub use cluster::NodeList;
pub use diverged::{KeptCopy, StoppedGroups};
pub use group::{GroupLog, GroupReplica, LoggedSlot, ReplicaLog};
pub use health::Health;
pub use index::{IndexChange, Indexes};
pub use lost::LostGroup;
pub use status::{CatchUp, ClusterStatus, Link, Member, NodeStatus, RegionStatus};
pub use tokens::{ChangedToken, ListedToken, NewToken, SILENT_NODES};
pub use verify::{Finding, Verdict};

/// How long a node catches up before it answers a survey. The rest of the asker's time is for the checksums.
const MAX_CATCH_UP_TIME: Duration = Duration::from_secs(60);

/// The paths under `/admin`. From now on the node also answers the other nodes' questions.
pub(crate) fn routes(node: &Arc<Node>) -> Router<Arc<Node>> {
    let sizing = Arc::new(sizes::Sizing::default());
    let shared = (node.clone(), sizing.clone());
    node.handle(Service::Admin, move |question, _| {
        let (node, sizing) = shared.clone();
        async move {
            match postcard::from_bytes(&question) {
                Ok(question) => answer(&node, &sizing, question).await,
                Err(_) => encode::<()>(Err("it does not know this question".into())),
            }
        }
    });
    Router::new()
        .route("/admin/status", get(status::of_cluster))
        .route("/admin/top", get(top::of_cluster))
        .route("/admin/sizes", get(sizes::of_region).layer(axum::Extension(sizing)))
        .route("/admin/cluster", get(cluster::progress).post(cluster::order))
        .route("/admin/upgrade", get(cluster::plan_upgrade).post(cluster::upgrade))
        .route("/admin/salvage", get(cluster::damage).post(cluster::salvage))
        .route(VOUCH, post(status::vouch))
        .route("/admin/verify/{shard}", post(verify::shard))
        .route("/admin/diverged/{group}/keep", post(diverged::keep))
        .route("/admin/diverged/{group}/give-up", post(lost::give_up))
        .route("/admin/log/{group}", get(group::log))
        .route("/admin/indexes", get(index::list).post(index::change))
        .route("/admin/expiry", get(expiry::list).post(expiry::change))
        .merge(backup::routes())
        .merge(tokens::routes())
        .route_layer(axum::middleware::from_fn(audit::log))
}

async fn answer(node: &Arc<Node>, sizing: &sizes::Sizing, question: Question) -> Bytes {
    match question {
        Question::Status => encode(Ok(status::of_node(node).await)),
        Question::Top { rows } => encode(Ok(top::of_node(node, rows).await)),
        Question::Sizes => encode(Ok(sizing.of_node(node))),
        Question::Statistics { database } => encode(sizing.statistics(node, database).await),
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

fn encode<T: Serialize>(answer: Answer<T>) -> Bytes {
    postcard::to_stdvec(&answer).expect("answers are plain data").into()
}
