//! What one bad block under `quorate serve` takes with it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tempfile::TempDir;
use tokio::time::timeout;

use super::{STRONG, all_of, connect, ever, insist};
use crate::client::{Client, key, pb, put_noise};
use crate::rig::{BINARY, eventually};
use crate::serve::{Server, quorate};
use crate::spanning::{set, sum};

/// The store's files whose names have this part.
fn files(folder: &Path, part: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(folder.join("quorate-data/state")).unwrap().map(Result::unwrap);
    all.filter(|it| it.file_name().to_string_lossy().contains(part)).map(|it| it.path()).collect()
}

/// Writes the groups `Idle/1` and `Sound/1` to `Sound/20`, and starts the server again with a bad block in the first.
async fn lose_a_group(folder: &Path, server: Server) -> Server {
    let (client, lost) = (Client::new(&server.address), vec![key(&[("Idle", 1), ("Part", 1)])]);
    for mutation in [put_noise(1, 1, 20_000)].into_iter().chain((1..=20).map(|id| set("Sound", id, 1))) {
        insist(async || client.commit(None, vec![mutation.clone()]).await).await;
    }
    let found = insist(async || client.lookup(STRONG, lost.clone()).await).await;
    let Some(pb::value::ValueType::BlobValue(body)) = &found[0].properties["body"].value_type else {
        panic!()
    };
    let sample = &body[9000..9016];
    drop(server);
    // A start moves what the log has into tables.
    eventually("a table's copy is spoilt", async || {
        drop(Server::start(folder, &[]));
        let spoil = |path: &PathBuf| {
            let place = fs::read(path).unwrap().windows(sample.len()).position(|it| it == sample)?;
            fs::File::options().write(true).open(path).unwrap().write_all_at(&[!sample[0]], place as u64).ok()
        };
        files(folder, ".blob").iter().filter_map(spoil).count() > 0
    })
    .await;
    // A node deletes its old logs within 80 minutes. Until then it could make the group again.
    files(folder, ".old").iter().for_each(|log| fs::remove_file(log).unwrap());
    let server = Server::start(folder, &[]);
    Client::new(&server.address).lookup(STRONG, lost).await.map(drop).unwrap_err();
    server
}

#[tokio::test]
#[should_panic(expected = "known issue 3859:")]
async fn known_issue_3859_a_lost_group_does_not_stop_another_projects_queries() {
    let folder = TempDir::new().unwrap();
    let server = lose_a_group(folder.path(), Server::start(folder.path(), &[])).await;
    quorate(folder.path(), "put Order/1 paid=true --project shop").unwrap();
    let query_type = Some(pb::run_query_request::QueryType::Query(all_of("Order")));
    let request = pb::RunQueryRequest { project_id: "shop".into(), query_type, ..Default::default() };
    let reply = connect(&server.address).run_query(request).await.expect("known issue 3859: it is refused");
    assert_eq!(reply.into_inner().batch.unwrap().entity_results.len(), 1);
}

#[tokio::test]
#[should_panic(expected = "known issue 3071:")]
async fn known_issue_3071_an_export_has_the_groups_beside_a_lost_one() {
    let folder = TempDir::new().unwrap();
    let _server = lose_a_group(folder.path(), Server::start(folder.path(), &[])).await;
    let exported = output_within_seconds(folder.path(), "export --project test").await;
    assert_eq!(
        exported.lines().filter(|it| it.contains("Sound")).count(),
        20,
        "known issue 3071: sound groups are missing"
    );
}

/// What a command has printed when it ends, or after eight seconds. Beside a lost group it may go on trying for minutes.
async fn output_within_seconds(folder: &Path, line: &str) -> String {
    let (mut command, output) = (tokio::process::Command::new(BINARY), folder.join("output"));
    command.current_dir(folder).args(line.split(' ')).stdout(fs::File::create(&output).unwrap());
    _ = timeout(Duration::from_secs(8), command.kill_on_drop(true).status()).await;
    fs::read_to_string(output).unwrap()
}

#[tokio::test]
#[should_panic(expected = "known issue 3609:")]
async fn known_issue_3609_a_backup_goes_on_beside_a_lost_group() {
    let folder = TempDir::new().unwrap();
    let (folder, url) = (folder.path(), format!("file://{}/backup", folder.path().display()));
    let server = Server::start(folder, &[]);
    // The short retention makes the next copy of all groups begin soon.
    quorate(folder, &format!("backup start --to {url} --retention 10s")).unwrap();
    let server = lose_a_group(folder, server).await;
    let client = Client::new(&server.address);
    let stands_still = ever(async |round| {
        insist(async || client.commit(None, (1..=40).map(|id| set("Account", id, round)).collect()).await)
            .await;
        output_within_seconds(folder, "backup wait").await;
        let restored = Server::start(folder, &["--dir", &format!("new-{round}"), "--restore-from", &url]);
        insist(async || sum(&Client::new(&restored.address), STRONG, "Account", 1..=40).await).await
            < 40 * round
    })
    .await;
    assert!(!stands_still, "known issue 3609: the backup lacks a later transaction of other groups");
}

#[test]
#[should_panic(expected = "known issue 3084:")]
fn known_issue_3084_a_store_is_restored_without_its_manifest() {
    let folder = TempDir::new().unwrap();
    let (folder, server) = (folder.path(), Server::start(folder.path(), &[]));
    quorate(folder, "put User/ada name=Lovelace").unwrap();
    drop(server);
    files(folder, "MANIFEST").iter().for_each(|manifest| fs::remove_file(manifest).unwrap());
    quorate(folder, "restore-store --dir quorate-data").expect("known issue 3084: nothing is saved");
    let _server = Server::start(folder, &[]);
    assert!(quorate(folder, "get User/ada").unwrap().contains("Lovelace"));
}
