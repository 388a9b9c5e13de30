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
use prost::Message;
use quorate_admission::Priority;
use quorate_call::{Library, Method};
use quorate_entity::{group_of, keys_of, pb};
use quorate_node::Node;
use quorate_port::Caller;
use quorate_protocol::{Disk, GroupId, Partition, Slot};
use quorate_storage::{Reach, Store};
use quorate_worker::PerWorker;
use rustix::process::{Signal, getpid, kill_process};
use tokio::sync::Mutex;
use tonic::Status;

use crate::admin::asking::Refusal;
use crate::datastore::Datastore;

const COMMITS_AT_ONCE: usize = 4;
const KEYS_PER_COMMIT: usize = 100;
const CALL_TIME: Duration = Duration::from_secs(30);
/// What a commit's home has left unfinished is taken up within half of this.
const FINISHING_TIME: Duration = Duration::from_secs(10);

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
    let listing = tokio::task::spawn_blocking(move || {
        let is_finished = await_acknowledged_writes(&node);
        (is_finished, deletions(node.store(), &mut emptied), emptied)
    });
    let (is_finished, commits, _turn) = listing.await.map_err(|error| failed(&error))?;
    let commits = commits.map_err(|error| failed(&error))?;
    let commit_all = move |datastore: Rc<Datastore>| async move {
        let commits = stream::iter(commits.into_iter().map(Ok));
        commits.try_for_each_concurrent(COMMITS_AT_ONCE, |request| commit(&datastore, request)).await
    };
    datastores.call(0, commit_all).await.map_err(|status| failed(&status.message()))?;
    // The deletions are made even so, since a message may be waiting for the room.
    if !is_finished.map_err(|error| failed(&error))? {
        return Err(failed(&"earlier transactions or queued messages are still being applied"));
    }
    Ok("Resetting...\n")
}

/// A commit is acknowledged before its other groups apply it, and before its messages arrive. This blocks until each group that
/// has such work now has been seen without any, and returns whether that was in time.
fn await_acknowledged_writes(node: &Node) -> quorate_storage::Result<bool> {
    let (store, give_up) = (node.store(), Instant::now() + FINISHING_TIME);
    let partitions = Partition::all(node.config().cluster.partitions);
    for group in Vec::from_iter(partitions.flat_map(|partition| store.unfinished_groups(partition))) {
        while store.view_if_unfinished(group)?.is_some() {
            if Instant::now() >= give_up {
                return Ok(false);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    Ok(true)
}

/// The commits that delete all the clients' stored entities.
fn deletions(store: &Store, emptied: &mut Emptied) -> quorate_storage::Result<Vec<pb::CommitRequest>> {
    let (mut changed, mut by_database) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    store.scan(GroupId([0; 16]), GroupId([u8::MAX; 16]), &mut |group, _, head| {
        changed.extend((emptied.get(&group) != Some(&head.applied)).then_some((group, head.applied)));
        ControlFlow::Continue(())
    })?;
    for (group, slot) in changed {
        let mut keys = keys_of(&store.view(group, Reach::Disk)?)?;
        // The entities of the cluster's own groups have keys that do not lead to them.
        keys.retain(|key| group_of(key) == Ok(group));
        emptied.extend(keys.is_empty().then_some((group, slot)));
        for key in keys {
            let pb::PartitionId { project_id, database_id, .. } =
                key.partition_id.clone().unwrap_or_default();
            let operation = Some(pb::mutation::Operation::Delete(key));
            by_database
                .entry((project_id, database_id))
                .or_default()
                .push(pb::Mutation { operation, ..Default::default() });
        }
    }
    let commits = by_database.iter().flat_map(|((project, database), mutations)| {
        mutations.chunks(KEYS_PER_COMMIT).map(|mutations| pb::CommitRequest {
            project_id: project.clone(),
            database_id: database.clone(),
            mode: pb::commit_request::Mode::NonTransactional.into(),
            mutations: mutations.into(),
            ..Default::default()
        })
    });
    Ok(commits.collect())
}

async fn commit(datastore: &Rc<Datastore>, request: pb::CommitRequest) -> Result<(), Status> {
    let (caller, deadline) = (Caller::new(Library::Command, None), Instant::now() + CALL_TIME);
    let request = request.encode_to_vec().into();
    datastore.call(Method::Commit, caller, request, None, Priority::Normal, deadline).await.map(drop)
}
