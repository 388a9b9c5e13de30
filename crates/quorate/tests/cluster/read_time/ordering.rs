//! Bug 4602. The commits of one gateway get rising versions, whichever groups they write.

use std::time::{Duration, SystemTime};

use quorate_lab::Region::UsEast;

use super::clocks::{BEYOND_ANY_OFFSET, ahead_by, restart};
use crate::client::Client;
use crate::gateways::start_ready;
use crate::leases::FakeClock;
use crate::open::{insist, three_regions};
use crate::spanning::set;

/// Writes these groups in one commit, and returns its version.
async fn write(client: &Client, groups: &[i64]) -> i64 {
    let mutations = Vec::from_iter(groups.iter().map(|&group| set("A", group, 1)));
    insist(async || client.commit(None, mutations.clone()).await).await.mutation_results[0].version
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateways_commits_get_rising_versions_although_its_nodes_clocks_differ() {
    let (slow, fast) = (FakeClock::new(), FakeClock::new());
    slow.set("-0.45");
    fast.set("+0.45");
    let rig = three_regions(|options| {
        (options.nodes_per_region, options.gateways) = (Some(2), true);
        slow.give_to("us-east-1", options);
        fast.give_to("us-east-2", options);
    })
    .await;
    let client = Client::new(&rig.demo.gateways().await.unwrap()[0].endpoint);
    let mut versions = Vec::new();
    for group in 1..=12 {
        versions.push(write(&client, &[group]).await);
        versions.push(write(&client, &[100 + group, 200 + group]).await);
    }
    assert!(versions.is_sorted_by(|earlier, later| earlier < later), "{versions:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_takes_no_version_from_the_future_to_another_group() {
    let (rig, clock) = ahead_by(BEYOND_ANY_OFFSET).await;
    let flags = format!("--nodes {} --region us-east", rig.node(UsEast).endpoint);
    let (_gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let client = Client::new(&endpoint);
    let is_ahead = async |group| {
        let version = Duration::from_micros(write(&client, &[group]).await as u64);
        SystemTime::UNIX_EPOCH + version > SystemTime::now() + Duration::from_secs(3600)
    };
    assert!(is_ahead(1).await);
    restart(&rig, &clock, "+0").await;
    assert_eq!([is_ahead(2).await, is_ahead(1).await, is_ahead(3).await], [false, true, false]);
}
