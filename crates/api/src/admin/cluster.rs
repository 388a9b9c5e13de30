//! `/admin/cluster` and `/admin/salvage`: who holds how many shards, and orders to change that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use http::StatusCode;
use quorate_node::{Command, Damage, Error, LostShard, Node, Progress};

use super::Refusal;

const ORDER_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn progress(State(node): State<Arc<Node>>) -> Json<Progress> {
    Json(node.membership().progress())
}

pub async fn order(
    State(node): State<Arc<Node>>,
    Json(command): Json<Command>,
) -> Result<Json<Progress>, Refusal> {
    node.membership().manage(command, Instant::now() + ORDER_TIMEOUT).await.map(Json).map_err(refusal)
}

/// Says which shards need a salvage, and changes nothing.
pub async fn damage(State(node): State<Arc<Node>>) -> Json<Damage> {
    Json(node.membership().damage().await)
}

/// The body lists the shards in which the operator accepts a loss of writes.
pub async fn salvage(
    State(node): State<Arc<Node>>,
    Json(shards): Json<Vec<u16>>,
) -> Result<Json<Vec<LostShard>>, Refusal> {
    node.membership().salvage(&shards).await.map(Json).map_err(refusal)
}

fn refusal(error: Error) -> Refusal {
    match error {
        Error::Invalid(why) => (StatusCode::CONFLICT, format!("{why}. Nothing was changed.")),
        error => {
            let why = format!("{error}. The order may have been taken; giving it again is safe.");
            (StatusCode::SERVICE_UNAVAILABLE, why)
        }
    }
}
