//! After a wrong date, versions go on above it, and times are true again.

use std::time::{Duration, SystemTime};

use pb::read_options::ConsistencyType;
use quorate_lab::Fault;
use quorate_lab::Region::{UsCentral, UsEast, UsWest};

use super::clocks::{ahead_by, restart};
use crate::build;
use crate::client::{Client, pb};
use crate::leases::FakeClock;
use crate::open::{all_of, insist, three_regions};
use crate::recovery::to_nodes;
use crate::rig::eventually;
use crate::spanning::{set, sum};

/// Commits, and checks that the update time is a true one.
async fn commit(client: &Client, mutations: &[pb::Mutation]) -> pb::MutationResult {
    let before = SystemTime::now() - Duration::from_secs(2);
    let result =
        insist(async || client.commit(None, mutations.into()).await).await.mutation_results.remove(0);
    let time = SystemTime::try_from(result.update_time.unwrap()).unwrap();
    assert!((before..SystemTime::now() + Duration::from_secs(2)).contains(&time), "{result:?}");
    result
}

fn has_true_time(result: &pb::MutationResult) -> bool {
    SystemTime::try_from(result.update_time.unwrap()).unwrap() < SystemTime::now() + Duration::from_secs(2)
}

async fn follow_clocks(client: &Client) {
    eventually("the node follows the clocks", async || {
        let written = client.commit(None, vec![set("A", 1, 1)]).await;
        written.is_ok_and(|it| has_true_time(&it.mutation_results[0]))
    })
    .await;
}

/// Bug 4603.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_is_above_a_commit_from_a_wrong_date_that_has_read_its_group() {
    assert!(is_a_write_above_its_reader("+1y").await);
}

pub async fn is_a_write_above_its_reader(error: &str) -> bool {
    let (rig, clock) = ahead_by(error).await;
    insist(async || rig.client(UsEast).commit(None, vec![set("Ahead", 1, 0)]).await).await;
    restart(&rig, &clock, "+0").await;
    let client = rig.client(UsEast);
    let reader = insist(async || {
        let transaction = client.begin_with(Default::default()).await?;
        sum(&client, ConsistencyType::Transaction(transaction.clone()), "A", [1]).await?;
        client.commit(Some(transaction), vec![set("Ahead", 1, 1)]).await
    })
    .await;
    let later = commit(&client, &[set("A", 1, 1)]).await;
    later.version > reader.mutation_results[0].version
}

/// Bugs 923, 2222 and 4603. The clocks are put right while the nodes run, and the wrong date has been closed in both groups' shards.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn true_times_can_be_read_exported_and_backed_up_after_a_wrong_date() {
    let (rig, clock) = ahead_by("+1y").await;
    let (east, west, both) =
        (rig.client(UsEast), rig.client(UsWest), |count| [set("A", 1, count), set("A", 2, count)]);
    let wrong = insist(async || east.commit(None, both(1).into()).await).await.mutation_results.remove(0);
    let at = |it: &pb::MutationResult| ConsistencyType::ReadTime(it.update_time.unwrap());
    assert_eq!(insist(async || sum(&west, at(&wrong), "A", [1, 2]).await).await, 2);
    clock.set("+0");
    for client in [&east, &west] {
        follow_clocks(client).await;
    }

    let (first, second) = (commit(&east, &both(10)).await, commit(&west, &both(100)).await);
    assert!(wrong.version < first.version && first.version < second.version);
    for (result, total) in [(&first, 20), (&second, 200)] {
        assert_eq!(insist(async || sum(&west, at(result), "A", [1, 2]).await).await, total);
    }
    let alone = commit(&east, &[set("A", 3, 0)]).await;
    let stored = insist(async || west.query(None, all_of("A")).await).await.entity_results;
    let times = Vec::from_iter(stored.iter().map(|it| it.update_time));
    assert_eq!(times, [&second, &second, &alone].map(|it| it.update_time));
    let time = first.update_time.unwrap();
    let export = rig.command(&format!("export --project test --time {time}"));
    assert_eq!(export.matches(r#""integerValue":"10""#).count(), 2, "{export}");

    // An export reads a group that is larger than a page at that group's own version.
    let task = |id| build::upsert(&format!("List/1/Task/{id}"), &[("body", build::filler(900_000))]);
    commit(&Client::of("mail", &rig.node(UsEast).endpoint), &[1, 2, 3, 4].map(task)).await;
    assert_eq!(rig.command("export --project mail").matches("Task").count(), 4);

    let folder = tempfile::TempDir::new().unwrap();
    rig.command(&format!("backup start --to file://{}", folder.path().display()));
    rig.command("backup wait");
}

/// Bug 5943.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_slept_through_a_rise_stamps_under_the_new_offset() {
    let (clock, nodes) = (FakeClock::new(), ["us-east-1", "us-central-1"]);
    let rig = three_regions(|options| nodes.iter().for_each(|node| clock.give_to(node, options))).await;
    let (east, west) = (rig.client(UsEast), rig.client(UsWest));
    commit(&west, &[set("A", 2, 0)]).await;
    rig.inject(Fault::Pause { node: rig.name(UsWest) }).await;
    let paused = tokio::time::sleep(Duration::from_secs(6));
    to_nodes(&rig, &[UsEast, UsCentral], |node| Fault::Kill { node }).await;
    clock.set("+1y");
    to_nodes(&rig, &[UsEast, UsCentral], |node| Fault::Start { node }).await;
    let wrong =
        insist(async || east.commit(None, vec![set("A", 1, 0)]).await).await.mutation_results.remove(0);
    assert!(!has_true_time(&wrong));
    clock.set("+0");
    follow_clocks(&east).await;
    let before = commit(&east, &[set("A", 1, 1)]).await;
    paused.await;

    let (mutations, resume) = ([set("A", 3, 0)], Fault::Resume { node: rig.name(UsWest) });
    let new_group = insist(async || west.commit(None, mutations.to_vec()).await);
    let (after, ()) = tokio::join!(new_group, rig.inject(resume));
    assert!(after.mutation_results[0].version > before.version && has_true_time(&after.mutation_results[0]));
}

