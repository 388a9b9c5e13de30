//! Every path of the client port that is not a Datastore call.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use http::StatusCode;
use quorate_node::Node;

use crate::auth::{Guard, readiness};

pub fn routes(node: Arc<Node>, guard: Guard) -> Router {
    Router::new()
        .route("/livez", get(async || "alive\n"))
        .route("/readyz", get(async move |State(node): State<Arc<Node>>| ready(&node, &guard).await))
        .merge(crate::admin::routes(&node))
        .route("/metrics", get(crate::metrics::scrape))
        .merge(crate::console::routes())
        .fallback(async || (StatusCode::NOT_FOUND, "there is nothing at this path\n"))
        .layer(axum::Extension(quorate_node::Backups::start(&node)))
        .with_state(node)
}

async fn ready(node: &Node, guard: &Guard) -> (StatusCode, String) {
    match readiness(guard, node).await {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {why}\n")),
    }
}
