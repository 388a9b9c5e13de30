//! A region whose pings are prompt, but whose link carries less than a group is written.

use quorate_lab::Fault;
use quorate_lab::Region::{EuEast, EuWest, UsEast, UsWest};

use crate::client::put_noise;
use crate::rig::{Rig, eventually};

/// Bug 892. Each of these takes longer than a leader used to be given, and any second copy would make it too late.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_write_crosses_a_narrow_link_once() {
    let rig = Rig::start().await;
    let client = rig.client(UsEast);
    rig.inject(Fault::Dark { region: UsWest }).await;
    rig.inject(Fault::Dark { region: EuWest }).await;
    eventually("a small write succeeds", async || client.mark(1, 1).await.is_ok()).await;
    rig.inject(Fault::Bandwidth { region: EuEast, mbit: 1.5 }).await;
    for _ in 0..3 {
        client.commit(None, vec![put_noise(1, 1, 500_000)]).await.unwrap();
    }
}

/// Bug 3083. The writes have 120 MB, which a larger node would keep for that peer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_small_node_keeps_little_for_a_slow_peer() {
    let rig = crate::open::three_regions(|options| {
        (options.partitions, options.settings) = (Some(1), vec!["memory_mib=512".into()])
    })
    .await;
    let client = &rig.client(UsEast);
    rig.inject(Fault::Bandwidth { region: UsWest, mbit: 1.0 }).await;
    let writer = async |group| {
        for _ in 0..10 {
            crate::open::insist(async || client.commit(None, vec![put_noise(group, 1, 60_000)]).await).await;
        }
    };
    futures_util::future::join_all((1..=200).map(writer)).await;
    let log = || std::fs::read_to_string(&rig.node(UsEast).log).unwrap();
    eventually("the backlog is dropped", async || log().contains("this node has little memory")).await;
    rig.mend().await;
}

/// The link carries each of these writes in two seconds, and a call may take ten. But in the second before the link is found
/// narrow, its sockets are given twenty seconds' worth of entries.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 892:")]
async fn known_issue_892_large_writes_go_on_through_a_narrow_link() {
    let rig = Rig::start().await;
    let client = rig.client(UsEast);
    let write = async || client.commit(None, vec![put_noise(1, 1, 500_000)]).await;
    rig.inject(Fault::Bandwidth { region: EuEast, mbit: 2.0 }).await;
    for _ in 0..30 {
        eventually("a large write succeeds", async || write().await.is_ok()).await;
    }
    rig.inject(Fault::Dark { region: UsWest }).await;
    rig.inject(Fault::Dark { region: EuWest }).await;
    for _ in 0..10 {
        if let Err(error) = write().await {
            // A rig that is dropped in a panic keeps its folder.
            drop(rig);
            panic!("known issue 892: {error}");
        }
    }
}
