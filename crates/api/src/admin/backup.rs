//! `/admin/backup`: starting, watching and stopping the backup.

use std::sync::Arc;

use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use http::StatusCode;
use quorate_node::{BackupOrder, Backups, Node};

use super::asking::Refusal;

type Shared = Extension<Arc<Backups>>;

pub fn routes() -> Router<Arc<Node>> {
    let start = async |backups: Shared, Json(order): Json<BackupOrder>| reply(backups.begin(order).await);
    let change_key = async |backups: Shared, Json(key)| reply(backups.change_key(key).await);
    Router::new()
        .route("/admin/backup", get(async |backups: Shared| reply(backups.status().await)))
        .route("/admin/backup/start", post(start))
        .route("/admin/backup/key", post(change_key))
        .route("/admin/backup/wait", post(async |backups: Shared| reply(backups.wait().await)))
        .route("/admin/backup/stop", post(async |backups: Shared| reply(backups.stop().await)))
}

fn reply<T>(answer: Result<T, String>) -> Result<Json<T>, Refusal> {
    answer.map(Json).map_err(|why| (StatusCode::CONFLICT, why))
}
