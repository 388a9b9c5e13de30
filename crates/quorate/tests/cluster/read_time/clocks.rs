//! What clocks that are wrong do to the times of reads.

use std::io::{BufRead, BufReader};
use std::time::{Duration, SystemTime};

use quorate_lab::Region::{UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use tokio::time::sleep;

use crate::client::{key, pb};
use crate::leases::FakeClock;
use crate::open::{all_of, connect, insist, three_regions};
use crate::recovery::to_nodes;
use crate::rig::{Rig, eventually};
use crate::spanning::{set, sum};

/// Bug 4003.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_time_that_every_clock_has_passed_shows_whole_transactions() {
    let clock = FakeClock::new();
    // That is less than the cluster corrects.
    clock.set("-0.45");
    let rig = three_regions(|options| clock.give_to("us-central-1", options)).await;
    clock.set("+0");
    let (reader, writer) = (rig.client(UsEast), rig.client(UsCentral));
    let total = async |kind: &str| {
        writer.commit(None, vec![set(kind, 1, 100)]).await?;
        sleep(Duration::from_secs(1)).await;
        let read_time = Some((SystemTime::now() - Duration::from_millis(10)).into());
        let mode =
            Some(pb::transaction_options::Mode::ReadOnly(pb::transaction_options::ReadOnly { read_time }));
        let transaction = reader.begin_with(pb::TransactionOptions { mode }).await?;
        let within = pb::read_options::ConsistencyType::Transaction(transaction);
        let first = sum(&reader, within.clone(), kind, [1]).await?;
        writer.commit(None, vec![set(kind, 1, 0), set(kind, 2, 100)]).await?;
        tonic::Result::<_>::Ok(first + sum(&reader, within, kind, [2]).await?)
    };
    let mut kinds = (1..).map(|round| format!("Account{round}"));
    for _ in 0..3 {
        assert_eq!(insist(async || total(&kinds.next().unwrap()).await).await, 100);
    }
}

/// Bug 1840.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_fast_clocks_of_five_give_no_reply_a_time_in_the_future() {
    let clock = FakeClock::new();
    clock.set("+100");
    let fast = ["us-east-1", "us-central-1"];
    let rig = Rig::start_with(|options| {
        options.shards = Some(8);
        fast.iter().for_each(|node| clock.give_to(node, options));
    })
    .await;
    to_nodes(&rig, &Region::ALL, |node| Fault::Kill { node }).await;
    to_nodes(&rig, &[UsEast, UsCentral, UsWest], |node| Fault::Start { node }).await;
    let lookup = pb::LookupRequest {
        project_id: "test".into(),
        keys: vec![key(&[("Tally", 1)])],
        ..Default::default()
    };
    let mut client = connect(&rig.node(UsEast).endpoint);
    for _ in 0..30 {
        sleep(Duration::from_millis(100)).await;
        let time = insist(async || client.lookup(lookup.clone()).await).await.into_inner().read_time;
        assert!(SystemTime::try_from(time.unwrap()).unwrap() <= SystemTime::now());
    }
}

/// Versions cannot rise above such a date, so those of its writes stay in the future, as all do before `quorate cluster upgrade`.
pub const BEYOND_ANY_OFFSET: &str = "+190y";

pub async fn restart(rig: &Rig, clock: &FakeClock, offset: &str) {
    to_nodes(rig, &Region::ALL[..3], |node| Fault::Kill { node }).await;
    clock.set(offset);
    rig.mend().await;
}

/// Three regions that have closed the true time in all shards, and were then started with a wrong date.
pub async fn ahead_by(error: &str) -> (Rig, FakeClock) {
    let (clock, nodes) = (FakeClock::new(), ["us-east-1", "us-central-1", "us-west-1"]);
    let rig = three_regions(|options| nodes.iter().for_each(|node| clock.give_to(node, options))).await;
    eventually("all shards have closed a time", async || {
        rig.client(UsEast)
            .query(None, all_of("A"))
            .await
            .is_ok_and(|it| it.read_time.is_some_and(|it| it.seconds > 0))
    })
    .await;
    restart(&rig, &clock, error).await;
    (rig, clock)
}

/// Bug 4823.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_under_a_wrong_date_move_no_later_version() {
    let (rig, clock) = ahead_by(BEYOND_ANY_OFFSET).await;
    let client = rig.client(UsEast);
    for _ in 0..3 {
        insist(async || sum(&client, super::cuts::EVENTUAL, "A", 1..=2).await).await;
        sleep(Duration::from_secs(1)).await;
    }
    restart(&rig, &clock, "+0").await;
    let written = insist(async || client.commit(None, vec![set("A", 1, 1)]).await).await;
    let time = SystemTime::try_from(written.mutation_results[0].update_time.unwrap()).unwrap();
    assert!(time < SystemTime::now() + Duration::from_secs(120));
}

