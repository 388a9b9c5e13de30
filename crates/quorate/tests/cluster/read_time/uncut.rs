//! The known issues that closed times leave.

use std::time::{Duration, SystemTime};

use pb::read_options::ConsistencyType;
use quorate_lab::Fault;
use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use tokio::time::sleep;

use super::clocks::{a_year_ahead, restart};
use super::cuts::{EVENTUAL, beside_transactions, counts, isolate, with_clocks_apart};
use crate::client::{pb, put_noise};
use crate::open::{all_of, ever, insist, three_regions};
use crate::rig::Rig;
use crate::spanning::{set, sum};

#[tokio::test]
#[should_panic(expected = "known issue 4600:")]
async fn known_issue_4600_the_batches_of_a_query_show_all_of_a_transaction_or_none() {
    let rig = three_regions(|_| {}).await;
    let client = rig.client(UsEast);
    for group in 1..=6 {
        insist(async || client.commit(None, vec![put_noise(group, 1, 900_000)]).await).await;
    }
    let first = insist(async || client.query(None, pb::Query::default()).await).await;
    assert_eq!(first.more_results(), pb::query_result_batch::MoreResultsType::NotFinished);
    insist(async || client.commit(None, vec![set("A", 1, 1), set("z", 1, 1)]).await).await;
    let (mut shown, mut last) = (first.entity_results.len(), first);
    while last.more_results() == pb::query_result_batch::MoreResultsType::NotFinished {
        let rest = pb::Query { start_cursor: last.end_cursor, ..Default::default() };
        last = insist(async || client.query(None, rest.clone()).await).await;
        shown += last.entity_results.len();
    }
    assert_ne!(shown, 7, "known issue 4600: it shows the last without the first");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 4602:")]
async fn known_issue_4602_a_later_commit_has_a_higher_version_in_an_unrelated_group() {
    let (rig, _clocks) = with_clocks_apart().await;
    let version = async |region, kind, group| {
        let client = rig.client(region);
        insist(async || client.commit(None, vec![set(kind, group, 1)]).await).await.mutation_results[0]
            .version
    };
    let is_reversed =
        ever(async |group| version(UsEast, "A", group).await > version(UsCentral, "B", group).await).await;
    drop(rig);
    assert!(!is_reversed, "known issue 4602: it has a lower one");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 4603:")]
async fn known_issue_4603_a_query_shows_whole_transactions_beside_a_version_in_the_future() {
    let (rig, clock) = a_year_ahead().await;
    insist(async || rig.client(UsEast).commit(None, vec![set("Pair", 9, 0)]).await).await;
    restart(&rig, &clock, "+0").await;
    let (client, mut is_split) = (rig.client(UsEast), false);
    let shows_a_part = async |_| {
        let found = insist(async || client.query(Some(EVENTUAL), all_of("Pair")).await).await.entity_results;
        counts(found.iter().rev().skip(1).flat_map(|it| &it.entity)).len() > 1
    };
    beside_transactions(&rig, async { is_split = ever(shows_a_part).await }).await;
    drop(rig);
    assert!(!is_split, "known issue 4603: it shows a part");
}

#[tokio::test]
#[should_panic(expected = "known issue 4604:")]
async fn known_issue_4604_a_lone_node_answers_a_snapshot_read_of_groups_that_were_just_written() {
    let rig = three_regions(|_| {}).await;
    let client = rig.client(UsEast);
    let is_refused = ever(async |round| {
        rig.mend().await;
        insist(async || client.commit(None, vec![set("A", 1, round)]).await).await;
        isolate(&rig).await;
        sum(&client, EVENTUAL, "A", [1, 2]).await.is_err()
    });
    assert!(!is_refused.await, "known issue 4604: it is refused");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 4825:")]
async fn known_issue_4825_a_query_at_a_time_is_answered_beside_three_cut_links() {
    let rig = Rig::start_with(|options| options.shards = Some(16)).await;
    for (a, b) in [(UsEast, UsCentral), (UsEast, UsWest), (EuWest, EuEast)] {
        rig.inject(Fault::Cut { a, b, one_way: false }).await;
    }
    sleep(Duration::from_secs(4)).await;
    let (writer, reader) = (rig.client(UsEast), rig.client(UsCentral));
    let is_refused = ever(async |group| {
        let write = async || insist(async || writer.commit(None, vec![set("A", group, 1)]).await).await;
        write().await;
        sleep(Duration::from_secs(2)).await;
        let at = Some(ConsistencyType::ReadTime(SystemTime::now().into()));
        let first = reader.query(at.clone(), all_of("A")).await;
        write().await;
        sleep(Duration::from_millis(500)).await;
        first.and(reader.query(at, all_of("A")).await).is_err()
    })
    .await;
    drop(rig);
    assert!(!is_refused, "known issue 4825: it is refused");
}
