//! A write whose call has failed never comes back to undo a later one, wherever it has waited.

use std::time::Duration;

use prost::Message;
use quorate_lab::Region::{EuWest, UsEast};
use quorate_lab::{Fault, Region};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{Client, key, pb, upsert};
use crate::rig::{Rig, eventually};

/// The margin of the rule, in `docs/guarantees.md`.
const MARGIN: Duration = Duration::from_secs(5);

fn draft() -> pb::Key {
    key(&[("User", 1), ("Draft", 1)])
}

async fn insist(client: &Client, mutation: pb::Mutation) {
    eventually("a write succeeds", async || client.commit(None, vec![mutation.clone()]).await.is_ok()).await;
}

async fn delete_draft(rig: &Rig, region: Region) {
    let operation = Some(pb::mutation::Operation::Delete(draft()));
    insist(&rig.client(region), pb::Mutation { operation, ..Default::default() }).await;
}

async fn assert_draft_is_gone(client: &Client) {
    let current = ConsistencyType::ReadConsistency(ReadConsistency::Strong.into());
    eventually("the draft is read", async || {
        let found = client.lookup(current.clone(), vec![draft()]).await;
        found.inspect(|found| assert!(found.is_empty(), "the failed write has come back")).is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_waited_in_a_dark_link_does_not_undo_a_later_write() {
    let rig = Rig::start().await;
    let home = rig.client(UsEast);
    insist(&home, upsert(key(&[("User", 1)]))).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    home.commit(None, vec![upsert(draft())]).await.unwrap_err();
    delete_draft(&rig, EuWest).await;
    rig.mend().await;
    for mark in 1..=10 {
        insist(&home, upsert(key(&[("User", 1), ("Mark", mark)]))).await;
        assert_draft_is_gone(&home).await;
    }
}

/// The client never tells the node that it has given up. One commit waits on a connection that the node has had for a
/// while, and the other on one that it has not accepted yet.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_waited_at_a_paused_node_does_not_undo_a_later_write() {
    let rig = Rig::start().await;
    let (endpoint, node) = (&rig.node(UsEast).endpoint, rig.name(UsEast));
    let mode = pb::commit_request::Mode::NonTransactional.into();
    let body =
        pb::CommitRequest { mode, mutations: vec![upsert(draft())], ..Default::default() }.encode_to_vec();
    let head = format!(
        "POST /v1/projects/test:commit HTTP/1.1\r\nHost: {endpoint}\r\nConnection: close\r\n\
         Content-Type: application/x-protobuf\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let mut old = TcpStream::connect(endpoint).await.unwrap();
    old.write_all(format!("GET /livez HTTP/1.1\r\nHost: {endpoint}\r\n\r\n").as_bytes()).await.unwrap();
    old.read_u8().await.unwrap();

    rig.inject(Fault::Pause { node: node.clone() }).await;
    // The signal takes a moment to stop every thread.
    eventually("the node is silent", async || {
        timeout(Duration::from_millis(500), quorate_lab::get(endpoint, "/livez")).await.is_err()
    })
    .await;
    let mut sockets = [old, TcpStream::connect(endpoint).await.unwrap()];
    for socket in &mut sockets {
        socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    }
    sleep(MARGIN).await;
    delete_draft(&rig, EuWest).await;
    rig.inject(Fault::Resume { node }).await;
    for socket in &mut sockets {
        // A node that was paused for long may also close the connection.
        _ = socket.read_to_end(&mut Vec::new()).await;
    }
    assert_draft_is_gone(&rig.client(EuWest)).await;
    insist(&rig.client(UsEast), upsert(draft())).await;
}
