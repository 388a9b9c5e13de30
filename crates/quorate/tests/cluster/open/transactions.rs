//! Commits and transactions beside a lost majority, a stopped group or busy rivals.

use std::time::Duration;

use futures_util::future::join_all;
use quorate_lab::Fault;
use quorate_lab::Region::{EuEast, EuWest, UsEast, UsWest};
use tokio::time::timeout;
use tonic::Code;

use super::{connect, ever, insist, outside_a_transaction, three_regions};
use crate::build::increment;
use crate::client::{key, pb, upsert};
use crate::divergence::{TALLY, plant, with_one_mark};
use crate::rig::{eventually, metric};
use crate::spanning::{set, sum};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3070:")]
async fn known_issue_3070_a_stopped_group_keeps_no_other_locked() {
    let rig = with_one_mark().await;
    for (region, count) in [(UsWest, 11), (EuWest, 21), (EuEast, 31)] {
        plant(&rig, region, count).await;
    }
    let (client, operation) = (rig.client(UsEast), upsert(key(&[("Tally", TALLY)])).operation);
    let both = vec![pb::Mutation { operation, ..increment("Tally/7", "count") }, set("Other", 1, 1)];
    eventually("the first group stops", async || {
        _ = timeout(Duration::from_secs(4), client.commit(None, both.clone())).await;
        metric(rig.node(UsEast), "quorate_groups_stopped").await == 1
    })
    .await;
    let transaction = insist(async || client.begin().await).await;
    let outcome = client.commit(Some(transaction), vec![set("Other", 1, 2)]).await;
    drop(rig);
    outcome.expect("known issue 3070: it is locked");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 2283:")]
async fn known_issue_2283_a_read_only_transaction_gets_its_read_of_busy_groups() {
    let rig = three_regions(|_| {}).await;
    let (writer, reader) = (rig.client(UsEast), rig.client(UsWest));
    let write = async |tally| loop {
        _ = writer.mark(tally, 1).await;
    };
    let read = async || {
        let mode = Some(pb::transaction_options::Mode::ReadOnly(Default::default()));
        let transaction = reader.begin_with(pb::TransactionOptions { mode }).await?;
        sum(&reader, pb::read_options::ConsistencyType::Transaction(transaction), "Tally", 1..=3).await
    };
    let starves = ever(async |_| {
        for _ in 0..3 {
            if !read().await.is_err_and(|it| it.code() == Code::Aborted) {
                return false;
            }
        }
        true
    });
    let starves = tokio::select! {
        _ = join_all((1..=3).cycle().take(18).map(write)) => unreachable!(),
        starves = starves => starves,
    };
    drop(rig);
    assert!(!starves, "known issue 2283: it was aborted three times in a row");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3121:")]
async fn known_issue_3121_javas_commit_without_a_majority_gets_a_retryable_error() {
    let rig = three_regions(|options| options.settings.push("allow_repeatable_commits=true".into())).await;
    let is_unknown = ever(async |round| {
        rig.mend().await;
        insist(async || rig.client(UsEast).mark(round, 1).await).await;
        rig.inject(Fault::Dark { region: UsEast }).await;
        let mut request = outside_a_transaction(vec![set("Tally", round, 2)]);
        request.metadata_mut().insert("x-goog-api-client", "gl-java/17.0.15 gccl/2.37.0".parse().unwrap());
        connect(&rig.node(UsEast).endpoint).commit(request).await.is_err_and(|it| it.code() == Code::Unknown)
    })
    .await;
    drop(rig);
    assert!(!is_unknown, "known issue 3121: it gets UNKNOWN");
}
