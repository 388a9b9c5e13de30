//! Promises that a node keeps, and a gateway does not.

use quorate_lab::Fault;
use quorate_lab::Region::{UsCentral, UsEast, UsWest};
use tonic::Code;

use super::{ever, insist, three_regions};
use crate::client::Client;
use crate::client::pb::read_options::ReadConsistency::Eventual;
use crate::gateways::start_ready;
use crate::recovery::to_nodes;
use crate::rig::eventually;
use crate::spanning::set;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3056:")]
async fn known_issue_3056_snapshot_reads_through_one_gateway_never_go_backwards() {
    let rig = three_regions(|_| {}).await;
    let flags = format!("--nodes {} --region us-east", rig.node(UsEast).endpoint);
    let (_gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let (gateway, writer) = (Client::new(&endpoint), rig.client(UsEast));
    let goes_back = ever(async |tally| {
        let show = async |reader: &Client, count| {
            insist(async || writer.commit(None, vec![set("Tally", tally, count)]).await).await;
            let is_shown = async || reader.count_as(Eventual, tally).await.is_ok_and(|it| it == count);
            eventually("the count is shown", is_shown).await;
        };
        rig.mend().await;
        show(&rig.client(UsWest), 1).await;
        rig.inject(Fault::Dark { region: UsWest }).await;
        show(&gateway, 2).await;
        to_nodes(&rig, &[UsEast, UsCentral], |node| Fault::Kill { node }).await;
        for _ in 0..3 {
            if let Ok(count) = gateway.count_as(Eventual, tally).await {
                return count < 2;
            }
        }
        false
    })
    .await;
    drop(rig);
    assert!(!goes_back, "known issue 3056: the count has gone back");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_refuses_an_empty_transaction_in_another_project() {
    let rig = three_regions(|options| options.secure = true).await;
    let created = rig.command("token create app --access write --project other --json");
    let created: serde_json::Value = serde_json::from_str(&created).unwrap();
    let (node, token) = (&rig.node(UsEast).endpoint, created["token"].as_str().unwrap());
    let flags = format!("--nodes {node} --ca certs/ca.pem --token {token}");
    let (_gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let client = Client::new(&endpoint);
    let is_denied = async || client.count(1).await.unwrap_err().code() == Code::PermissionDenied;
    eventually("a read is denied", is_denied).await;
    let outcome = async { client.commit(Some(client.begin().await?), Vec::new()).await }.await;
    drop(rig);
    assert_eq!(outcome.expect_err("it has committed").code(), Code::PermissionDenied);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3072:")]
async fn known_issue_3072_another_gateway_rolls_back_a_transaction_that_never_commits() {
    let rig = three_regions(|options| options.gateways = true).await;
    let gateways = rig.demo.gateways().await.unwrap();
    let [own, other] = [0, 1].map(|place| Client::new(&gateways[place].endpoint));
    insist(async || other.count(1).await).await;
    let transaction = insist(async || own.begin().await).await;
    own.rollback(transaction.clone()).await.unwrap();
    let outcome = other.rollback(transaction).await;
    drop(rig);
    outcome.expect("known issue 3072: only its own gateway can tell");
}
