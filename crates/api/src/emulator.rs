//! What tests expect of Google's Datastore emulator. Only `quorate serve --memory` has these paths.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures_util::{TryStreamExt, stream};
use http::StatusCode;
use http::header::{ACCEPT, ORIGIN};
use quorate_admission::Priority;
use quorate_entity::{group_of, pb, root_of};
use quorate_node::Node;
use quorate_protocol::{Disk, GroupId, Slot};
use quorate_storage::{Reach, Store};
use quorate_worker::PerWorker;
use rustix::process::{Signal, getpid, kill_process};
use tokio::sync::Mutex;
use tonic::Status;

use crate::admin::Refusal;
use crate::datastore::{Caller, Datastore, Library, Method};

const GROUPS_AT_ONCE: usize = 32;
const KEYS_PER_COMMIT: i32 = 500;
const CALL_TIME: Duration = Duration::from_secs(30);

/// The slot at which each group was last found to have nothing to delete. A group stays when it has been emptied, and
/// reading all of them again would make each reset slower than the one before.
type Emptied = HashMap<GroupId, Slot>;

/// Adds the emulator's paths, if the node keeps its data only in memory.
pub fn add_to(routes: Router, node: &Arc<Node>, datastores: &PerWorker<Datastore>) -> Router {
    if !node.config().is_in_memory() {
        return routes;
    }
    let (node, datastores, emptied) = (node.clone(), datastores.clone(), Arc::default());
    routes
        .route("/reset", post(move || reset(node, datastores, emptied)))
        .route("/shutdown", post(shut_down))
        .layer(from_fn(tell_browsers_apart))
}

/// A program that asks for `/` gets the emulator's word of health, and a browser the console. No web page may reset
/// or stop the node, and a browser's `POST` always names its page's origin.
async fn tell_browsers_apart(request: Request, next: Next) -> Response {
    let accepted = request.headers().get(ACCEPT).and_then(|kinds| kinds.to_str().ok()).unwrap_or_default();
    match request.uri().path() {
        "/" if request.method().is_safe() && !accepted.contains("text/html") => "Ok\n".into_response(),
        "/reset" | "/shutdown" if request.headers().contains_key(ORIGIN) => {
            (StatusCode::FORBIDDEN, "a web page may not do this. Nothing was done.\n").into_response()
        }
        _ => next.run(request).await,
    }
}

/// The node answers the requests in progress before it ends, and so this one too.
async fn shut_down() -> Result<&'static str, Refusal> {
    kill_process(getpid(), Signal::TERM)
        .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
    Ok("Shutting down...\n")
}

/// Deletes every entity of every project with ordinary commits, and answers when all are gone. So connections and declared
/// indexes stay, and a transaction that has read an entity before is aborted.
async fn reset(
    node: Arc<Node>,
    datastores: PerWorker<Datastore>,
    emptied: Arc<Mutex<Emptied>>,
) -> Result<&'static str, Refusal> {
    let failed = |why: &dyn std::fmt::Display| {
        (StatusCode::SERVICE_UNAVAILABLE, format!("some entities may be left, so reset again: {why}\n"))
    };
    let mut emptied = emptied.lock_owned().await;
    let listing = tokio::task::spawn_blocking(move || (roots(node.store(), &mut emptied), emptied));
    let (roots, _turn) = listing.await.map_err(|error| failed(&error))?;
    let roots = roots.map_err(|error| failed(&error))?;
    let empty_all = move |datastore: Rc<Datastore>| async move {
        let roots = stream::iter(roots.into_iter().map(Ok));
        roots.try_for_each_concurrent(GROUPS_AT_ONCE, |root| empty(&datastore, root)).await
    };
    datastores.call(0, empty_all).await.map_err(|status| failed(&status.message()))?;
    Ok("Resetting...\n")
}

/// The root keys of the clients' groups that have entities. The only node has applied every acknowledged write.
fn roots(store: &Store, emptied: &mut Emptied) -> quorate_storage::Result<Vec<pb::Key>> {
    let (mut changed, mut roots) = (Vec::new(), Vec::new());
    store.scan(GroupId([0; 16]), GroupId([u8::MAX; 16]), &mut |group, _, head| {
        changed.extend((emptied.get(&group) != Some(&head.applied)).then_some((group, head.applied)));
        ControlFlow::Continue(())
    })?;
    for (group, slot) in changed {
        // The entities of the cluster's own groups have keys that do not lead to them.
        match root_of(&store.view(group, Reach::Disk)?)?.filter(|root| group_of(root) == Ok(group)) {
            Some(root) => roots.push(root),
            None => _ = emptied.insert(group, slot),
        }
    }
    Ok(roots)
}

async fn empty(datastore: &Rc<Datastore>, root: pb::Key) -> Result<(), Status> {
    let pb::PartitionId { project_id, database_id, .. } = root.partition_id.clone().unwrap_or_default();
    let mode = pb::commit_request::Mode::NonTransactional.into();
    let mut commit = pb::CommitRequest { project_id, database_id, mode, ..Default::default() };
    let mut query = keys_under(root.clone());
    loop {
        let request = pb::RunQueryRequest {
            project_id: commit.project_id.clone(),
            database_id: commit.database_id.clone(),
            partition_id: root.partition_id.clone(),
            query_type: Some(pb::run_query_request::QueryType::Query(query.clone())),
            ..Default::default()
        };
        let found: pb::RunQueryResponse = call(datastore, Method::RunQuery, &request).await?;
        let Some(batch) = found.batch.filter(|batch| !batch.entity_results.is_empty()) else { return Ok(()) };
        let delete = |result: pb::EntityResult| pb::Mutation {
            operation: result.entity.and_then(|entity| entity.key).map(pb::mutation::Operation::Delete),
            ..Default::default()
        };
        commit.mutations = batch.entity_results.into_iter().map(delete).collect();
        call::<pb::CommitResponse>(datastore, Method::Commit, &commit).await?;
        query.start_cursor = batch.end_cursor;
    }
}

fn keys_under(root: pb::Key) -> pb::Query {
    let property = Some(pb::PropertyReference { name: "__key__".into() });
    let filter = pb::PropertyFilter {
        property: property.clone(),
        op: pb::property_filter::Operator::HasAncestor.into(),
        value: Some(pb::Value {
            value_type: Some(pb::value::ValueType::KeyValue(root)),
            ..Default::default()
        }),
    };
    pb::Query {
        projection: vec![pb::Projection { property }],
        filter: Some(pb::Filter { filter_type: Some(pb::filter::FilterType::PropertyFilter(filter)) }),
        limit: Some(KEYS_PER_COMMIT),
        ..Default::default()
    }
}

async fn call<T: prost::Message + Default>(
    datastore: &Rc<Datastore>,
    method: Method,
    request: &impl prost::Message,
) -> Result<T, Status> {
    let (caller, deadline) = (Caller::new(Library::Command, None), Instant::now() + CALL_TIME);
    let reply = datastore
        .call(method, caller, request.encode_to_vec().into(), None, Priority::Normal, deadline)
        .await?;
    T::decode(reply.bytes()).map_err(|error| Status::internal(error.to_string()))
}
