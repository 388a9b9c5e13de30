//! The known issues of cutting several groups at one moment. Those that are races try until they have shown.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_lab::Region::{EuWest, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use tokio::time::sleep;

use super::{DatastoreClient, Endpoint, lookup};
use crate::client::{integer, key, pb};
use crate::rig::{PATIENCE, Rig};
use crate::spanning::{set, sum};

const EVENTUAL: ConsistencyType = ConsistencyType::ReadConsistency(ReadConsistency::Eventual as i32);

fn tries() -> impl Iterator<Item = i64> {
    let began = Instant::now();
    (1..).take_while(move |_| began.elapsed() < PATIENCE)
}

/// Does `work` while transactions keep giving `Pair/1` to `Pair/8` one new count.
async fn beside_transactions(rig: &Rig, work: impl Future<Output = ()>) {
    let client = rig.client(UsEast);
    let all = |count| (1..=8).map(|group| set("Pair", group, count)).collect();
    client.commit(None, all(0)).await.unwrap();
    let mut writing = tokio::task::JoinSet::new();
    writing.spawn(async move {
        for count in 1.. {
            _ = client.commit(None, all(count)).await;
        }
    });
    work.await
}

#[tokio::test]
#[should_panic(expected = "known issue 3052:")]
async fn known_issue_3052_two_reads_at_one_time_agree() {
    let rig = Rig::start().await;
    let client = rig.client(UsEast);
    for group in tries() {
        let at = ConsistencyType::ReadTime((SystemTime::now() + Duration::from_millis(1500)).into());
        let first = sum(&client, at.clone(), "A", [group]).await.unwrap();
        client.commit(None, vec![set("A", group, 1)]).await.unwrap();
        assert_eq!(sum(&client, at, "A", [group]).await.unwrap(), first, "known issue 3052: they differ");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3053:")]
async fn known_issue_3053_a_snapshot_read_shows_all_of_a_transaction_or_none() {
    let rig = Rig::start().await;
    let client = rig.client(UsEast);
    beside_transactions(&rig, async {
        for _ in tries() {
            let found = client.lookup(EVENTUAL, (1..=8).map(|group| key(&[("Pair", group)])).collect()).await;
            let counts =
                BTreeSet::from_iter(found.iter().flatten().map(|it| integer(&it.properties["count"])));
            assert!(counts.len() <= 1, "known issue 3053: it shows {counts:?}");
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3091:")]
async fn known_issue_3091_an_export_has_all_of_a_transaction_or_none() {
    let rig = Rig::start().await;
    beside_transactions(&rig, async {
        for _ in tries() {
            let lines = String::from_utf8(rig.try_command("export --project test").stdout).unwrap();
            let count =
                |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["properties"].to_string();
            let counts = BTreeSet::from_iter(lines.lines().map(count));
            assert!(counts.len() <= 1, "known issue 3091: it has {counts:?}");
        }
    })
    .await
}

#[tokio::test]
#[should_panic(expected = "known issue 3650:")]
async fn known_issue_3650_a_write_is_above_a_transaction_that_has_missed_it() {
    let rig = Rig::start().await;
    let (near, far) = (rig.client(UsWest), rig.client(EuWest));
    rig.inject(Fault::Slow { region: EuWest, ms: 100 }).await;
    for batch in tries() {
        let version = |reply: pb::CommitResponse| reply.mutation_results[0].version;
        let race = async {
            near.commit(None, vec![set("Batch", batch, 1)]).await?;
            let transaction = near.begin().await?;
            sum(&near, ConsistencyType::Transaction(transaction.clone()), "Batch", [batch]).await?;
            let close = async {
                sleep(Duration::from_millis(20 * (batch as u64 % 15))).await;
                far.commit(None, vec![set("Batch", batch, 0)]).await
            };
            tokio::try_join!(near.commit(Some(transaction), vec![set("Receipt", batch, 1)]), close)
        };
        if let Ok((receipt, closing)) = race.await {
            assert!(version(receipt) < version(closing), "known issue 3650: the receipt follows the closing");
        }
    }
}

#[tokio::test]
#[should_panic(expected = "known issue 3095:")]
async fn known_issue_3095_a_query_without_an_ancestor_repeats_at_its_replys_time() {
    let rig = Rig::start().await;
    let (near, far) = (rig.client(UsWest), rig.client(EuWest));
    let query = || pb::Query { kind: vec![pb::KindExpression { name: "A".into() }], ..Default::default() };
    for group in tries() {
        let (first, _) = tokio::join!(near.query(None, query()), far.commit(None, vec![set("A", group, 1)]));
        if let Ok(first) = first
            && let Ok(again) = near.query(first.read_time.map(ConsistencyType::ReadTime), query()).await
        {
            assert_eq!(first.entity_results, again.entity_results, "known issue 3095: they differ");
        }
    }
}

#[tokio::test]
#[should_panic(expected = "known issue 3501:")]
async fn known_issue_3501_a_snapshot_replys_time_can_be_read() {
    let rig = Rig::start().await;
    let endpoint = Endpoint::new(format!("http://{}", rig.node(UsEast).endpoint)).unwrap();
    let mut raw = DatastoreClient::new(endpoint.connect_lazy());
    let time = raw.lookup(lookup(Some(EVENTUAL))).await.unwrap().into_inner().read_time;
    raw.lookup(lookup(time.map(ConsistencyType::ReadTime))).await.expect("known issue 3501: it is refused");
}

#[tokio::test]
#[should_panic(expected = "known issue 3068:")]
async fn known_issue_3068_earlier_states_outlast_a_rolling_restart() {
    let rig = Rig::start_with(|it| (it.regions, it.shards) = (Some(3), Some(3))).await;
    let client = rig.client(UsEast);
    let time = client.commit(None, vec![set("A", 1, 1)]).await.unwrap().mutation_results[0].update_time;
    client.commit(None, vec![set("A", 1, 2)]).await.unwrap();
    for region in &Region::ALL[..3] {
        // The log no longer begins with the group's first write, as in any cluster that has run for long.
        rig.inject(Fault::Restart { node: rig.name(*region) }).await;
        rig.mend().await;
        rig.inject(Fault::Kill { node: rig.name(*region) }).await;
        rig.delete_old_log(*region);
        rig.mend().await;
    }
    let earlier = sum(&rig.client(UsEast), ConsistencyType::ReadTime(time.unwrap()), "A", [1]).await;
    assert_eq!(earlier.expect("known issue 3068: it is refused"), 1);
}
