//! What is left wrong when an operator takes writes back.

use std::path::Path;

use quorate_lab::{Demo, DemoOptions, Fault};
use tempfile::TempDir;
use tonic::Code;

use super::{STRONG, insist, three_regions};
use crate::build::{Op, filter, int, join, value};
use crate::client::{Client, key, pb, upsert};
use crate::machines::{copy_folder, said};
use crate::rig::{BINARY, eventually};
use crate::serve::{Server, quorate};
use crate::spanning::{set, sum};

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
async fn known_issue_3055_a_query_of_changes_notices_a_restore_after_the_group_is_written_again() {
    let folder = TempDir::new().unwrap();
    let (original, url) = serve_with_a_backup(folder.path());
    let message = |id| [upsert(key(&[("User", 1), ("Message", id)]))];
    let time = quorate_backup::show_time(commit(&original, &message(1)).await as u64);
    let known = commit(&original, &message(2)).await;
    quorate(folder.path(), "backup wait").unwrap();

    let restored = Server::start(folder.path(), &["--dir", "new", "--restore-from", &url, "--time", &time]);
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

#[tokio::test]
#[should_panic(expected = "known issue 3050:")]
async fn known_issue_3050_restoring_a_group_names_the_other_group_of_a_transaction_that_it_splits() {
    let folder = TempDir::new().unwrap();
    let (server, url) = serve_with_a_backup(folder.path());
    let before = commit(&server, &[set("Account", 1, 100)]).await;
    commit(&server, &[set("Account", 1, 0), set("Account", 2, 100)]).await;
    quorate(folder.path(), "backup wait").unwrap();

    let mut restore = std::process::Command::new(BINARY);
    restore
        .current_dir(&folder)
        .args("restore --group Account/1 --project test --apply --discard-newer".split(' '));
    restore.args(["--from", &url, "--time", &quorate_backup::show_time(before as u64)]);
    let (Ok(said) | Err(said)) = said(restore.output().unwrap());
    let total = insist(async || sum(&Client::new(&server.address), STRONG, "Account", [1, 2]).await).await;
    println!("{said}");
    assert!(total == 100 || said.contains("Account/2"), "known issue 3050: the sum is silently {total}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3104:")]
async fn known_issue_3104_a_revoked_token_stays_refused_after_a_salvage() {
    let (rig, earlier) = (three_regions(|options| options.secure = true).await, TempDir::new().unwrap());
    let created = rig.command("token create app --access read --project test --json");
    let created: serde_json::Value = serde_json::from_str(&created).unwrap();
    for node in &rig.nodes {
        rig.inject(Fault::Kill { node: node.name.clone() }).await;
    }
    copy_folder(&rig.demo.dir().join("."), earlier.path());
    rig.mend().await;
    let revoke = format!("token revoke {}", created["id"].as_str().unwrap());
    eventually("it is revoked", async || rig.try_command(&revoke).status.success()).await;
    drop(rig);

    let mut options = DemoOptions::new(earlier.path());
    (options.binary, options.secure, options.salvage) = (Some(BINARY.into()), true, true);
    options.settings.push("workers=2".into());
    let _demo = Demo::start(options).await.unwrap();
    let read = format!("groups --project test --dir . --token {}", created["token"].as_str().unwrap());
    eventually("the token is refused", async || {
        let refusal = quorate(earlier.path(), &read).expect_err("known issue 3104: the token works again");
        refusal.contains("revoked")
    })
    .await;
}
