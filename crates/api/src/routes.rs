//! Every path of the client port that is not a Datastore call.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use http::StatusCode;
use quorate_node::Node;

use crate::access::Keeper;

pub fn routes(node: Arc<Node>, keeper: Option<Arc<Keeper>>) -> Router {
    Router::new()
        .route("/livez", get(async || "alive\n"))
        .route("/readyz", get(ready))
        .merge(crate::admin::routes(&node, keeper))
        .route("/metrics", get(crate::metrics::scrape))
        .merge(crate::console::routes())
        .fallback(async || (StatusCode::NOT_FOUND, "there is nothing at this path\n"))
        .with_state(node)
}

async fn ready(State(node): State<Arc<Node>>) -> (StatusCode, String) {
    match node.readiness() {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {why}\n")),
    }
}
