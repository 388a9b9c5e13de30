//! Promises that a node keeps, and a gateway does not.

use super::{insist, three_regions};
use crate::client::Client;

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
