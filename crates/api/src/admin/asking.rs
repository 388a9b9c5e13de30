//! What the operator's endpoints share: asking other nodes, reading the store, and the names in their answers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use http::StatusCode;
use quorate_node::{Node, Service};
use quorate_protocol::{GroupId, NodeId, ReplicaStatus};
use quorate_storage::Store;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The time allowed for a question that the disk need not work hard for.
pub const QUICK_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a node has no answer, in words for the operator.
pub type Answer<T> = Result<T, String>;

/// The status and the text with which an operator's request fails.
pub type Refusal = (StatusCode, String);

/// What one node asks another on an operator's behalf.
#[derive(Serialize, Deserialize)]
pub enum Question {
    Status,
    Log { group: GroupId, limit: usize },
    Compare { group: GroupId },
    Overrule { group: GroupId },
    Survey { first: GroupId, last: GroupId },
    Watch { groups: Vec<GroupId>, length: Duration },
    Remains { group: GroupId, is_saved: bool },
    GiveUp { group: GroupId },
    // Since version 14.
    Top { rows: usize },
    Sizes,
    Statistics { database: [String; 2] },
}

/// Reads on a thread that may block, if this node's copy of `group`'s shard is one to go by.
pub async fn from_store<T: Send + 'static>(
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

pub async fn ask<T: DeserializeOwned>(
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

pub fn name_of(node: &Node, id: NodeId) -> String {
    node.map().member(id).map_or_else(|| region_of(node, id.region), |member| member.name.clone())
}

pub fn region_of(node: &Node, region: quorate_protocol::RegionId) -> String {
    node.config().cluster.regions[region.index()].clone()
}

pub fn parse_group(id: &str) -> Result<GroupId, Refusal> {
    let number = u128::from_str_radix(id, 16).map_err(|_| bad_request("a group's id is 32 hex digits"))?;
    Ok(GroupId(number.to_be_bytes()))
}

pub fn bad_request(why: impl ToString) -> Refusal {
    (StatusCode::BAD_REQUEST, why.to_string())
}
