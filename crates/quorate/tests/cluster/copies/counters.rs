//! A durable counter goes with its volume to another machine, and leaves the counter in memory behind.

use std::fs;
use std::path::PathBuf;

use super::*;
use crate::machines::copy_folder;

const WAITS: &str = "2 answer, 2 in good standing";

fn durable_counter(node: &Machine) -> PathBuf {
    node.memory().with_file_name("quorate-by-hand-us-east-1.durable-counter")
}

/// Stops the node, and swaps one of its folders with that of its other machine. Its address stays.
async fn swap(node: &mut Machine, folder: fn(&Machine) -> PathBuf) {
    node.kill().await;
    let [here, there, between] = ["", "there", "between"].map(|it| folder(node).with_extension(it));
    fs::create_dir_all(&there).unwrap();
    for (from, to) in [(&here, &between), (&there, &here), (&between, &there)] {
        fs::rename(from, to).unwrap();
    }
}

/// The first node has lost its vote for the second write, and must not make a majority with the two that never had it.
async fn the_old_disk_stays_out(nodes: &mut [Machine]) {
    start(&mut nodes[3..]);
    nodes[0].start();
    assert!(ends_up_saying(&nodes[0], WAITS).await, "an old disk votes");
    start(&mut nodes[1..3]);
    all_become_ready(nodes).await;
    for node in nodes {
        assert_eq!(node.count(1).await, 2);
    }
}

/// Bug 3550.
#[tokio::test]
async fn the_counter_of_a_former_machine_passes_no_snapshot() {
    let mut nodes = cluster_with_durable_counters().await;
    swap(&mut nodes[0], Machine::memory).await;
    kill(&mut nodes[3..]).await;
    let snapshot = nodes[0].duplicate();
    nodes[0].start();
    mark(&nodes[0], 2).await;
    kill(&mut nodes).await;

    roll_back(&mut nodes[..1], &[snapshot]).await;
    fs::create_dir(nodes[0].memory()).unwrap();
    swap(&mut nodes[0], Machine::memory).await;
    the_old_disk_stays_out(&mut nodes).await;
}

/// Bugs 3551 and 4195.
#[tokio::test]
async fn a_folder_that_was_left_behind_does_not_vote_without_its_durable_counter() {
    let mut nodes = cluster_with_durable_counters().await;
    swap(&mut nodes[0], Machine::memory).await;
    kill(&mut nodes[3..]).await;
    copy_folder(&nodes[0].data(), &nodes[0].data().with_extension("there"));
    swap(&mut nodes[0], Machine::data).await;
    nodes[0].start();
    let has_waited_for_its_peers = ends_up_saying(&nodes[0], WAITS).await;
    start(&mut nodes[3..]);
    all_become_ready(&nodes).await;
    kill(&mut nodes[3..]).await;
    mark(&nodes[0], 2).await;
    kill(&mut nodes).await;

    swap(&mut nodes[0], Machine::memory).await;
    swap(&mut nodes[0], Machine::data).await;
    fs::remove_file(durable_counter(&nodes[0])).unwrap();
    the_old_disk_stays_out(&mut nodes).await;
    assert!(has_waited_for_its_peers, "the copy has not fenced its original");
}

/// Bug 3086.
#[tokio::test]
async fn peers_overrule_a_durable_counter_that_was_restored_with_the_data() {
    let mut nodes = cluster_with_durable_counters().await;
    nodes[0].kill().await;
    let (snapshot, counter) = (nodes[0].duplicate(), fs::read(durable_counter(&nodes[0])).unwrap());
    nodes[0].start();
    // The last two nodes save cursors that lie beyond the snapshot.
    for number in 1..=12 {
        let is_written = async || nodes[0].client().mark(2, number).await.is_ok();
        eventually("a write succeeds", is_written).await;
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    kill(&mut nodes[3..]).await;
    mark(&nodes[0], 2).await;
    kill(&mut nodes).await;

    roll_back(&mut nodes[..1], &[snapshot]).await;
    fs::write(durable_counter(&nodes[0]), counter).unwrap();
    the_old_disk_stays_out(&mut nodes).await;
}

/// Bug 4194.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_durable_counter_vouches_beside_a_dark_region_and_a_hung_disk() {
    use quorate_lab::Fault;
    use quorate_lab::Region::{EuEast, EuWest, UsEast, UsWest};

    let rig = crate::rig::Rig::with_few_shards().await;
    let (config, node) = (&rig.node(UsEast).config, || rig.name(UsEast));
    let setting = format!("durable_counter_dir = {:?}\n", rig.demo.dir());
    fs::write(config, setting + &fs::read_to_string(config).unwrap()).unwrap();
    rig.inject(Fault::Kill { node: node() }).await;
    rig.mend().await;
    rig.inject(Fault::Kill { node: rig.name(EuEast) }).await;
    rig.inject(Fault::Stall { node: rig.name(EuWest) }).await;
    eventually("three regions write", async || rig.client(UsWest).mark(1, 1).await.is_ok()).await;
    rig.inject(Fault::PowerOff { node: node() }).await;
    rig.inject(Fault::Start { node: node() }).await;
    eventually("they write again", async || rig.client(UsWest).mark(1, 2).await.is_ok()).await;
}
