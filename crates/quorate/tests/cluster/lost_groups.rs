//! A group that is lost or stopped harms no other, and an operator can give it up.

use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use futures_util::future::join_all;
use quorate_lab::Fault;
use quorate_lab::Region::{UsCentral, UsEast, UsWest};
use quorate_protocol::{Disk, GroupId};
use tempfile::TempDir;

use crate::bad_blocks::WHOLE_BLOCK;
use crate::build::{Op, filter, int, join, value};
use crate::client::{Client, key, pb, put_noise};
use crate::divergence::{TALLY, group as tallys_group, kill_and_open};
use crate::open::{STRONG, all_of, connect, insist, three_regions};
use crate::rig::{Rig, eventually, metric};
use crate::serve::{Server, quorate};
use crate::spanning::{set, sum};

/// The store's files whose names have this part.
pub fn files(folder: &Path, part: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(folder.join("quorate-data/state")).unwrap().map(Result::unwrap);
    all.filter(|it| it.file_name().to_string_lossy().contains(part)).map(|it| it.path()).collect()
}

/// Writes the groups `Idle/1` and `Sound/1` to `Sound/20`, and starts the server again with bad blocks in two of the first's five parts.
pub async fn lose_a_group(folder: &Path, server: Server) -> Server {
    let lost = [2, 4].map(|part| key(&[("Idle", 1), ("Part", part)])).to_vec();
    let server = spoil(folder, server, lost.clone()).await;
    Client::new(&server.address).lookup(STRONG, lost).await.map(drop).unwrap_err();
    server
}

/// The same for other parts, which the restarted node has not read yet.
async fn spoil(folder: &Path, server: Server, lost: Vec<pb::Key>) -> Server {
    let client = Client::new(&server.address);
    for mutation in
        (1..=5).map(|part| put_noise(1, part, WHOLE_BLOCK)).chain((1..=20).map(|id| set("Sound", id, 1)))
    {
        insist(async || client.commit(None, vec![mutation.clone()]).await).await;
    }
    let found = insist(async || client.lookup(STRONG, lost.clone()).await).await;
    let samples = Vec::from_iter(found.iter().map(|part| match &part.properties["body"].value_type {
        Some(pb::value::ValueType::BlobValue(body)) => &body[9000..9016],
        _ => panic!(),
    }));
    _ = quorate(folder, "backup wait");
    drop(server);
    // A start moves what the log has into tables.
    eventually("a table's copy is spoilt", async || {
        drop(Server::start(folder, &[]));
        let spoil = |path: &PathBuf, sample: &[u8]| {
            let place = fs::read(path).unwrap().windows(sample.len()).position(|it| it == sample)?;
            fs::File::options().write(true).open(path).unwrap().write_all_at(&[!sample[0]], place as u64).ok()
        };
        samples
            .iter()
            .all(|sample| files(folder, ".sst").iter().filter_map(|it| spoil(it, sample)).count() > 0)
    })
    .await;
    // A node deletes its old logs within 80 minutes. Until then it could make the group again.
    files(folder, ".old").iter().for_each(|log| fs::remove_file(log).unwrap());
    Server::start(folder, &[])
}

const GIVE_UP: &str = "diverged give-up Idle/1 --project test";

async fn count(endpoint: &str, project: &str, kind: &str) -> tonic::Result<usize> {
    count_as(None, endpoint, project, kind).await
}

async fn count_as(
    how: Option<pb::read_options::ConsistencyType>,
    endpoint: &str,
    project: &str,
    kind: &str,
) -> tonic::Result<usize> {
    let read_options = Some(pb::ReadOptions { consistency_type: how });
    let query_type = Some(pb::run_query_request::QueryType::Query(all_of(kind)));
    let request =
        pb::RunQueryRequest { project_id: project.into(), query_type, read_options, ..Default::default() };
    Ok(connect(endpoint).run_query(request).await?.into_inner().batch.unwrap().entity_results.len())
}

/// Bug 3859.
#[tokio::test]
async fn a_lost_group_stops_only_its_own_projects_queries() {
    let folder = TempDir::new().unwrap();
    let server = lose_a_group(folder.path(), Server::start(folder.path(), &[])).await;
    quorate(folder.path(), "put Order/1 paid=true --project shop").unwrap();
    assert_eq!(insist(async || count(&server.address, "shop", "Order").await).await, 1);
    drop(server);
    let server = Server::start(folder.path(), &[]);
    assert_eq!(insist(async || count(&server.address, "shop", "Order").await).await, 1);
    assert_eq!(quorate(folder.path(), "export --project shop").unwrap().lines().count(), 1);
    assert_eq!(count(&server.address, "test", "Part").await.unwrap_err().code(), tonic::Code::Unavailable);
}

