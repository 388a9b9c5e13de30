//! What is left wrong when an operator takes writes back.

use std::path::Path;

use tempfile::TempDir;
use tonic::Code;

use super::insist;
use crate::build::{Op, filter, int, join, value};
use crate::client::{Client, key, pb, upsert};
use crate::serve::{Server, quorate};
use crate::spanning::set;

/// Returns the backup's URL too.
fn serve_with_a_backup(folder: &Path) -> (Server, String) {
    let (server, url) = (Server::start(folder, &[]), format!("file://{}/backup", folder.display()));
    quorate(folder, &format!("backup start --to {url}")).unwrap();
    (server, url)
}

/// Returns the commit's version.
async fn commit(server: &Server, mutations: &[pb::Mutation]) -> i64 {
    let client = Client::new(&server.address);
    insist(async || client.commit(None, mutations.into()).await).await.mutation_results[0].version
}

#[tokio::test]
#[should_panic(expected = "known issue 3055:")]
async fn known_issue_3055_a_query_of_changes_refuses_a_version_that_the_original_made_after_the_restore() {
    let folder = TempDir::new().unwrap();
    let (original, url) = serve_with_a_backup(folder.path());
    let message = |id| [upsert(key(&[("User", 1), ("Message", id)]))];
    let time = quorate_backup::show_time(commit(&original, &message(1)).await as u64);
    quorate(folder.path(), "backup wait").unwrap();

    let restored = Server::start(folder.path(), &["--dir", "new", "--restore-from", &url, "--time", &time]);
    commit(&restored, &message(3)).await;
    let known = commit(&original, &message(2)).await;
    commit(&restored, &message(3)).await;
    let changes = async |kind: &str, since| {
        let root = value(pb::value::ValueType::KeyValue(key(&[("User", 1)])));
        let filters = vec![
            filter("__key__", Op::HasAncestor, root),
            filter("__version__", Op::GreaterThan, int(since)),
        ];
        let filter = Some(join(pb::composite_filter::Operator::And, filters));
        let batch =
            Client::new(&restored.address).query(None, pb::Query { filter, ..super::all_of(kind) }).await;
        batch.map(|it| it.entity_results.len()).map_err(|it| it.code())
    };
    assert_eq!(changes("Message", 0).await, Ok(2));
    let deleted = changes("__deleted__", known).await;
    assert_ne!(deleted, Ok(0), "known issue 3055: the follower keeps the second message");
    assert!(matches!(deleted, Ok(1) | Err(Code::OutOfRange)), "{deleted:?}");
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
