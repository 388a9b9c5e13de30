//! What is left wrong when an operator takes writes back.

use tempfile::TempDir;

use super::insist;
use crate::client::{Client, pb};
use crate::serve::{Server, quorate};
use crate::spanning::set;

/// Returns the commit's version.
async fn commit(server: &Server, mutations: &[pb::Mutation]) -> i64 {
    let client = Client::new(&server.address);
    insist(async || client.commit(None, mutations.into()).await).await.mutation_results[0].version
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3050:")]
async fn known_issue_3050_giving_a_group_up_names_the_other_group_of_a_transaction_that_it_splits() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    commit(&server, &[set("Idle", 1, 100), set("Account", 2, 100)]).await;
    let _server = crate::lost_groups::lose_a_group(folder.path(), server).await;
    let said = quorate(folder.path(), "diverged give-up Idle/1 --project test --accept-data-loss").unwrap();
    assert!(said.contains("Account/2"), "known issue 3050: the other group is not named");
}
