//! The base versions of missing entities, at real nodes.

use std::time::{Duration, Instant};

use quorate_entity::pb;
use quorate_entity::pb::mutation::{ConflictDetectionStrategy, Operation};
use quorate_lab::Fault;
use tonic::{Code, Status};

use crate::Running;
use crate::calls::{Client, add, code, key};

fn delete(path: &str) -> pb::Mutation {
    pb::Mutation { operation: Some(Operation::Delete(key(path))), ..Default::default() }
}

/// Sends a commit, which must be harmless to repeat, until the cluster decides it.
async fn commit(client: &Client, mutations: &[pb::Mutation]) -> Result<pb::MutationResult, Status> {
    let began = Instant::now();
    loop {
        match client.commit(None, mutations).await {
            Err(status) if status.code() == Code::Unavailable && began.elapsed().as_secs() < 60 => {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
            reply => return reply.map(|mut reply| reply.mutation_results.remove(0)),
        }
    }
}

/// Bugs 567 and 832. Clients repeat a transaction that gets `ABORTED`, and this one can never succeed.
#[tokio::test(flavor = "multi_thread")]
async fn deletions_are_remembered_through_a_crash_and_a_version_before_them_is_an_invalid_argument() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    let mut versions = Vec::new();
    for (name, count) in [("old", 2100), ("new", 100)] {
        let paths = Vec::from_iter((0..count).map(|number| format!("a/{name}{number}")));
        let writes = Vec::from_iter(paths.iter().map(|path| add(path, 1)));
        versions.push(commit(&client, &writes).await.unwrap().version);
        commit(&client, &Vec::from_iter(paths.iter().map(|path| delete(path)))).await.unwrap();
    }
    for node in &running.nodes {
        running.demo.inject(Fault::Kill { node: node.name.clone() }).await.unwrap();
    }
    for node in &running.nodes {
        running.demo.inject(Fault::Start { node: node.name.clone() }).await.unwrap();
    }
    running.demo.ready(Duration::from_secs(60)).await.unwrap();
    for client in running.nodes.iter().map(Client::plain) {
        let conflicts = async |version, path| {
            let conflict_detection_strategy = Some(ConflictDetectionStrategy::BaseVersion(version));
            let mutation = pb::Mutation { conflict_detection_strategy, ..delete(path) };
            commit(&client, &[mutation]).await.map(|result| result.conflict_detected)
        };
        assert!(conflicts(versions[1], "a/new0").await.unwrap());
        assert!(!conflicts(versions[1], "a/old999").await.unwrap());
        assert!(conflicts(versions[0], "a/old999").await.unwrap());
        assert_eq!(code(conflicts(versions[0], "a/old0").await), Code::InvalidArgument);
    }
}
