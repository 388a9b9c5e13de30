//! An address is not an identity: nodes may move, and copies and retired nodes are kept out.

use std::time::Duration;

use nix::sys::signal::Signal;

use crate::machines::{
    Machine, all_become_ready, cluster, copy_folder, list_as_founders, new_host, newcomer,
};

const COPY: &str = "the cluster has refused this node: us-east-1 is already running at";
const RETIRED: &str = "the cluster has refused this node: eu-east-2 has been retired";

/// Copies of the machines' disks, on other machines. The originals are running again afterwards.
pub async fn snapshots(nodes: &mut [Machine]) -> Vec<Machine> {
    let mut copies = Vec::new();
    for node in nodes.iter_mut() {
        node.kill().await;
        copies.push(node.duplicate());
        node.start();
    }
    all_become_ready(nodes).await;
    copies
}

/// Fault 18. Two nodes swap their addresses, and the node that joined later is in nobody's file.
#[tokio::test]
async fn every_address_may_change_at_once() {
    let mut nodes = cluster().await;
    let mut added = newcomer("us-east-2", &nodes);
    added.start();
    added.becomes_ready().await;
    added.order("cluster add us-east-2 --at-once 4").await.unwrap();

    let old = [nodes[1].host, nodes[0].host];
    for node in nodes.iter_mut().chain([&mut added]) {
        node.power_off().await;
        node.host = new_host();
    }
    [nodes[0].host, nodes[1].host] = old;
    list_as_founders(&mut nodes);
    added.seeds = vec![nodes[4].peer()];
    nodes.push(added);
    nodes.iter_mut().for_each(Machine::start);
    all_become_ready(&nodes).await;
    for node in &nodes {
        assert_eq!(node.count(1).await, 1);
    }
}

/// Fault 20, with a copy that has the original's very file, one with an address of its own, and an empty one.
#[tokio::test]
async fn a_copy_is_told_why_it_is_refused_and_does_not_wait_for_the_original_to_stop() {
    let mut nodes = cluster().await;
    let mut copies = snapshots(&mut nodes[..1]).await;
    copies.extend([copies[0].duplicate(), newcomer("us-east-1", &nodes)]);
    copies[1].settings = format!("advertise = {:?}", copies[1].peer());
    for copy in &mut copies {
        copy.start();
        copy.complains(COPY).await;
    }
    for node in &mut nodes {
        node.kill().await;
        node.start();
        node.becomes_ready().await;
    }
    assert_eq!(nodes[0].client().mark(1, 2).await.unwrap(), 2);
    assert!(nodes[1].order("cluster list").await.unwrap().contains(&nodes[0].peer()));
    for copy in &copies {
        copy.complains(COPY).await;
    }
}

/// The old machine has no way to notice by itself, since it is where its folder last served.
#[tokio::test]
async fn peers_refuse_the_old_machine_of_a_node_that_has_moved() {
    let mut nodes = cluster().await;
    nodes[0].kill().await;
    let mut moved = nodes[0].duplicate();
    moved.settings = format!("advertise = {:?}", moved.peer());
    moved.start();
    moved.becomes_ready().await;
    assert_eq!(moved.client().mark(1, 2).await.unwrap(), 2);
    for node in &nodes[1..] {
        let knows = async || node.order("cluster list").await.unwrap().contains(&moved.peer());
        crate::rig::eventually("every peer knows the new address", knows).await;
    }

    nodes[0].start();
    nodes[0].complains(&format!("{COPY} {}", moved.peer())).await;
    assert_eq!(moved.count(1).await, 2);

    // Once the other has gone, it may return, and then it has what was written meanwhile.
    moved.kill().await;
    nodes[0].kill().await;
    nodes[0].start();
    nodes[0].becomes_ready().await;
    for node in &mut nodes[1..3] {
        node.kill().await;
    }
    assert_eq!(nodes[0].count(1).await, 2);
}

