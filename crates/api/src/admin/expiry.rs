//! `/admin/expiry`: the policies by which entities expire.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::State;
use http::StatusCode;
use quorate_node::{ExpiryChange, ExpiryStatus, Node};

use super::asking::{QUICK_TIMEOUT, Refusal};
use super::index::unchanged;

pub async fn list(State(node): State<Arc<Node>>) -> Result<Json<ExpiryStatus>, Refusal> {
    let status = node.membership().expiry(Instant::now() + QUICK_TIMEOUT).await;
    status.map(Json).map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))
}

pub async fn change(
    State(node): State<Arc<Node>>,
    Json(change): Json<ExpiryChange>,
) -> Result<Json<ExpiryStatus>, Refusal> {
    node.membership().change_expiry(&change, Instant::now() + 2 * QUICK_TIMEOUT).await.map_err(unchanged)?;
    list(State(node)).await
}
