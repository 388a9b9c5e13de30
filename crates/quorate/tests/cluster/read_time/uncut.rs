//! The known issues that closed times leave.

use quorate_lab::Region::{UsCentral, UsEast};

use super::cuts::{EVENTUAL, isolate, with_clocks_apart};
use crate::open::{all_of, ever, insist, three_regions};
use crate::spanning::{set, sum};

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
async fn known_issue_4603_a_write_is_above_a_commit_beyond_any_offset_that_has_read_its_group() {
    let is_above = super::offsets::is_a_write_above_its_reader(super::clocks::BEYOND_ANY_OFFSET).await;
    assert!(is_above, "known issue 4603: it is below");
}

/// Bug 4604. Each group has been written by a commit of its own.
#[tokio::test]
async fn a_lone_node_answers_a_snapshot_lookup_of_groups_that_were_just_written() {
    let rig = three_regions(|_| {}).await;
    let client = rig.client(UsEast);
    for group in [1, 2] {
        insist(async || client.commit(None, vec![set("A", group, 1)]).await).await;
    }
    isolate(&rig).await;
    assert_eq!(insist(async || sum(&client, EVENTUAL, "A", [1, 2]).await).await, 2);
}

#[tokio::test]
#[should_panic(expected = "known issue 4604:")]
async fn known_issue_4604_a_lone_node_answers_a_snapshot_query_of_groups_that_were_just_written() {
    let rig = three_regions(|_| {}).await;
    let client = rig.client(UsEast);
    let is_refused = ever(async |round| {
        rig.mend().await;
        insist(async || client.commit(None, vec![set("A", 1, round)]).await).await;
        isolate(&rig).await;
        client.query(Some(EVENTUAL), all_of("A")).await.is_err()
    });
    assert!(!is_refused.await, "known issue 4604: it is refused");
}

#[tokio::test]
#[should_panic(expected = "known issue 5311:")]
async fn known_issue_5311_a_bare_majority_keeps_recent_times_closed() {
    let rig = three_regions(|_| {}).await;
    let client = rig.client(UsEast);
    rig.inject(quorate_lab::Fault::Dark { region: quorate_lab::Region::UsWest }).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    insist(async || client.commit(None, vec![set("A", 2, 1)]).await).await;
    insist(async || client.commit(None, vec![set("A", 1, 1)]).await).await;
    tokio::time::sleep(std::time::Duration::from_secs(18)).await;
    isolate(&rig).await;
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    let is_refused = client.query(Some(EVENTUAL), all_of("A")).await.is_err();
    assert!(!is_refused, "known issue 5311: a lone node refuses groups that were written long before");
}
