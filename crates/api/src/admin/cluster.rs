//! `/admin/cluster`: who holds how many shards, and orders to change that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use http::StatusCode;
use quorate_node::{Command, Error, Node, Progress};

use super::Refusal;

const PATIENCE: Duration = Duration::from_secs(60);

pub async fn progress(State(node): State<Arc<Node>>) -> Json<Progress> {
    Json(node.progress())
}

pub async fn order(
    State(node): State<Arc<Node>>,
    Json(command): Json<Command>,
) -> Result<Json<Progress>, Refusal> {
    node.manage(command, Instant::now() + PATIENCE).await.map(Json).map_err(|error| match error {
        Error::Invalid(why) => (StatusCode::CONFLICT, format!("{why}. Nothing was changed.")),
        error => {
            let why = format!("{error}. The order may have been taken; giving it again is safe.");
            (StatusCode::SERVICE_UNAVAILABLE, why)
        }
    })
}