/// Bug 5943. The node has joined under the wrong date, and so expects no rise. Its slow link keeps its map behind, and its lease good.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_hears_of_a_rise_late_stamps_under_the_new_offset() {
    let (rig, clock) = ahead_by("+1y").await;
    let spare = rig.demo.add_node(UsWest).await.unwrap();
    let (east, late) = (rig.client(UsEast), Client::new(&spare.endpoint));
    for client in [&east, &late] {
        insist(async || client.commit(None, vec![set("A", 1, 0)]).await).await;
    }
    rig.inject(Fault::Slow { region: UsWest, ms: 3000 }).await;
    clock.set("+0");
    follow_clocks(&east).await;
    let before = commit(&east, &[set("A", 1, 1)]).await;

    let in_group = async |id| insist(async || late.commit(None, vec![set("B", id, 0)]).await).await;
    let heal = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        rig.inject(Fault::Heal).await
    };
    let (commits, ()) = tokio::join!(futures_util::future::join_all((1..=8).map(in_group)), heal);
    assert!(commits.iter().all(|it| it.mutation_results[0].version > before.version), "{commits:?}");
    let stored = insist(async || east.query(None, all_of("B")).await).await.entity_results;
    let is_true = |time| SystemTime::try_from(time).unwrap() < SystemTime::now() + Duration::from_secs(2);
    assert!(stored.len() == 8 && stored.iter().all(|it| is_true(it.update_time.unwrap())), "{stored:?}");
}

/// Bug 5940. It takes a time that the wrong date has leapt over, and goes on until that has really come. It may then be refused.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_only_transaction_keeps_its_state_when_its_time_comes_again() {
    let (rig, clock) = ahead_by("+10m").await;
    let east = rig.client(UsEast);
    insist(async || east.commit(None, vec![set("A", 1, 1)]).await).await;
    let time = SystemTime::now() + Duration::from_secs(15);
    let only = pb::transaction_options::ReadOnly { read_time: Some(time.into()) };
    let options = pb::TransactionOptions { mode: Some(pb::transaction_options::Mode::ReadOnly(only)) };
    let transaction = insist(async || east.begin_with(options.clone()).await).await;
    let read = async |id| sum(&east, ConsistencyType::Transaction(transaction.clone()), "A", [id]).await;
    assert_eq!(insist(async || read(2).await).await, 0);
    clock.set("+0");
    follow_clocks(&east).await;
    tokio::time::sleep(time.duration_since(SystemTime::now()).unwrap_or_default()).await;
    let later = read(1).await;
    assert!(later.as_ref().map_or_else(|it| it.message().contains("put right"), |&it| it == 0), "{later:?}");
}

