//! Stores and folders that an operator puts back.

use std::time::Duration;

use crate::copies::{LOST, cluster_and_spare, kill, mark, start};
use crate::machines::{all_become_ready, cluster, copy_folder};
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

/// The three nodes that have the last write go back to earlier copies of their folders, with no reboot.
#[tokio::test]
async fn three_disks_that_have_lost_synced_writes_wait_for_a_salvage() {
    let mut nodes = cluster().await;
    for node in &mut nodes {
        node.kill().await;
    }
    let copies: Vec<_> = nodes[..3].iter().map(|node| node.duplicate()).collect();
    nodes[..3].iter_mut().for_each(|node| node.start());
    all_become_ready(&nodes[..3]).await;
    assert_eq!(nodes[0].client().mark(1, 2).await.unwrap(), 2);
    for (node, copy) in nodes.iter_mut().zip(&copies) {
        node.kill().await;
        std::fs::remove_dir_all(node.data()).unwrap();
        copy_folder(&copy.data(), &node.data());
    }
    nodes.iter_mut().for_each(|node| node.start());
    for node in &nodes[..3] {
        node.complains("have lost writes").await;
    }
    let is_salvaged = async || {
        _ = nodes[4].order("cluster salvage --accept-data-loss").await;
        nodes[0].readiness().await.is_ok()
    };
    eventually("the shards are salvaged", is_salvaged).await;
    all_become_ready(&nodes).await;
    assert_eq!(nodes[0].count(1).await, 1);
}

/// Bug 3861. It follows "A damaged store" in recovery.md.
#[tokio::test]
async fn three_restored_stores_keep_a_retirement_that_only_they_knew() {
    let (mut nodes, mut spare) = cluster_and_spare().await;
    kill(&mut nodes[3..]).await;
    for node in &nodes[..3] {
        let has_retired_it = async || {
            // Beside dark regions it asks to be run again, but is in force.
            _ = node.order("cluster replace us-east-2 --no-wait").await;
            node.order("cluster list").await.is_ok_and(|list| list.contains("retired"))
        };
        eventually("the spare is retired", has_retired_it).await;
    }
    mark(&nodes[0], 2).await;
    kill(&mut nodes).await;
    nodes[..3].iter().for_each(|it| std::fs::write(it.data().join("state/DAMAGED"), "a bad bit").unwrap());
    start(&mut nodes);
    for node in &nodes[..3] {
        node.complains(LOST).await;
    }

    kill(&mut nodes[..3]).await;
    for node in &nodes[..3] {
        node.restore_store(&node.data().join("damaged")).await.unwrap();
    }
    start(&mut nodes[..3]);
    all_become_ready(&nodes).await;
    assert_eq!(nodes[4].count(1).await, 2);
    // No command may be given before this, since it would read the stored map.
    spare.start();
    spare.complains("retired").await;
}