/// Bug 4853.
#[tokio::test]
async fn giving_a_group_up_fails_only_its_own_projects_queries_of_the_past() {
    let folder = TempDir::new().unwrap();
    let server = lose_a_group(folder.path(), Server::start(folder.path(), &[])).await;
    quorate(folder.path(), "put Order/1 paid=true --project shop").unwrap();
    let client = Client::new(&server.address);
    let written = insist(async || client.commit(None, vec![set("Sound", 1, 2)]).await).await;
    let time = quorate_entity::timestamp(written.mutation_results[0].version as u64);
    let then = Some(pb::read_options::ConsistencyType::ReadTime(time));
    quorate(folder.path(), &format!("{GIVE_UP} --accept-data-loss")).unwrap();
    assert_eq!(insist(async || count_as(then.clone(), &server.address, "shop", "Order").await).await, 1);
    let refusal = count_as(then, &server.address, "test", "Part").await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::FailedPrecondition);
}

/// Bugs 3071 and 3084.
#[tokio::test]
async fn an_export_names_a_lost_group_and_ends_once_that_is_given_up() {
    let folder = TempDir::new().unwrap();
    let (folder, export) = (folder.path(), "export --project test --output all --resume");
    let server = lose_a_group(folder, Server::start(folder, &[])).await;
    let sound = |file| fs::read_to_string(folder.join(file)).unwrap().matches("Sound").count();
    let complaint = quorate(folder, export).unwrap_err();
    assert_eq!(sound("all.partial"), 20, "{complaint}");

    let said = quorate(folder, GIVE_UP).unwrap();
    let file = said.split_whitespace().find(|word| word.ends_with(".entities")).unwrap();
    assert!(complaint.contains(&file.rsplit('/').next().unwrap()[..32]), "{complaint}");
    let saved = quorate(folder, &format!("diverged show {file}")).unwrap();
    assert_eq!(
        [1, 2, 3, 4, 5].map(|it| saved.contains(&format!("Part/{it}"))),
        [true, false, true, false, true]
    );
    quorate(folder, "get Idle/1/Part/1 --project test").unwrap_err();

    quorate(folder, &format!("{GIVE_UP} --accept-data-loss")).unwrap();
    drop(server);
    let server = Server::start(folder, &[]);
    assert_eq!(insist(async || count(&server.address, "test", "Part").await).await, 0);
    quorate(folder, export).unwrap();
    assert_eq!(sound("all"), 20);
    // The running time has fallen back in the crash.
    eventually("it is written", async || quorate(folder, "put Idle/1/Part/2 --project test").is_ok()).await;
    assert!(quorate(folder, &format!("{GIVE_UP} --accept-data-loss")).unwrap_err().contains("not lost"));
    assert_eq!(insist(async || count(&server.address, "test", "Part").await).await, 1);
}

/// Bug 5282. The scan leaves such a group to queries, so it is one of those that meets the bad block.
#[tokio::test]
async fn an_export_that_finds_a_large_group_lost_writes_all_others() {
    let folder = TempDir::new().unwrap();
    let (folder, server) = (folder.path(), Server::start(folder.path(), &[]));
    let client = Client::new(&server.address);
    for part in 6..=40 {
        insist(async || client.commit(None, vec![put_noise(1, part, 200_000)]).await).await;
    }
    let _server = spoil(folder, server, vec![key(&[("Idle", 1), ("Part", 39)])]).await;
    let complaint = quorate(folder, "export --project test --output all").unwrap_err();
    let written = fs::read_to_string(folder.join("all.partial")).unwrap_or_default();
    assert_eq!(written.matches("Sound").count(), 20, "{complaint}");
}

#[tokio::test]
async fn a_group_that_is_given_up_neither_repeats_nor_denies_an_earlier_commit() {
    let folder = TempDir::new().unwrap();
    let (server, write) = (Server::start(folder.path(), &[]), vec![put_noise(1, 9, 1)]);
    let client = Client::new(&server.address);
    let transaction = insist(async || client.begin().await).await;
    let known = insist(async || client.commit(Some(transaction.clone()), write.clone()).await).await;
    let server = lose_a_group(folder.path(), server).await;
    quorate(folder.path(), &format!("{GIVE_UP} --accept-data-loss")).unwrap();
    let client = Client::new(&server.address);
    assert_eq!(
        client.commit(Some(transaction.clone()), write).await.unwrap_err().code(),
        tonic::Code::Unknown
    );
    client.rollback(transaction).await.unwrap_err();
    let root = filter("__key__", Op::HasAncestor, value(pb::value::ValueType::KeyValue(key(&[("Idle", 1)]))));
    let since = filter("__version__", Op::GreaterThan, int(known.mutation_results[0].version));
    let filter = Some(join(pb::composite_filter::Operator::And, vec![root, since]));
    let deleted = client.query(None, pb::Query { filter, ..all_of("__deleted__") }).await;
    assert_eq!(deleted.unwrap_err().code(), tonic::Code::OutOfRange);
    assert_eq!(insist(async || count(&server.address, "test", "Part").await).await, 0);
}

