//! Copies of nodes, old disks and vouching: the guards against an operator's slips.

mod counters;
mod forks;
mod moves;
mod rollbacks;
mod salvages;

use std::time::Duration;

use nix::sys::signal::Signal;
use quorate_cluster::{ClusterMap, Epoch};
use quorate_node::Progress;
use quorate_protocol::{Batch, Partition, Record, RegionId, Salvage};
use quorate_storage::{Options, Store};

use crate::identity::{snapshots, stand_in};
use crate::machines::{
    Machine, all_become_ready, cluster, create, founders, list_as_founders, new_host, newcomer,
};
use crate::rig::eventually;

const REFUSED: &str = "the cluster has refused this node";
pub const FORKED: &str = "which has served apart from the other's";
pub const LOST: &str = "three of the five are empty or have lost writes";
/// A node's record of an order to salvage the map's shard, which was given before any epoch had begun.
const ORDER_TO_SALVAGE: (&str, &[u8]) = ("salvage ordered in", &[0]);

/// [`Machine::duplicate`] or [`Machine::image`].
type Copier = fn(&Machine) -> Machine;

fn signal(nodes: &[Machine], signal: Signal) {
    nodes.iter().for_each(|node| node.signal(signal));
}

pub async fn kill(nodes: &mut [Machine]) {
    for node in nodes {
        node.kill().await;
    }
}

pub async fn power_off(nodes: &mut [Machine]) {
    for node in nodes {
        node.power_off().await;
    }
}

pub fn start(nodes: &mut [Machine]) {
    nodes.iter_mut().for_each(Machine::start);
}

/// Sets a mark in tally 1, and tries again until that is acknowledged.
pub async fn mark(node: &Machine, mark: i64) {
    eventually("a write succeeds", async || node.client().mark(1, mark).await.is_ok()).await;
}

/// Waits until the node is ready, or says these words. Returns whether it says them.
pub async fn ends_up_saying(node: &Machine, words: &str) -> bool {
    let mut says = false;
    let is_settled = async || {
        let readiness = node.readiness().await;
        says = readiness.as_ref().is_err_and(|why| why.contains(words));
        says || readiness.is_ok()
    };
    eventually(&format!("{} is ready, or says {words:?}", node.name), is_settled).await;
    says
}

/// Whether the node is refused as a fork, and still is after it has searched for its peers several times more.
async fn stays_out(node: &Machine) -> bool {
    ends_up_saying(node, FORKED).await
        && tokio::time::timeout(Duration::from_secs(10), node.becomes_ready()).await.is_err()
}

pub async fn salvage(node: &Machine) {
    let is_lost =
        async || node.order("cluster salvage").await.is_ok_and(|said| said.contains("Lost: shards 0-3."));
    eventually("all shards are lost", is_lost).await;
    // An order leaves out the shards whose nodes are silent at that moment, so one may not be enough.
    eventually("a salvage ends", async || {
        let said = node.order("cluster salvage --accept-data-loss").await;
        (said.is_ok() || said.is_err_and(|why| why.contains("nothing to salvage")))
            && node.order("cluster salvage").await.is_ok_and(|it| it.contains("No shard needs a salvage."))
    })
    .await;
}

async fn has_passed_the_lost_maps(node: &Machine) -> bool {
    let listed = node.order("cluster list --json").await;
    listed.is_ok_and(|it| serde_json::from_str::<Progress>(&it).unwrap().version > 1_000_000)
}

async fn roll_back(nodes: &mut [Machine], snapshots: &[Machine]) {
    power_off(nodes).await;
    for (node, snapshot) in nodes.iter().zip(snapshots) {
        let store = node.data().join("state");
        let mut empty = std::process::Command::new("find");
        assert!(empty.arg(&store).args(["-mindepth", "1", "-delete"]).status().unwrap().success());
        crate::machines::copy_folder(&snapshot.data().join("state/."), &store);
    }
}

async fn cluster_with_durable_counters() -> Vec<Machine> {
    let mut nodes = founders();
    nodes.iter_mut().for_each(|node| node.settings = "durable_counter_dir = '.'".into());
    create(&mut nodes).await;
    nodes
}

/// A new node, which has been given its share of the shards.
async fn add(name: &str, members: &[Machine]) -> Machine {
    let mut added = newcomer(name, members);
    added.start();
    added.becomes_ready().await;
    added.order(&format!("cluster add {name} --at-once 4")).await.unwrap();
    added
}

/// Requires that no replica has been superseded, and that every node serves the live history and goes on with it.
pub async fn no_data_has_crossed(nodes: &[Machine]) {
    all_become_ready(nodes).await;
    for node in nodes {
        assert_eq!(node.count(1).await, 1, "{} has the fork's history", node.name);
    }
    assert_eq!(nodes[0].client().mark(1, 20).await.unwrap(), 2);
    eventually("all replicas are equal", async || nodes[0].order("verify").await.is_ok()).await;
}

/// Five nodes that run, and a sixth member that is off.
pub async fn cluster_and_spare() -> (Vec<Machine>, Machine) {
    let nodes = cluster().await;
    let mut spare = newcomer("us-east-2", &nodes);
    spare.start();
    spare.becomes_ready().await;
    for node in &nodes {
        let knows = async || node.order("cluster list").await.is_ok_and(|list| list.contains("us-east-2"));
        eventually("every node knows the spare", knows).await;
    }
    spare.kill().await;
    (nodes, spare)
}
