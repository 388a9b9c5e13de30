//! An operator's mistakes with stores that were set aside.

use std::time::Duration;

use crate::machines::{all_become_ready, cluster};
use crate::rig::eventually;

#[tokio::test]
async fn a_store_from_before_a_salvage_is_neither_deleted_nor_put_back() {
    let mut nodes = cluster().await;
    for node in &mut nodes[3..] {
        node.kill().await;
    }
    for mark in 2..6 {
        assert_eq!(nodes[0].client().mark(1, mark).await.unwrap(), mark);
    }
    nodes[0].power_off().await;
    std::fs::write(nodes[0].data().join("state/DAMAGED"), "a bad bit").unwrap();
    for node in &mut nodes[1..3] {
        node.wipe().await;
    }
    nodes.iter_mut().for_each(|node| node.start());
    for node in &nodes[..3] {
        node.complains("three of the five are empty").await;
    }
    let is_salvaged = async || {
        _ = nodes[4].order("cluster salvage --accept-data-loss").await;
        nodes[0].readiness().await.is_ok()
    };
    eventually("the shards are salvaged", is_salvaged).await;
    all_become_ready(&nodes).await;
    eventually("it has recovered", async || nodes[0].log().contains("has been deleted")).await;
    let kept = nodes[0].data().join("damaged");
    assert!(kept.exists());

    // The node loses its new store too, and hears of the salvage while it cannot recover.
    for node in &mut nodes[..3] {
        node.kill().await;
    }
    std::fs::write(nodes[0].data().join("state/DAMAGED"), "a bad bit").unwrap();
    nodes[0].start();
    nodes[0].complains("2 answer, 2 in good standing").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    nodes[0].kill().await;
    nodes[0].restore_store(&kept).await.unwrap();
    nodes[..3].iter_mut().for_each(|node| node.start());
    all_become_ready(&nodes).await;
    for node in &nodes {
        assert_eq!(node.count(1).await, 1, "a write that was given up came back at {}", node.name);
    }
}