/// Bug 4852.
#[tokio::test]
async fn a_message_to_a_lost_group_keeps_no_other_from_being_exported() {
    let folder = TempDir::new().unwrap();
    let (folder, export) = (folder.path(), "export --project test --output all --resume");
    let server = lose_a_group(folder, Server::start(folder, &[])).await;
    let (client, letter) =
        (Client::new(&server.address), crate::build::send(key(&[("Sound", 1)]), put_noise(1, 9, 1)));
    insist(async || client.commit(None, vec![letter.clone()]).await).await;
    let complaint = quorate(folder, export).unwrap_err();
    let lines = |file| fs::read_to_string(folder.join(file)).unwrap().lines().count();
    assert!(lines("all.partial") == 20 && complaint.contains("stopped or lost"), "{complaint}");
    quorate(folder, &format!("{GIVE_UP} --accept-data-loss")).unwrap();
    eventually("it is exported", async || quorate(folder, export).is_ok()).await;
    assert_eq!(lines("all"), 21);
}

/// Bug 3609.
#[tokio::test]
async fn a_backup_goes_on_beside_a_lost_group_and_brings_it_back() {
    let folder = TempDir::new().unwrap();
    let (folder, url) = (folder.path(), format!("file://{}/backup", folder.path().display()));
    let server = Server::start(folder, &[]);
    // The short retention makes the next copy of all groups begin soon.
    quorate(folder, &format!("backup start --to {url} --retention 10s")).unwrap();
    let server = lose_a_group(folder, server).await;
    let client = Client::new(&server.address);
    insist(async || client.commit(None, (1..=40).map(|id| set("Account", id, 1)).collect()).await).await;
    quorate(folder, "backup wait").unwrap();
    let restored = Server::start(folder, &["--dir", "new", "--restore-from", &url]);
    assert_eq!(
        insist(async || sum(&Client::new(&restored.address), STRONG, "Account", 1..=40).await).await,
        40
    );
    assert_eq!(insist(async || count(&restored.address, "test", "Part").await).await, 5);

    let before = quorate_backup::show_time(std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);
    quorate(folder, &format!("backup start --to {url} --retention 1d")).unwrap();
    quorate(folder, "backup wait").unwrap();
    quorate(folder, &format!("{GIVE_UP} --accept-data-loss")).unwrap();
    quorate(folder, "backup wait").unwrap();
    let restore = format!("restore --group Idle/1 --project test --from {url} --time {before} --apply");
    eventually("it is restored", async || {
        quorate(folder, &restore).inspect_err(|why| print!("{why}")).is_ok()
    })
    .await;
    assert_eq!(insist(async || count(&server.address, "test", "Part").await).await, 5);
}

#[tokio::test]
#[should_panic(expected = "known issue 3609:")]
async fn known_issue_3609_a_new_backup_saves_the_sound_groups_beside_a_lost_one() {
    let folder = TempDir::new().unwrap();
    let (folder, url) = (folder.path(), format!("file://{}/backup", folder.path().display()));
    let _server = lose_a_group(folder, Server::start(folder, &[])).await;
    quorate(folder, &format!("backup start --to {url}")).unwrap();
    let mut status = serde_json::Value::Null;
    eventually("the first copy has ended, or has met the lost group", async || {
        let mut command = std::process::Command::new(crate::rig::BINARY);
        let said = command.current_dir(folder).args(["backup", "status", "--json"]).output().unwrap().stdout;
        status = serde_json::from_slice(&said).unwrap_or_default();
        status["latest"].is_string() || status["trouble"].as_str().is_some_and(|it| it.contains("group "))
    })
    .await;
    quorate(folder, &format!("{GIVE_UP} --accept-data-loss")).unwrap();
    eventually("nothing else holds it up", async || quorate(folder, "backup wait").is_ok()).await;
    assert!(status["latest"].is_string(), "known issue 3609: no time can be restored: {status}");
}