/// Starts a copy at an address of its own, and waits until these peers take it for the node.
pub async fn stand_in(copy: &mut Machine, peers: &[Machine]) {
    copy.settings = format!("advertise = {:?}", copy.peer());
    copy.start();
    for node in peers {
        let knows = async || node.order("cluster list").await.is_ok_and(|list| list.contains(&copy.peer()));
        crate::rig::eventually("its peers take the copy for the node", knows).await;
    }
}

/// Bug 6601. After a crash, it would otherwise give way to any process of its name at its old address.
#[tokio::test]
async fn a_moved_node_has_saved_its_place_once_it_is_ready() {
    let mut nodes = cluster().await;
    nodes[0].kill().await;
    let mut moved = nodes[0].duplicate();
    stand_in(&mut moved, &nodes[1..]).await;
    moved.becomes_ready().await;
    moved.kill().await;
    let home = moved.open_store().local("home").unwrap().unwrap();
    assert_eq!(postcard::take_from_bytes::<String>(&home).unwrap().0, moved.peer());
}

/// Every region has rebooted, so no shard can recover without this node.
#[tokio::test]
async fn an_original_that_a_clone_has_displaced_returns_when_the_clone_is_gone() {
    let mut nodes = cluster().await;
    let mut clone = snapshots(&mut nodes[..1]).await.remove(0);
    // A clone gives way if it finds its original where it was copied. This one always looks in vain.
    nodes[0].kill().await;
    nodes[0].host = new_host();
    list_as_founders(&mut nodes);
    nodes[0].start();
    nodes[0].becomes_ready().await;
    for mark in 2..20 {
        nodes[0].client().mark(1, mark).await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    for node in &mut nodes {
        node.power_off().await;
    }
    nodes[1..4].iter_mut().for_each(Machine::start);
    stand_in(&mut clone, &nodes[1..4]).await;
    nodes[0].start();
    nodes[0].complains(COPY).await;

    clone.kill().await;
    nodes[4].start();
    all_become_ready(&nodes).await;
    assert_eq!(nodes[0].count(1).await, 19);
}

#[tokio::test]
async fn an_old_machine_does_not_return_while_its_successor_may_have_the_last_copy() {
    let mut nodes = cluster().await;
    nodes[0].power_off().await;
    let mut moved = nodes[0].duplicate();
    stand_in(&mut moved, &nodes[1..]).await;
    moved.becomes_ready().await;
    nodes[0].start();
    nodes[0].complains(COPY).await;
    for node in &mut nodes[3..] {
        node.kill().await;
    }
    assert_eq!(moved.client().mark(1, 2).await.unwrap(), 2);
    moved.power_off().await;
    for node in &mut nodes[1..3] {
        node.wipe().await;
    }
    nodes[1..].iter_mut().for_each(Machine::start);
    nodes[0].complains("its disk may have the last copy").await;

    moved.start();
    all_become_ready(&nodes[1..]).await;
    assert_eq!(nodes[4].count(1).await, 2);
    // Now the others have everything.
    moved.kill().await;
    nodes[0].becomes_ready().await;
    assert_eq!(nodes[0].count(1).await, 2);
}

/// Fault 15.
#[tokio::test]
async fn restored_snapshots_of_all_nodes_stop_beside_the_live_cluster() {
    let mut nodes = cluster().await;
    let mut copies = snapshots(&mut nodes).await;
    list_as_founders(&mut copies);
    assert_eq!(nodes[0].client().mark(1, 2).await.unwrap(), 2);
    copies.iter_mut().for_each(Machine::start);
    for copy in &copies {
        copy.complains("is already running at").await;
    }
    nodes[0].power_off().await;
    nodes[0].start();
    assert_eq!(nodes[0].count(1).await, 2);
}

/// While the live nodes are silent, images of their volumes cannot be told from a cluster whose addresses have all changed.
/// Here their files even go on naming the live nodes, as seeds.
#[tokio::test]
async fn snapshots_that_formed_a_cluster_during_a_partition_stay_apart_afterwards() {
    let mut nodes = cluster().await;
    crate::copies::kill(&mut nodes).await;
    let mut copies = Vec::from_iter(nodes.iter().map(Machine::image));
    nodes.iter_mut().for_each(Machine::start);
    all_become_ready(&nodes).await;
    list_as_founders(&mut copies);
    assert_eq!(nodes[0].client().mark(1, 2).await.unwrap(), 2);
    nodes.iter().for_each(|node| node.signal(Signal::SIGSTOP));
    for copy in &mut copies {
        copy.seeds = nodes.iter().map(Machine::peer).collect();
        copy.start();
    }
    all_become_ready(&copies).await;
    for mark in 3..6 {
        copies[0].client().mark(1, mark).await.unwrap();
    }
    // With one of their own off, the copies keep searching, and so they keep calling the live nodes.
    copies[4].kill().await;
    nodes.iter().for_each(|node| node.signal(Signal::SIGCONT));

    for index in 0..nodes.len() {
        nodes[index].power_off().await;
        nodes[index].start();
        all_become_ready(&nodes).await;
        assert_eq!(nodes[index].count(1).await, 2);
    }
}

/// The old disk knows only earlier disks of its peers, and they know a later one of its own.
#[tokio::test]
async fn an_old_disk_is_not_taken_for_a_fork_after_wipes_and_moves() {
    let mut nodes = cluster().await;
    let old = snapshots(&mut nodes[..1]).await.remove(0);
    assert_eq!(nodes[0].client().mark(1, 2).await.unwrap(), 2);
    for index in 0..4 {
        nodes[index].wipe().await;
        if index >= 2 {
            nodes[index].host = new_host();
            list_as_founders(&mut nodes);
        }
        nodes[index].start();
        all_become_ready(&nodes).await;
    }
    nodes[0].wipe().await;
    copy_folder(&old.data(), &nodes[0].data());
    nodes[0].start();
    nodes[0].becomes_ready().await;
    assert_eq!(nodes[0].count(1).await, 2);
}

/// A cluster whose first node is off. A copy has stood in for it and is gone, and the second node has moved meanwhile.
/// Each of the two has a view of the other that looks like half of a fork.
async fn cluster_after_a_stand_in_and_a_move() -> Vec<Machine> {
    let mut nodes = cluster().await;
    // A node saves what it knows of its peers a few times a second.
    tokio::time::sleep(Duration::from_secs(1)).await;
    nodes[0].power_off().await;
    let mut copy = nodes[0].duplicate();
    stand_in(&mut copy, &nodes[1..]).await;
    copy.becomes_ready().await;
    nodes[1].kill().await;
    nodes[1].host = new_host();
    list_as_founders(&mut nodes);
    nodes[1].start();
    nodes[1].becomes_ready().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    copy.kill().await;
    nodes
}

#[tokio::test]
async fn a_node_that_returns_after_a_stand_in_recovers_from_a_peer_that_moved_meanwhile() {
    let mut nodes = cluster_after_a_stand_in_and_a_move().await;
    // This recovery needs all four peers.
    nodes[2].power_off().await;
    nodes[3].power_off().await;
    [0, 2, 3].into_iter().for_each(|index| nodes[index].start());
    all_become_ready(&nodes).await;
}

#[tokio::test]
async fn a_node_that_returns_after_a_stand_in_accepts_a_peer_that_moved_meanwhile() {
    let mut nodes = cluster_after_a_stand_in_and_a_move().await;
    let links = nodes[0].log().matches("link up peer=\"us-central-1\"").count();
    nodes[0].start();
    nodes[0].becomes_ready().await;
    let has_linked = async || nodes[0].log().matches("link up peer=\"us-central-1\"").count() > links;
    crate::rig::eventually("the two are linked", has_linked).await;
    // The two are now needed for a majority.
    nodes[2].kill().await;
    nodes[3].kill().await;
    assert_eq!(nodes[0].client().mark(1, 2).await.unwrap(), 2);
}

#[tokio::test]
async fn vouching_is_refused_for_a_folder_whose_copy_has_served_since() {
    let mut nodes = cluster().await;
    nodes[0].power_off().await;
    let mut copy = nodes[0].duplicate();
    stand_in(&mut copy, &nodes[1..]).await;
    copy.becomes_ready().await;
    copy.kill().await;
    for node in &mut nodes[1..3] {
        node.kill().await;
    }
    // The second start shows that the evidence is kept.
    for _ in 0..2 {
        nodes[0].start();
        nodes[0].complains("2 answer, 2 in good standing").await;
        assert!(nodes[0].order("vouch us-east-1").await.unwrap_err().contains("without this disk"));
        nodes[0].power_off().await;
    }
}

#[tokio::test]
async fn a_folder_is_refused_when_the_order_of_the_regions_has_changed() {
    let mut nodes = cluster().await;
    nodes[2].kill().await;
    nodes[2].regions.swap(0, 4);
    nodes[2].start();
    crate::rig::eventually("it refuses", async || nodes[2].log().contains("Correct the configuration")).await;
}

/// Fault 22.
#[tokio::test]
async fn vouching_is_refused_for_a_folder_that_has_moved_or_is_known_to_be_old() {
    let mut nodes = cluster().await;
    let mut moved = snapshots(&mut nodes[..1]).await.remove(0);
    assert_eq!(nodes[0].client().mark(1, 2).await.unwrap(), 2);
    for index in [0, 3, 4] {
        nodes[index].kill().await;
    }
    std::fs::remove_dir_all(nodes[0].data()).unwrap();
    copy_folder(&moved.data(), &nodes[0].data());
    // The second start shows that the evidence outlasts the counter.
    for _ in 0..2 {
        nodes[0].start();
        nodes[0].complains("is recovering").await;
        assert!(nodes[0].order("vouch us-east-1").await.unwrap_err().contains("freshness counter"));
        nodes[0].power_off().await;
    }

    moved.settings = format!("advertise = {:?}", moved.peer());
    moved.start();
    moved.complains("is recovering").await;
    assert!(moved.order("vouch us-east-1").await.unwrap_err().contains(&nodes[0].peer()));
}

/// Fault 34.
#[tokio::test]
async fn a_retired_node_is_cut_off_and_can_never_return() {
    let mut nodes = cluster().await;
    let mut spare = newcomer("eu-east-2", &nodes);
    spare.start();
    assert_eq!(spare.count(1).await, 1);
    spare.signal(Signal::SIGSTOP);
    crate::rig::eventually("every thread has stopped", async || spare.is_stopped()).await;
    let mut stale = spare.duplicate();
    nodes[0].order("cluster replace eu-east-2").await.unwrap();
    spare.signal(Signal::SIGCONT);
    spare.complains(RETIRED).await;
    assert!(spare.client().count(1).await.unwrap_err().message().contains("retired"));

    // The stale copy's own map says that it is a member, and the peers have been restarted since.
    for node in &mut nodes {
        let knows = async || node.order("cluster list").await.unwrap().contains("retired");
        crate::rig::eventually("every peer knows", knows).await;
        node.kill().await;
        node.start();
    }
    stale.start();
    stale.complains(RETIRED).await;
    for name in ["eu-east-2", "EU-EAST-2"] {
        spare.wipe().await;
        spare.name = name.into();
        spare.start();
        spare.complains(RETIRED).await;
    }

    // Once told, it needs nobody to tell it again.
    for node in nodes.iter_mut().chain([&mut stale]) {
        node.kill().await;
    }
    stale.start();
    stale.complains(RETIRED).await;
}
