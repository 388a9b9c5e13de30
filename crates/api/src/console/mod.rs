//! The console at `/`: a page that draws what `/admin/status`, `/admin/top` and `/admin/log` say. Those ask each
//! node directly, so it needs no majority. All its files are in the binary.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use http::StatusCode;
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use quorate_entity::pb;
use quorate_entity::pb::key::path_element::IdType;
use quorate_node::Node;
use serde::Deserialize;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::admin::asking::{Refusal, bad_request};

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    ("/console/main.js", SCRIPT, include_str!("main.js")),
    ("/console/dom.js", SCRIPT, include_str!("dom.js")),
    ("/console/model.js", SCRIPT, include_str!("model.js")),
    ("/console/regions.js", SCRIPT, include_str!("regions.js")),
    ("/console/groups.js", SCRIPT, include_str!("groups.js")),
    ("/console/nodes.js", SCRIPT, include_str!("nodes.js")),
    ("/console/top.js", SCRIPT, include_str!("top.js")),
    ("/console/data.js", SCRIPT, include_str!("data.js")),
    ("/console/demo.js", SCRIPT, include_str!("demo.js")),
];

/// No script but ours runs, and no other page may frame this one to steal a click on a button.
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

/// Whether the path is that of one of the page's own files, which are the same in every cluster.
pub fn is_file(path: &str) -> bool {
    FILES.iter().any(|file| file.0 == path)
}

pub fn routes() -> Router<Arc<Node>> {
    let routes =
        Router::new().route("/console/group", get(find_group)).route("/console/demo", post(tell_demo));
    FILES.into_iter().fold(routes, |routes, (path, kind, text)| {
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get(async move || (headers, text)))
    })
}

#[derive(Deserialize)]
struct Root {
    project: String,
    namespace: String,
    kind: String,
    /// Digits are an id.
    name: String,
}

/// The id of the group that has this root key.
async fn find_group(Query(root): Query<Root>) -> Result<Json<String>, Refusal> {
    let partition =
        pb::PartitionId { project_id: root.project, namespace_id: root.namespace, ..Default::default() };
    let id_type = Some(root.name.parse().map_or(IdType::Name(root.name), IdType::Id));
    let key = pb::Key {
        partition_id: Some(partition),
        path: vec![pb::key::PathElement { kind: root.kind, id_type }],
    };
    let group = quorate_entity::group_of(&key).map_err(bad_request)?;
    Ok(Json(group.to_string()))
}

/// Passes a button's request to the demo that runs this node, which alone can carry it out. The
/// answer is `null` outside a demo. Only JSON is taken, which no other site's form can send.
async fn tell_demo(
    State(node): State<Arc<Node>>,
    Json(request): Json<Value>,
) -> Result<Json<Value>, Refusal> {
    let Some(socket) = &node.config().demo_control else { return Ok(Json(Value::Null)) };
    let exchange = async {
        let mut socket = UnixStream::connect(socket).await?;
        socket.write_all(format!("{request}\n").as_bytes()).await?;
        let mut reply = Vec::new();
        socket.read_to_end(&mut reply).await?;
        std::io::Result::Ok(serde_json::from_slice::<Result<Value, String>>(&reply)?)
    };
    let reply =
        exchange.await.map_err(|why| (StatusCode::BAD_GATEWAY, format!("the demo is gone: {why}")))?;
    reply.map(Json).map_err(bad_request)
}
