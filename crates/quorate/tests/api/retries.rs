//! Bug 6400. A transaction that names a previous one begins only if that never commits, or its caller knows that it has.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use quorate_entity::pb;
use quorate_lab::{Fault, NodeInfo};
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use crate::calls::{Client, add, code, key};
use crate::commits::JAVA;
use crate::expensive::patiently;
use crate::first_reads::{GO, NODE, PYTHON};
use crate::over_http::{field, post};
use crate::through_gateways::start;

pub const RUBY: &str = "gl-ruby/3.1.2 gccl/2.15.0 gax/1.6.0 gapic/1.7.0 grpc/1.51.1";

fn options_naming(previous: &[u8]) -> Vec<u8> {
    field(1, &field(1, previous))
}

async fn retry(at: &NodeInfo, library: &str, previous: &[u8]) -> Result<Bytes, Status> {
    let reply = post(at, "beginTransaction", library, &field(10, &options_naming(previous))).await?;
    Ok(pb::BeginTransactionResponse::decode(reply).unwrap().transaction)
}

async fn retry_with_a_read(at: &NodeInfo, previous: &[u8]) -> Result<Bytes, Status> {
    let options = field(1, &field(3, &options_naming(previous)));
    post(at, "lookup", PYTHON, &[options, field(3, &key("any").encode_to_vec())].concat()).await
}

/// Begins a transaction that reads this counter.
async fn first_run(client: &Client, counter: &str) -> Bytes {
    let run = async || {
        let transaction = client.begin().await?;
        client.get(Some(&transaction), counter).await.map(|_| transaction)
    };
    patiently(run).await.unwrap()
}

/// Each way in: where the first run is, and where its retry begins.
fn ways<'a>(nodes: &'a [NodeInfo], gateways: &'a [NodeInfo]) -> [(&'a NodeInfo, &'a NodeInfo); 3] {
    [(&gateways[0], &gateways[0]), (&nodes[0], &nodes[0]), (&nodes[0], &nodes[1])]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_ends_its_first_run_and_is_refused_only_if_that_may_have_committed_unnoticed() {
    let (running, gateways) = start().await;
    let of_another_gateway =
        async || patiently(async || Client::plain(&gateways[1]).begin().await).await.unwrap();
    for (first, second) in ways(&running.nodes, &gateways) {
        let (client, counter) = (Client::plain(first), &format!("{}-{}", first.name, second.name));
        let commit = async |transaction| client.commit(Some(&transaction), &[add(counter, 1)]).await;

        // Its commit was held up on the way.
        let [late, later] = [first_run(&client, counter).await, first_run(&client, counter).await];
        retry(second, RUBY, &late).await.unwrap();
        retry_with_a_read(second, &later).await.unwrap();
        assert_eq!([code(commit(late).await), code(commit(later).await)], [Code::InvalidArgument; 2]);

        // Its answer was lost on the way. Libraries that leave retries to their programs may name it all the same.
        let committed = first_run(&client, counter).await;
        commit(committed.clone()).await.unwrap();
        // A proxy may have hidden Ruby's name.
        for library in [RUBY, ""] {
            let refusal = retry(second, library, &committed).await.unwrap_err();
            assert!(
                refusal.code() == Code::Unknown && refusal.message().contains("has committed"),
                "{refusal}"
            );
        }
        for library in [PYTHON, NODE, JAVA] {
            retry(second, library, &committed).await.unwrap();
        }
        assert_eq!(client.get(None, counter).await.unwrap(), 1);

        retry(second, RUBY, b"an id from elsewhere").await.unwrap();
    }
    // Until a gateway has run for some seconds, any other gateway's id could be its predecessor's.
    sleep(Duration::from_secs(6)).await;
    retry(&gateways[0], PYTHON, &of_another_gateway().await).await.unwrap();
    retry(&running.nodes[0], PYTHON, &of_another_gateway().await).await.unwrap();

    // The answer was lost with its connection, and a balancer has sent the retry to another gateway, or to a node.
    let other = Client::plain(&gateways[1]);
    let committed = first_run(&other, "elsewhere").await;
    other.commit(Some(&committed), &[add("elsewhere", 1)]).await.unwrap();
    for elsewhere in [&gateways[0], &running.nodes[0]] {
        assert_eq!(code(retry(elsewhere, RUBY, &committed).await), Code::Unknown);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_majority_a_retry_begins_after_an_abort_but_not_after_a_commit_in_doubt() {
    let (running, gateways) = start().await;
    let ways = [&gateways[0], &running.nodes[0]];
    let mut runs = Vec::new();
    for at in ways {
        let client = Client::plain(at);
        let aborted = first_run(&client, &at.name).await;
        client.commit(None, &[add(&at.name, 1)]).await.unwrap();
        assert_eq!(code(client.commit(Some(&aborted), &[add(&at.name, 1)]).await), Code::Aborted);
        runs.push((at, aborted, first_run(&client, &at.name).await));
    }
    for node in &running.nodes[1..] {
        running.demo.inject(Fault::Stall { node: node.name.clone() }).await.unwrap();
    }
    let during = runs.iter().map(async |(at, aborted, in_doubt)| {
        // No log can be asked now, so this takes no round trip.
        retry(at, GO, aborted).await.unwrap();
        let (client, mutations) = (Client::plain(at), [add(&at.name, 1)]);
        let commit = timeout(Duration::from_secs(2), client.commit(Some(in_doubt), &mutations));
        assert!(!matches!(commit.await, Ok(Ok(_))));
        assert_eq!(code(retry(at, RUBY, in_doubt).await), Code::Unknown);
    });
    futures_util::future::join_all(during).await;
    for node in &running.nodes[1..] {
        running.demo.inject(Fault::Resume { node: node.name.clone() }).await.unwrap();
    }
    for (at, _, in_doubt) in &runs {
        let client = Client::plain(at);
        patiently(async || client.commit(None, &[add(&format!("{}/other", at.name), 1)]).await)
            .await
            .unwrap();
        let has_begun = retry(at, "", in_doubt).await.is_ok();
        assert_eq!(client.get(None, &at.name).await.unwrap(), if has_begun { 1 } else { 2 });
    }
}
