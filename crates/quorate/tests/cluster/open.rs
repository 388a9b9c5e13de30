//! Bugs that are open. Each test asserts the right behaviour, and is expected to fail.

mod gateways;
mod ids;
mod newcomers;
mod pauses;
mod recovery;
mod taken_back;
mod transactions;

use std::time::Instant;

use tonic::transport::{Channel, Endpoint};

use crate::client::pb;
use crate::client::pb::datastore_client::DatastoreClient;
use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::rig::{PATIENCE, Rig};

pub const STRONG: ConsistencyType = ConsistencyType::ReadConsistency(ReadConsistency::Strong as i32);

/// Runs a race again until it shows its bug, or patience ends. The rounds are numbered from 1.
pub async fn ever(mut shows: impl AsyncFnMut(i64) -> bool) -> bool {
    let deadline = Instant::now() + 2 * PATIENCE;
    for round in (1..).take_while(|_| Instant::now() < deadline) {
        if shows(round).await {
            println!("shown in round {round}");
            return true;
        }
    }
    false
}

pub async fn three_regions(adjust: impl FnOnce(&mut quorate_lab::DemoOptions)) -> Rig {
    Rig::start_with(|options| {
        (options.regions, options.shards) = (Some(3), Some(8));
        adjust(options);
    })
    .await
}

pub fn connect(endpoint: &str) -> DatastoreClient<Channel> {
    DatastoreClient::new(Endpoint::new(format!("http://{endpoint}")).unwrap().connect_lazy())
}

/// A query without an ancestor.
pub fn all_of(kind: &str) -> pb::Query {
    pb::Query { kind: vec![pb::KindExpression { name: kind.into() }], ..Default::default() }
}

pub fn outside_a_transaction(mutations: Vec<pb::Mutation>) -> tonic::Request<pb::CommitRequest> {
    let (project_id, mode) = ("test".into(), pb::commit_request::Mode::NonTransactional.into());
    tonic::Request::new(pb::CommitRequest { project_id, mode, mutations, ..Default::default() })
}

/// Repeats a call until it succeeds, since a busy machine may refuse it.
pub async fn insist<T>(mut call: impl AsyncFnMut() -> tonic::Result<T>) -> T {
    let mut answer = None;
    crate::rig::eventually("a call succeeds", async || {
        answer = call().await.inspect_err(|refusal| println!("{refusal}")).ok();
        answer.is_some()
    })
    .await;
    answer.unwrap()
}