/// Bug 3050.
#[tokio::test]
async fn restoring_a_group_names_the_other_groups_of_the_transactions_that_it_splits() {
    let folder = TempDir::new().unwrap();
    let (folder, url) = (folder.path(), format!("file://{}/backup", folder.path().display()));
    let server = Server::start(folder, &[]);
    quorate(folder, &format!("backup start --to {url}")).unwrap();
    quorate(folder, "backup wait").unwrap();
    let client = Client::new(&server.address);
    let commit = async |ids: [i64; 2], sum| {
        let mutations = ids.map(|id| set("Account", id, sum)).to_vec();
        let commit = async || client.commit(Some(client.begin().await?), mutations.clone()).await;
        insist(commit).await.mutation_results[0].version
    };
    let before = quorate_backup::show_time(commit([1, 3], 100).await as u64);
    commit([1, 2], 50).await;
    quorate(folder, "backup wait").unwrap();
    for (group, other) in [("Account/1", "Account/2"), ("Account/2", "Account/1")] {
        let mut restore = std::process::Command::new(crate::rig::BINARY);
        restore.current_dir(folder).args(["restore", "--project", "test", "--group", group]);
        let said = restore.args(["--from", &url, "--time", &before]).output().unwrap().stderr;
        let said = String::from_utf8(said).unwrap();
        assert!(said.contains(&format!("with {other}.")), "{said}");
    }
}

async fn commit_tally(client: &Client, id: i64) -> tonic::Result<pb::CommitResponse> {
    client.commit(Some(client.begin().await?), vec![set("Tally", id, 1)]).await
}

/// A cluster, and one of the hidden groups of us-east's transactions.
async fn with_a_hidden_group() -> (Rig, GroupId) {
    let rig = three_regions(|_| {}).await;
    insist(async || commit_tally(&rig.client(UsEast), TALLY).await).await;
    eventually("every node has it", async || rig.try_command("verify").status.success()).await;
    // All groups are hidden but that tally's, and the cluster's own, whose id is 0.
    let (mut hidden, store) = (None, kill_and_open(&rig, UsCentral).await);
    let scan = store.scan(GroupId(1_u128.to_be_bytes()), GroupId([u8::MAX; 16]), &mut |group, _, _| {
        hidden = hidden.or((group != tallys_group()).then_some(group));
        ControlFlow::Continue(())
    });
    scan.unwrap();
    drop(store);
    (rig, hidden.unwrap())
}

/// A group stops if its chosen copy goes away before the others have it.
async fn try_to_stop(rig: &Rig, group: GroupId) {
    rig.mend().await;
    rig.inject(Fault::Slow { region: UsWest, ms: 600 }).await;
    rig.try_command(&format!("diverged keep {group} --region us-west"));
    rig.inject(Fault::Dark { region: UsWest }).await;
}

/// Bug 3115.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_commit_while_a_hidden_group_is_stopped() {
    let (rig, hidden) = with_a_hidden_group().await;
    let client = &rig.client(UsEast);
    eventually("the group is stopped during the commits", async || {
        try_to_stop(&rig, hidden).await;
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let is_stopped = metric(rig.node(UsEast), "quorate_groups_stopped").await > 0;
        let outcomes = join_all((1..=64).map(|id| commit_tally(client, id))).await;
        assert!(
            !is_stopped || outcomes.iter().all(Result::is_ok),
            "{:?}",
            outcomes.iter().find(|it| it.is_err())
        );
        is_stopped
    })
    .await;
}

/// Bug 3859.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stopped_group_without_entities_holds_up_no_other_project() {
    let (rig, hidden) = with_a_hidden_group().await;
    stop(&rig, hidden).await;
    assert_eq!(insist(async || count(&rig.node(UsEast).endpoint, "shop", "Order").await).await, 0);
    assert!(rig.try_command("export --project shop").status.success());
    assert!(metric(rig.node(UsEast), "quorate_groups_stopped").await > 0);
}

async fn stop(rig: &Rig, group: GroupId) {
    eventually("both other regions have stopped the group", async || {
        try_to_stop(rig, group).await;
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let stopped = [UsEast, UsCentral].map(|region| metric(rig.node(region), "quorate_groups_stopped"));
        !join_all(stopped).await.contains(&0)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3859:")]
async fn known_issue_3859_a_stopped_group_that_was_copied_without_entities_holds_up_no_other_project() {
    let (rig, hidden) = with_a_hidden_group().await;
    rig.forget_logs().await;
    rig.refill_each_disk().await;
    stop(&rig, hidden).await;
    insist(async || commit_tally(&rig.client(UsEast), 1).await).await;
    let answer = count(&rig.node(UsEast).endpoint, "shop", "Order").await;
    drop(rig);
    answer.expect("known issue 3859: its query is refused");
}
