//! Provisional reads mean nothing until their commit has succeeded, and only those who ask get them.

use std::time::Duration;

use prost::Message;
use quorate_entity::pb;
use quorate_lab::{Fault, NodeInfo};
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::calls::{Client, add, code};
use crate::commits::JAVA;
use crate::expensive::patiently;
use crate::over_http::post;
use crate::security::Secure;

/// What a commit without mutations gets after its read has been overtaken.
async fn commit_after_a_stale_read(client: &Client, path: &str) -> Code {
    let transaction = &client.begin().await.unwrap();
    client.get(Some(transaction), path).await.unwrap();
    client.commit(None, &[add(path, 1)]).await.unwrap();
    code(client.commit(Some(transaction), &[]).await)
}

async fn only_what_is_current_commits(client: &Client, path: &str) {
    assert_eq!(commit_after_a_stale_read(client, path).await, Code::Aborted);

    let transaction = &client.begin().await.unwrap();
    assert_eq!(client.get(Some(transaction), path).await.unwrap(), 1);
    for _ in 0..2 {
        client.commit(Some(transaction), &[]).await.unwrap();
    }
    assert_eq!(code(client.rollback(transaction).await), Code::Unknown);

    let transaction = &client.begin().await.unwrap();
    client.get(Some(transaction), path).await.unwrap();
    client.commit(None, &[add(path, 1)]).await.unwrap();
    assert_eq!(client.get(Some(transaction), path).await.unwrap(), 2);
    assert_eq!(code(client.commit(Some(transaction), &[add(path, 100)]).await), Code::Aborted);
    assert_eq!(client.get(None, path).await.unwrap(), 2);

    // A program may roll back because of what it has read, so that is checked too.
    for (is_overtaken, expected) in [(false, Code::Ok), (true, Code::Aborted)] {
        let transaction = &client.begin().await.unwrap();
        client.get(Some(transaction), path).await.unwrap();
        if is_overtaken {
            client.commit(None, &[add(path, 1)]).await.unwrap();
        }
        assert_eq!(code(client.rollback(transaction).await), expected);
        assert_eq!(code(client.rollback(transaction).await), expected, "a library may ask again");
        assert_eq!(code(client.commit(Some(transaction), &[add(path, 100)]).await), Code::InvalidArgument);
    }
    assert_eq!(client.get(None, path).await.unwrap(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_or_a_gateway_gets_provisional_reads_only_by_asking() {
    let secure =
        Secure::start_with(|options| (options.gateways, options.provisional_reads) = (true, true)).await;
    let token = |flags| secure.token(&format!("--project demo --access write{flags}"));
    let [strict, asking] =
        ["", " --provisional-reads"].map(|flags| secure.client(0, "demo", Some(&token(flags))));
    let abroad = secure.client(1, "demo", Some(&token("")));
    let (running, home) = (&secure.running, &secure.running.nodes[0]);
    assert!(running.command("token list").contains("write,provisional-reads"));
    let endpoint = running.demo.gateways().await.unwrap().remove(0).endpoint;
    let at_gateway = NodeInfo { endpoint, ..home.clone() };
    let gateway = Client::plain(&at_gateway);
    let (unasked, (), ()) = tokio::join!(
        commit_after_a_stale_read(&strict, "strict"),
        only_what_is_current_commits(&asking, "token"),
        only_what_is_current_commits(&gateway, "gateway"),
    );
    assert_eq!(unasked, Code::Ok);

    // Java's library would repeat the call for half a minute after ABORTED.
    let transaction = gateway.begin().await.unwrap();
    gateway.get(Some(&transaction), "java").await.unwrap();
    gateway.commit(None, &[add("java", 1)]).await.unwrap();
    let rollback = pb::RollbackRequest { transaction, ..Default::default() }.encode_to_vec();
    assert_eq!(code(post(&at_gateway, "rollback", JAVA, &rollback).await), Code::FailedPrecondition);

    // Bug 101. The node may not have noticed yet that it is cut off, but nothing that it shows can commit.
    let transaction = &asking.begin().await.unwrap();
    running.demo.inject(Fault::Dark { region: home.region }).await.unwrap();
    abroad.commit(None, &[add("token", 1)]).await.unwrap();
    _ = asking.get(Some(transaction), "token").await;
    assert_ne!(code(asking.commit(Some(transaction), &[]).await), Code::Ok);
}

/// Bug 9204.
#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_after_a_restart_does_not_vouch_for_provisional_reads() {
    let secure =
        Secure::start_with(|options| (options.gateways, options.provisional_reads) = (true, true)).await;
    let (demo, node) = (&secure.running.demo, &secure.running.nodes[0]);
    let gateway = demo.gateways().await.unwrap().remove(0);
    let [strict, asking] = ["", " --provisional-reads"]
        .map(|flags| secure.token(&format!("--project demo --access write{flags}")))
        .map(|token| secure.client(0, "demo", Some(&token)));
    let relayed = Client::plain(&NodeInfo { endpoint: gateway.endpoint.clone(), ..node.clone() });
    let mut verdicts = Vec::new();
    for (client, name) in
        [(&relayed, gateway.name()), (&asking, node.name.clone()), (&strict, node.name.clone())]
    {
        let read = async || {
            let transaction = client.begin().await?;
            client.get(Some(&transaction), "unread").await.map(|_| transaction)
        };
        let [left, committed] = &[patiently(&read).await.unwrap(), patiently(&read).await.unwrap()];
        demo.inject(Fault::Restart { node: name }).await.unwrap();
        let is_back = async || {
            while read().await.is_err() {
                sleep(Duration::from_millis(50)).await
            }
        };
        timeout(Duration::from_secs(60), is_back()).await.unwrap();
        // A program that has heard of the abort rolls back only in order to run the transaction again.
        let commit = patiently(async || client.commit(Some(committed), &[add("unread", 1)]).await);
        assert_eq!(code(commit.await), Code::Aborted);
        client.rollback(committed).await.unwrap();
        verdicts.push([code(client.rollback(left).await), code(client.rollback(left).await)]);
    }
    assert_eq!(verdicts, [[Code::Aborted; 2], [Code::Aborted; 2], [Code::Ok; 2]]);
}
