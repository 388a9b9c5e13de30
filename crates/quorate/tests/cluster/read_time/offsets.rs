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