/// Bug 5940. The export is interrupted under a wrong date, and goes on once that date has come. It may then be refused.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_keeps_its_state_when_its_time_comes_again() {
    let (rig, clock) = ahead_by("+10m").await;
    let east = rig.client(UsEast);
    let mail = Client::of("mail", &rig.node(UsEast).endpoint);
    let write_all = async |state| {
        for id in 1..=12 {
            let values = [("body", build::filler(900_000)), ("state", build::int(state))];
            insist(async || mail.commit(None, vec![build::upsert(&format!("List/{id}"), &values)]).await)
                .await;
        }
    };
    write_all(1).await;
    let file = rig.save("out", "");
    let command = format!("export --project mail --output {file}");
    // Each page then takes long enough for the export to be caught after its first.
    rig.inject(Fault::Slow { region: UsWest, ms: 1000 }).await;
    let mut export = rig.spawn(&format!("{command} --via us-west"));
    eventually("it has a bookmark", async || std::fs::exists(format!("{file}.resume")).unwrap()).await;
    export.kill().unwrap();
    export.wait().unwrap();
    rig.mend().await;

    clock.set("+0");
    follow_clocks(&east).await;
    write_all(2).await;
    clock.set("+20m");
    eventually("that date has come", async || {
        let written = east.commit(None, vec![set("A", 1, 1)]).await;
        written.is_ok_and(|it| !has_true_time(&it.mutation_results[0]))
    })
    .await;
    let resumed = rig.try_command(&format!("{command} --resume --via us-east"));
    let (text, said) = (std::fs::read_to_string(file).unwrap(), String::from_utf8_lossy(&resumed.stderr));
    let counts = [1, 2].map(|state| text.matches(&format!(r#""integerValue":"{state}""#)).count());
    assert!(counts == [12, 0] || said.contains("can no longer be read"), "{counts:?}: {said}");
}

/// The floors have stayed at the true time, and nothing but the rise moves them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_time_from_before_a_rise_is_refused_and_replies_name_later_ones() {
    let (rig, clock) = ahead_by("+1d").await;
    let east = rig.client(UsEast);
    let written = insist(async || east.commit(None, vec![set("Ahead", 1, 100)]).await).await;
    let wrong = SystemTime::try_from(written.mutation_results[0].update_time.unwrap()).unwrap();
    let moment = SystemTime::now();
    clock.set("+0");
    follow_clocks(&east).await;

    let refuses = |said: &str| said.contains("put right") && said.contains("Use a later time");
    let read =
        async |time: SystemTime| sum(&east, ConsistencyType::ReadTime(time.into()), "Ahead", [1]).await;
    assert_eq!(insist(async || read(wrong).await).await, 100);
    // Another node may have named the second, if its clock has made the same error again.
    for time in [moment, wrong + Duration::from_secs(30)] {
        eventually("a lookup is refused", async || match read(time).await {
            Ok(found) => panic!("it has found {found}"),
            Err(refusal) => refuses(refusal.message()),
        })
        .await;
        let export =
            rig.try_command(&format!("export --project test --time {}", humantime::format_rfc3339(time)));
        assert!(!export.status.success() && refuses(&String::from_utf8_lossy(&export.stderr)), "{export:?}");
    }
    eventually("a quiet group's reply names a time after the correction", async || {
        let reply = east.batch(1, Default::default()).await;
        reply.is_ok_and(|it| it.read_time.is_some_and(|it| SystemTime::try_from(it).unwrap() > moment))
    })
    .await;
}

/// The node cannot store the map that has the rise, and so does not adopt it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_with_a_stalled_disk_reads_no_time_under_the_old_offset() {
    let (rig, clock) = ahead_by("+1d").await;
    let (east, west) = (rig.client(UsEast), rig.client(UsWest));
    insist(async || east.commit(None, vec![set("Ahead", 1, 1)]).await).await;
    rig.inject(Fault::Stall { node: rig.name(UsWest) }).await;
    clock.set("+0");
    follow_clocks(&east).await;
    let written = commit(&east, &[set("Ahead", 1, 100)]).await;
    let read =
        async || sum(&west, ConsistencyType::ReadTime(written.update_time.unwrap()), "Ahead", [1]).await;
    let stalled = read().await;
    assert!(
        stalled.as_ref().map_or_else(|it| it.code() == tonic::Code::Unavailable, |&it| it == 100),
        "{stalled:?}"
    );
    rig.inject(Fault::Resume { node: rig.name(UsWest) }).await;
    assert_eq!(insist(read).await, 100);
}