/// Bug 4603. A query may be refused while its results keep changing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_shows_whole_transactions_beside_a_version_in_the_future() {
    use super::cuts::{EVENTUAL, beside_transactions, counts};
    let (rig, clock) = ahead_by(BEYOND_ANY_OFFSET).await;
    insist(async || rig.client(UsEast).commit(None, vec![set("Pair", 9, 0)]).await).await;
    restart(&rig, &clock, "+0").await;
    let client = rig.client(UsEast);
    let query = async || {
        let found = client.query(Some(EVENTUAL), crate::open::all_of("Pair")).await?.entity_results;
        assert_eq!(counts(found.iter().rev().skip(1).flat_map(|it| &it.entity)).len(), 1, "it shows a part");
        Ok(found.len())
    };
    let querying = async {
        let began = std::time::Instant::now();
        while began.elapsed() < Duration::from_secs(5) {
            _ = query().await;
        }
    };
    beside_transactions(&rig, querying).await;
    assert_eq!(insist(query).await, 9);
}

/// Bug 5004. A large commit to the first group could still get a lower version than the second has.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_single_nodes_reply_in_a_transaction_names_no_time_that_is_not_closed() {
    let folder = tempfile::TempDir::new().unwrap();
    let server = crate::serve::Server::start(folder.path(), &[]);
    let (client, mut raw) =
        (crate::client::Client::new(&server.address), crate::open::connect(&server.address));
    insist(async || client.commit(None, vec![set("A", 2, 1)]).await).await;
    let transaction = insist(async || client.begin_with(Default::default()).await).await;
    let within = pb::read_options::ConsistencyType::Transaction(transaction);
    let keys = Vec::from([1, 2].map(|group| crate::client::key(&[("A", group)])));
    let request = pb::LookupRequest { keys, ..super::lookup(Some(within)) };
    assert_eq!(insist(async || raw.lookup(request.clone()).await).await.into_inner().read_time, None);
}

/// Bug 5312.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_batch_of_a_group_in_the_future_moves_no_other_groups_version() {
    use pb::read_options::ConsistencyType::Transaction;

    use crate::build;
    let (rig, clock) = ahead_by(BEYOND_ANY_OFFSET).await;
    let client = crate::client::Client::of("mail", &rig.node(UsEast).endpoint);
    let task = |id| build::upsert(&format!("List/1/Task/{id}"), &[("body", build::filler(900_000))]);
    insist(async || client.commit(None, (1..=6).map(task).collect()).await).await;
    restart(&rig, &clock, "+0").await;
    let query = build::query("List/1", "Task", vec![], &[]);
    let found = insist(async || {
        let within = Transaction(client.begin().await?);
        client.query(Some(within.clone()), build::query("List/2", "Task", vec![], &[])).await?;
        let first = client.query(Some(within.clone()), query.clone()).await?;
        client.commit(None, vec![build::upsert("List/1/Other/1", &[])]).await?;
        let rest = pb::Query { start_cursor: first.end_cursor, ..query.clone() };
        let second = client.query(Some(within), rest).await?;
        assert!(!second.entity_results.is_empty());
        Ok(first.entity_results.len() + second.entity_results.len())
    });
    assert_eq!(found.await, 6);
    let others = || (1..=100).map(|it| build::upsert(&format!("Other/{it}"), &[])).collect();
    for written in insist(async || client.commit(None, others()).await).await.mutation_results {
        let time = SystemTime::try_from(written.update_time.unwrap()).unwrap();
        assert!(time < SystemTime::now() + Duration::from_secs(120));
    }
}

/// Bug 5310.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_long_stop_a_query_repeats_at_the_time_that_its_reply_names() {
    let (clock, nodes) = (FakeClock::new(), ["us-east-1", "us-central-1", "us-west-1"]);
    let rig = three_regions(|options| nodes.iter().for_each(|node| clock.give_to(node, options))).await;
    let client = rig.client(UsEast);
    let written = insist(async || client.commit(None, vec![set("A", 1, 1)]).await).await;
    let written = written.mutation_results[0].update_time.unwrap().seconds;
    let names_a_later_time = async || {
        client
            .query(None, all_of("A"))
            .await
            .is_ok_and(|it| it.read_time.is_some_and(|it| it.seconds > written))
    };
    eventually("all shards have closed a later time", names_a_later_time).await;
    restart(&rig, &clock, "+2h").await;
    // A query that finds a region absent would close the present.
    rig.command("status --wait");
    sleep(Duration::from_secs(3)).await;
    eventually("a query repeats", async || {
        let Ok(first) = client.query(Some(super::cuts::EVENTUAL), all_of("A")).await else { return false };
        let then = first.read_time.map(pb::read_options::ConsistencyType::ReadTime);
        then.is_some() && client.query(then, all_of("A")).await.is_ok_and(|it| it.entity_results.len() == 1)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_waits_for_its_time_after_the_clocks_were_set_back() {
    let (rig, clock) = ahead_by("+100").await;
    insist(async || rig.client(UsEast).commit(None, vec![set("A", 1, 1)]).await).await;
    restart(&rig, &clock, "+0").await;
    let mut export = rig.spawn("export --project test");
    let mut said = BufReader::new(export.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.contains("the export waits")));
    clock.set("+100");
    let output = export.wait_with_output().unwrap();
    assert!(output.status.success(), "{:?}", Vec::from_iter(said));
    assert_eq!(output.stdout.lines().count(), 1);
}
