//! A write that has failed never applies once a query has missed it.

use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use quorate_lab::Region::{UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use tokio::time::{sleep, timeout};

use crate::client::{key, pb, upsert};
use crate::leases::FakeClock;
use crate::open::{all_of, ever, insist, three_regions};
use crate::recovery::to_nodes;
use crate::released;
use crate::rig::Rig;

const REGIONS: [Region; 5] = [UsEast, UsCentral, UsWest, Region::EuWest, Region::EuEast];

/// Only the leader has voted for some commits, and it is away during a query. It is the first of the `regions`, and comes back as some are `leaving`.
/// Returns how many of the commits apply although the query has missed them.
async fn late_commits(rig: Rig, regions: &[Region], leaving: &[Region]) -> usize {
    late_commits_after(async |_| {}, rig, regions, leaving).await
}

/// The same, if something else happens just before the leader goes dark.
async fn late_commits_after(
    prelude: impl AsyncFnOnce(&Rig),
    rig: Rig,
    regions: &[Region],
    leaving: &[Region],
) -> usize {
    // Five seconds after a cancellation, and three more before a read counts, as `docs/guarantees.md` says.
    const MARGIN: Duration = Duration::from_secs(8);
    let (leader, reader) = (rig.client(UsEast), rig.client(UsWest));
    let (late, users) = ("Late", 1..=32);
    let put =
        async |user, kind: &str| leader.commit(None, vec![upsert(key(&[("User", user), (kind, 1)]))]).await;
    let write_all =
        || join_all(users.clone().map(async |user| insist(async || put(user, "Other").await).await));
    let count = async || insist(async || reader.query(None, all_of(late)).await).await.entity_results.len();
    write_all().await;
    write_all().await;
    // This gives the leader's entries a floor that no close in the background passes for ten seconds.
    let version = insist(async || put(1, "Other").await).await.mutation_results[0].version;
    let at = Some(pb::read_options::ConsistencyType::ReadTime(quorate_entity::timestamp(version as u64)));
    insist(async || leader.query(at.clone(), all_of(late)).await).await;
    prelude(&rig).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    _ = timeout(Duration::from_secs(1), join_all(users.clone().map(|user| put(user, late)))).await;
    // What the links hold up is lost with their ends.
    to_nodes(&rig, regions, |node| Fault::Kill { node }).await;
    to_nodes(&rig, &regions[1..], |node| Fault::Start { node }).await;
    sleep(MARGIN).await;
    let before = count().await;
    to_nodes(&rig, leaving, |node| Fault::Kill { node }).await;
    rig.inject(Fault::Heal).await;
    rig.inject(Fault::Start { node: rig.name(UsEast) }).await;
    write_all().await;
    count().await.abs_diff(before)
}

/// Bug 3092.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_commit_that_a_query_without_an_ancestor_has_missed_never_applies() {
    assert_eq!(
        late_commits(three_regions(|_| {}).await, &REGIONS[..3], &[]).await,
        0,
        "failed commits applied after a query had missed them"
    );
}

/// Bug 3092. While us-west is down, nobody outvotes the fast clock of us-central, which has a time closed that is yet to come.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_a_query_has_missed_never_applies_after_a_fast_clock_has_raised_its_floor() {
    let clock = FakeClock::new();
    clock.set("+110");
    let rig = three_regions(|options| clock.give_to("us-central-1", options)).await;
    to_nodes(&rig, &REGIONS[..3], |node| Fault::Kill { node }).await;
    to_nodes(&rig, &REGIONS[..2], |node| Fault::Start { node }).await;
    let close_early = async |rig: &Rig| {
        let time = SystemTime::now() + Duration::from_secs(105);
        let at = Some(pb::read_options::ConsistencyType::ReadTime(time.into()));
        insist(async || rig.client(UsCentral).query(at.clone(), all_of("Late")).await).await;
        to_nodes(rig, &[UsWest], |node| Fault::Start { node }).await;
    };
    let late = late_commits_after(close_early, rig, &REGIONS[..3], &[]).await;
    assert_eq!(late, 0, "failed commits applied after a query had missed them");
}

/// The leader begins to close the present time when nobody hears it any more. The other two regions restart with clocks that are off `by` so much.
async fn late_commits_after_an_unheard_close(by: &str) -> usize {
    let clock = FakeClock::new();
    let others = ["us-central-1", "us-west-1"];
    let rig = three_regions(|options| others.iter().for_each(|it| clock.give_to(it, options))).await;
    let close_unheard = async |rig: &Rig| {
        // For ten seconds after a close of a recent time, every region's floor follows the date.
        sleep(Duration::from_secs(12)).await;
        rig.inject(Fault::Dark { region: UsEast }).await;
        let at = Some(pb::read_options::ConsistencyType::ReadTime(SystemTime::now().into()));
        _ = timeout(Duration::from_millis(100), rig.client(UsEast).query(at, all_of("Late"))).await;
        clock.set(by);
    };
    late_commits_after(close_unheard, rig, &REGIONS[..3], &[]).await
}

/// Bug 3092.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_a_query_has_missed_never_applies_after_a_close_that_nobody_has_heard() {
    let late = late_commits_after_an_unheard_close("+0").await;
    assert_eq!(late, 0, "failed commits applied after a query had missed them");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3092:")]
async fn known_issue_3092_a_commit_that_a_query_has_missed_never_applies_beside_slow_clocks() {
    let has_applied = ever(async |_| late_commits_after_an_unheard_close("-100").await > 0).await;
    assert!(!has_applied, "known issue 3092: failed commits applied after a query had missed them");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_a_query_has_missed_never_applies_after_a_second_outage() {
    assert_eq!(
        late_commits(three_regions(|_| {}).await, &REGIONS[..3], &[UsCentral]).await,
        0,
        "failed commits applied after a query had missed them"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_a_query_has_missed_never_applies_in_a_cluster_from_version_12() {
    let _turn = released::take_turn(12).await;
    let late =
        late_commits(released::start_without(12, &["root.token", "root.hash"]).await, &REGIONS, &[]).await;
    assert_eq!(late, 0, "failed commits applied after a query had missed them");
}
