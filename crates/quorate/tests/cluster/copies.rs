//! Copies of nodes, old disks and vouching: the guards against an operator's slips.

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
    eventually("a salvage ends", async || {
        let said = node.order("cluster salvage --accept-data-loss").await;
        said.is_ok() || said.is_err_and(|why| why.contains("nothing to salvage"))
    })
    .await;
}

/// Bug 256.
#[tokio::test]
async fn a_lost_disk_that_knows_later_incarnations_than_the_salvage_stays_out() {
    let mut nodes = cluster().await;
    assert_eq!(nodes[4].count(1).await, 1);
    nodes[4].kill().await;
    for index in [0, 1, 2, 3].repeat(3) {
        nodes[index].power_off().await;
        nodes[index].start();
        nodes[index].becomes_ready().await;
    }
    for number in 2..9 {
        mark(&nodes[0], number).await;
    }
    kill(&mut nodes[..4]).await;
    let lost_disk = nodes[0].duplicate();
    for node in &mut nodes[..4] {
        node.wipe().await;
    }
    start(&mut nodes);
    salvage(&nodes[4]).await;
    all_become_ready(&nodes).await;
    let count = nodes[4].count(1).await;

    nodes[0].put_back(&lost_disk).await;
    nodes[0].start();
    assert!(ends_up_saying(&nodes[0], "from before a salvage").await);
    assert_eq!(nodes[1].count(1).await, count);
}

/// The fifth node is replaced while it is off. Then all disks that know of that are lost, so that only its own is left.
/// Returns the nodes, of which the last was the heir, and a lost disk of the first.
async fn lose_a_retirement() -> (Vec<Machine>, Machine) {
    lose_a_retirement_in(cluster_with_an_heir().await).await
}

async fn cluster_with_an_heir() -> Vec<Machine> {
    let mut nodes = cluster().await;
    assert_eq!(nodes[4].count(1).await, 1);
    nodes.push(newcomer("eu-east-2", &nodes));
    nodes[5].start();
    let knows_heir = async || nodes[4].order("cluster list").await.is_ok_and(|it| it.contains("eu-east-2"));
    eventually("the heir has joined", knows_heir).await;
    nodes
}

async fn lose_a_retirement_in(mut nodes: Vec<Machine>) -> (Vec<Machine>, Machine) {
    nodes[4].kill().await;
    let replace = async || nodes[0].order("cluster replace eu-east-1 --with eu-east-2").await.is_ok();
    eventually("the node is replaced", replace).await;
    kill(&mut nodes).await;
    let lost_disk = nodes[0].duplicate();
    for index in [0, 1, 2, 3, 5] {
        nodes[index].wipe().await;
    }
    start(&mut nodes);
    (nodes, lost_disk)
}

/// Puts the lost disk back, and requires that the node whose retirement it remembers goes on serving.
async fn assert_that_it_retires_nobody(nodes: &mut [Machine], lost_disk: &Machine) {
    let count = nodes[4].count(1).await;
    nodes[0].put_back(lost_disk).await;
    nodes[0].start();
    assert!(ends_up_saying(&nodes[0], "from before a salvage").await);
    // The node dials the lost disk again as it starts, and is not ready before it has tried each region.
    nodes[4].kill().await;
    nodes[4].start();
    assert!(!ends_up_saying(&nodes[4], REFUSED).await, "the lost disk has retired a node");
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(!ends_up_saying(&nodes[4], REFUSED).await, "the lost disk has retired a node");
    assert_eq!(nodes[4].count(1).await, count);
}

async fn has_passed_the_lost_maps(node: &Machine) -> bool {
    let listed = node.order("cluster list --json").await;
    listed.is_ok_and(|it| serde_json::from_str::<Progress>(&it).unwrap().version > 1_000_000)
}

/// Bug 850.
#[tokio::test]
async fn a_lost_disk_does_not_retire_the_node_that_a_shard_was_salvaged_from() {
    let (mut nodes, lost_disk) = lose_a_retirement().await;
    salvage(&nodes[4]).await;
    all_become_ready(&nodes).await;
    eventually("the map is written back", async || has_passed_the_lost_maps(&nodes[4]).await).await;
    assert_that_it_retires_nobody(&mut nodes, &lost_disk).await;
}

/// Bug 851. The node that takes the order holds no shard, so the salvage goes on without it.
#[tokio::test]
async fn a_lost_disks_map_stays_out_although_the_node_that_took_the_salvage_order_was_killed() {
    let (mut nodes, lost_disk) = lose_a_retirement().await;
    let is_lost =
        async || nodes[5].order("cluster salvage").await.is_ok_and(|it| it.contains("Lost: shards 0-3."));
    eventually("all shards are lost", is_lost).await;
    nodes[5].order("cluster salvage --accept-data-loss --no-wait").await.unwrap();
    nodes[5].kill().await;
    all_become_ready(&nodes[..5]).await;
    eventually("the map is written back", async || has_passed_the_lost_maps(&nodes[4]).await).await;
    assert_that_it_retires_nobody(&mut nodes, &lost_disk).await;
}

/// Bug 854. The first founder is the one that an empty node asks first.
#[tokio::test]
async fn an_empty_node_does_not_take_the_map_of_a_lost_disk() {
    let (mut nodes, lost_disk) = lose_a_retirement().await;
    salvage(&nodes[4]).await;
    all_become_ready(&nodes).await;
    eventually("the map is written back", async || has_passed_the_lost_maps(&nodes[4]).await).await;
    nodes[0].put_back(&lost_disk).await;
    nodes[0].start();
    nodes[0].complains("from before a salvage").await;
    nodes[1].wipe().await;
    nodes[1].start();
    eventually("it has the present map", async || has_passed_the_lost_maps(&nodes[1]).await).await;
    nodes[1].becomes_ready().await;
}

/// Bug 855. The moment between the end of a salvage and the change of the map is too short to aim at. So the survivor
/// and a spare are given back the map that they had then, and the nodes that have the new one are kept off.
#[tokio::test]
async fn a_lost_disks_map_stays_out_from_the_moment_that_a_salvage_has_ended() {
    let (mut nodes, lost_disk) = lose_a_retirement().await;
    nodes[4].kill().await;
    let old_map = nodes[4].open_store().local("map").unwrap().unwrap();
    nodes[4].start();
    eventually("the spare has joined", async || nodes[5].order("cluster list").await.is_ok()).await;
    salvage(&nodes[4]).await;
    all_become_ready(&nodes).await;
    let count = nodes[4].count(1).await;
    kill(&mut nodes).await;
    nodes[4..].iter().for_each(|node| node.open_store().set_local("map", &old_map).unwrap());

    nodes[0].put_back(&lost_disk).await;
    nodes[0].start();
    start(&mut nodes[4..]);
    tokio::time::sleep(Duration::from_secs(6)).await;
    start(&mut nodes[1..4]);
    assert!(!ends_up_saying(&nodes[4], REFUSED).await, "the lost disk has retired a node");
    for node in &nodes[1..] {
        eventually("it has the present map", async || has_passed_the_lost_maps(node).await).await;
        assert_eq!(node.count(1).await, count);
    }
}

/// Bug 960.
#[tokio::test]
async fn a_lost_disks_map_stays_out_although_the_survivor_missed_the_map_of_an_earlier_salvage() {
    salvage_twice(0, 4).await;
}

/// Bug 1016. The first salvage goes to the version that clocks in the year 2112 would give it.
#[tokio::test]
async fn a_lost_disks_map_stays_out_although_the_clocks_were_ahead_at_an_earlier_salvage() {
    salvage_twice(1 << 52, 1).await;
}

/// Bug 1016. The lost disk is given the highest version, and then the epoch of a salvage that the survivor knows nothing of.
#[tokio::test]
async fn a_lost_disks_map_stays_out_whatever_its_version() {
    let (mut nodes, lost_disk) = lose_a_retirement().await;
    salvage(&nodes[4]).await;
    all_become_ready(&nodes).await;
    for epoch in [None, Some(Epoch::Salvaged(7))] {
        let store = lost_disk.open_store();
        let mut map =
            ClusterMap::decode(&store.local("map").unwrap().unwrap(), nodes[0].shape.0 as _).unwrap();
        map.version += 1 << 52;
        epoch.into_iter().for_each(|epoch| map.epochs.begin(epoch));
        store.set_local("map", &map.encode()).unwrap();
        drop(store);
        assert_that_it_retires_nobody(&mut nodes, &lost_disk).await;
    }
}

/// The first salvage begins so many versions further on, and the survivor is then given back the map that it had before.
/// The node with that index takes the second order.
async fn salvage_twice(further: u64, taker: usize) {
    let mut nodes = cluster_with_an_heir().await;
    kill(&mut nodes[..5]).await;
    let old_map = nodes[4].open_store().local("map").unwrap().unwrap();
    let mut map = ClusterMap::decode(&old_map, nodes[4].shape.0 as _).unwrap();
    map.version += further;
    nodes[4].open_store().set_local("map", &map.encode()).unwrap();
    for node in &mut nodes[..4] {
        node.wipe().await;
    }
    start(&mut nodes[..5]);
    salvage(&nodes[4]).await;
    all_become_ready(&nodes).await;
    eventually("the map is written back", async || has_passed_the_lost_maps(&nodes[0]).await).await;
    nodes[4].kill().await;
    nodes[4].open_store().set_local("map", &old_map).unwrap();

    let (mut nodes, lost_disk) = lose_a_retirement_in(nodes).await;
    salvage(&nodes[taker]).await;
    all_become_ready(&nodes).await;
    eventually("an order is taken", async || nodes[4].order("cluster rebalance").await.is_ok()).await;
    assert_that_it_retires_nobody(&mut nodes, &lost_disk).await;
}

/// Bug 855. A salvage that has not ended gives up no map. The fifth node is given the record that the order would have left.
#[tokio::test]
async fn a_node_takes_newer_maps_after_a_salvage_that_did_not_end() {
    let mut nodes = replace_behind_the_fifth_nodes_back(&[2, 3]).await;
    nodes[4].open_store().set_local(ORDER_TO_SALVAGE.0, ORDER_TO_SALVAGE.1).unwrap();
    kill(&mut nodes[..2]).await;
    nodes[4].start();
    let knows = async || nodes[4].order("cluster list").await.is_ok_and(|list| list.contains(&nodes[3].name));
    eventually("it has the present map", knows).await;
    eventually("it takes an order", async || nodes[4].order("cluster rebalance").await.is_ok()).await;
    mark(&nodes[4], 3).await;
}

/// Prepares the records that five nodes have at the end of a salvage. Only the last was told of it, and the others' maps have
/// a join that the salvage gave up. All five then try to write their maps back.
async fn assert_that_only_a_map_that_was_kept_is_written_back(mut nodes: Vec<Machine>) {
    kill(&mut nodes).await;
    for (index, node) in nodes.iter().enumerate() {
        let (shards, partitions) = (node.shape.0 as _, node.shape.1 as _);
        let (store, saved) =
            Store::open(&node.data(), &Options { shards, partitions, cache_bytes: 8 << 20 }).unwrap();
        for (partition, mut saved) in (0..).map(Partition).zip(saved) {
            let records = saved.replicas.drain(..).map(|(shard, mut replica)| {
                replica.salvage = Some(Salvage { number: 1, name: 1 });
                Record::Replica(shard, replica.into())
            });
            store.append(partition, Batch { records: records.collect(), stamp: saved.stamp });
        }
        store.sync().unwrap();
        let mut map = ClusterMap::decode(&store.local("map").unwrap().unwrap(), shards).unwrap();
        if index < 4 {
            map.enrol("eu-west-2", RegionId::new(3), &format!("{}:1", new_host())).unwrap();
            map.version = 9;
        } else {
            store.set_local(ORDER_TO_SALVAGE.0, ORDER_TO_SALVAGE.1).unwrap();
        }
        store.set_local("map", &map.encode()).unwrap();
    }
    start(&mut nodes[4..]);
    nodes[4].complains("majority").await;
    start(&mut nodes[..4]);
    for node in &nodes {
        eventually("an order is taken", async || node.order("cluster rebalance").await.is_ok()).await;
        assert!(has_passed_the_lost_maps(node).await);
        let listed = node.order("cluster list").await.unwrap();
        assert!(!listed.contains("eu-west-2"), "a map that was given up is written back");
    }
}

/// Bug 855.
#[tokio::test]
async fn a_map_that_was_given_up_is_not_written_over_an_older_one() {
    let (nodes, _spare) = cluster_and_spare().await;
    assert_that_only_a_map_that_was_kept_is_written_back(nodes).await;
}

/// Bug 858.
#[tokio::test]
async fn a_map_that_was_given_up_is_not_written_to_a_shard_that_has_none() {
    assert_that_only_a_map_that_was_kept_is_written_back(cluster().await).await;
}

/// Bug 857. The first founder is the one that an empty node asks first.
#[tokio::test]
async fn an_empty_node_is_not_retired_by_a_lost_disk() {
    let (mut nodes, lost_disk) = lose_a_retirement().await;
    salvage(&nodes[4]).await;
    all_become_ready(&nodes).await;
    eventually("the map is written back", async || has_passed_the_lost_maps(&nodes[1]).await).await;
    nodes[0].put_back(&lost_disk).await;
    nodes[0].start();
    nodes[0].complains("from before a salvage").await;
    nodes[4].wipe().await;
    nodes[4].start();
    assert!(!ends_up_saying(&nodes[4], REFUSED).await, "the lost disk has retired a node");
}

/// A spare is off during a salvage, and has the only map that is left in which a further node has joined.
async fn miss_a_salvage_with_the_only_later_map() -> (Vec<Machine>, Machine) {
    let (mut nodes, mut spare) = cluster_and_spare().await;
    assert_eq!(nodes[4].count(1).await, 1);
    nodes[4].kill().await;
    let mut joiner = newcomer("eu-west-2", &nodes[..4]);
    spare.start();
    joiner.start();
    let knows = async || spare.order("cluster list").await.is_ok_and(|list| list.contains("eu-west-2"));
    eventually("the spare knows the new node", knows).await;
    joiner.kill().await;
    spare.kill().await;
    for node in &mut nodes[..4] {
        node.wipe().await;
    }
    start(&mut nodes);
    salvage(&nodes[4]).await;
    for node in &nodes {
        eventually("the map is written back", async || has_passed_the_lost_maps(node).await).await;
    }
    spare.start();
    (nodes, spare)
}

/// Bug 856.
#[tokio::test]
async fn a_node_that_alone_knew_of_a_join_follows_the_map_after_a_salvage() {
    let (_nodes, spare) = miss_a_salvage_with_the_only_later_map().await;
    eventually("it has the present map", async || has_passed_the_lost_maps(&spare).await).await;
    assert!(!spare.order("cluster list").await.unwrap().contains("eu-west-2"));
    assert_eq!(spare.count(1).await, 1);
}

/// The fifth node is off while each of these nodes is lost and replaced, and while tally 1 gets a count of 2.
/// The heirs take their places in the list. No file of a founder names them.
async fn replace_behind_the_fifth_nodes_back(lost: &[usize]) -> Vec<Machine> {
    let mut nodes = cluster().await;
    assert_eq!(nodes[4].count(1).await, 1);
    nodes[4].kill().await;
    for &index in lost {
        let mut heir = newcomer(&nodes[index].name.replace("-1", "-2"), &nodes[..2]);
        heir.start();
        heir.becomes_ready().await;
        nodes[index].kill().await;
        let order = format!("cluster replace {} --with {}", nodes[index].name, heir.name);
        eventually("the node is replaced", async || nodes[0].order(&order).await.is_ok()).await;
        nodes[index] = heir;
    }
    mark(&nodes[0], 2).await;
    nodes
}

/// Bug 853.
#[tokio::test]
async fn a_salvage_uses_the_disk_of_a_node_that_the_other_survivor_has_never_heard_of() {
    let mut nodes = replace_behind_the_fifth_nodes_back(&[2]).await;
    let count = nodes[2].count(1).await;
    for index in [0, 1, 3] {
        nodes[index].wipe().await;
    }
    for index in [0, 1, 3, 4] {
        nodes[index].start();
    }
    salvage(&nodes[4]).await;
    all_become_ready(&nodes).await;
    assert_eq!(nodes[4].count(1).await, count);
}

/// Bug 853.
#[tokio::test]
async fn three_regions_serve_although_one_has_missed_the_replacement_of_both_others() {
    let mut nodes = replace_behind_the_fifth_nodes_back(&[2, 3]).await;
    let count = nodes[2].count(1).await;
    kill(&mut nodes[..2]).await;
    nodes[4].start();
    assert_eq!(nodes[4].count(1).await, count);
    mark(&nodes[4], 3).await;
}

/// Bug 268. The salvage gives up every increment of the counter.
#[tokio::test]
async fn no_id_is_allocated_again_after_a_salvage() {
    let mut nodes = cluster().await;
    let mut ids = Vec::new();
    let mut allocate = async |node: &Machine| {
        let is_new = async || node.client().allocate_id().await.map(|id| ids.push(id)).is_ok();
        eventually("an id is allocated", is_new).await;
    };
    kill(&mut nodes[3..]).await;
    allocate(&nodes[0]).await;
    kill(&mut nodes[..3]).await;
    for node in &mut nodes[..3] {
        node.wipe().await;
    }
    start(&mut nodes);
    salvage(&nodes[4]).await;
    allocate(&nodes[4]).await;
    assert_ne!(ids[0], ids[1]);
}

/// Bug 257.
#[tokio::test]
async fn the_old_machines_of_three_nodes_that_have_moved_are_refused() {
    let mut nodes = cluster().await;
    kill(&mut nodes[..3]).await;
    let mut old = move_three(&mut nodes, Machine::image).await;
    start(&mut old);
    for machine in &old {
        machine.complains(REFUSED).await;
    }
    assert!(nodes[0].count(1).await >= 2);
}

/// Bug 270. One live node has got an empty disk, and another has moved, since the snapshots were started.
#[tokio::test]
async fn a_cluster_of_snapshots_stays_apart_from_live_nodes_that_were_wiped_or_have_moved() {
    with_copies_and_images(async |copy| {
        let mut nodes = cluster().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
        for (index, is_wiped) in [(1, true), (2, false)] {
            all_become_ready(&nodes).await;
            if is_wiped {
                nodes[index].wipe().await;
            } else {
                nodes[index].kill().await;
                nodes[index].host = new_host();
                list_as_founders(&mut nodes);
            }
            nodes[index].start();
        }
        all_become_ready(&nodes).await;
        nodes[0].kill().await;
        for index in [1, 2] {
            copies[0].seeds = vec![nodes[index].peer()];
            copies[0].start();
            copies[0].complains(FORKED).await;
            copies[0].kill().await;
        }
        nodes[0].start();
        all_become_ready(&nodes).await;
        assert_eq!(nodes[0].count(1).await, 1);
    })
    .await
}

/// Bug 265. The node learns of its double while it runs, and is then restarted.
#[tokio::test]
async fn a_restart_does_not_let_anybody_vouch_for_a_disk_that_was_displaced() {
    let mut nodes = cluster().await;
    nodes[0].signal(Signal::SIGSTOP);
    let mut double = newcomer("us-east-1", &nodes[1..]);
    stand_in(&mut double, &nodes[1..]).await;
    double.becomes_ready().await;
    mark(&double, 2).await;
    double.wipe().await;
    kill(&mut nodes[1..3]).await;
    nodes[0].signal(Signal::SIGCONT);
    nodes[0].complains("2 answer, 2 in good standing").await;

    nodes[0].kill().await;
    nodes[0].start();
    nodes[0].complains("2 answer, 2 in good standing").await;
    let said = nodes[0].order("vouch us-east-1").await;
    assert!(said.as_ref().is_err_and(|why| why.contains("without this disk")), "{said:?}");
}

/// Bug 259.
#[tokio::test]
async fn vouching_is_refused_for_a_moved_folder_of_a_node_that_is_being_drained() {
    let mut nodes = cluster().await;
    let mut heir = newcomer("us-east-2", &nodes);
    heir.start();
    heir.becomes_ready().await;
    kill(&mut nodes[3..]).await;
    for order in ["cluster add us-east-2 --no-wait", "cluster drain us-east-1 --no-wait"] {
        eventually("the order is taken", async || nodes[0].order(order).await.is_ok()).await;
    }
    heir.kill().await;
    nodes[0].kill().await;
    let mut moved = nodes[0].duplicate();
    stand_in(&mut moved, &nodes[1..3]).await;
    moved.becomes_ready().await;
    // A folder that takes its place for its home does so within a few of these.
    for _ in 0..50 {
        let said = moved.order("vouch us-east-1").await;
        assert!(said.as_ref().is_err_and(|why| why.contains("last served at")), "{said:?}");
    }
}

/// Snapshots of three nodes, which have since acknowledged a write that the other two lack. All five are stopped.
async fn snapshots_that_lack_a_write(nodes: &mut [Machine]) -> Vec<Machine> {
    let copies = snapshots(&mut nodes[..3]).await;
    kill(&mut nodes[3..]).await;
    mark(&nodes[0], 2).await;
    kill(nodes).await;
    copies
}

async fn start_on(nodes: &mut [Machine], copies: &[Machine]) {
    for (node, copy) in nodes.iter_mut().zip(copies) {
        node.put_back(copy).await;
        node.start();
    }
}

/// Bugs 180 and 258.
#[tokio::test]
async fn snapshots_that_are_put_back_a_second_time_are_still_proved_old() {
    let mut nodes = cluster().await;
    let copies = snapshots_that_lack_a_write(&mut nodes).await;
    start(&mut nodes[3..]);
    for _ in 0..2 {
        kill(&mut nodes[..3]).await;
        start_on(&mut nodes, &copies).await;
        for node in &nodes[..3] {
            assert!(ends_up_saying(node, LOST).await);
        }
    }
}

/// Returns whether three nodes notice that their volumes have been rolled back during a reboot. Their folders stay the very same.
async fn a_rollback_with_a_reboot_is_noticed(mut nodes: Vec<Machine>, do_all_go_on: bool) -> bool {
    kill(&mut nodes).await;
    let snapshots = Vec::from_iter(nodes[..3].iter().map(Machine::duplicate));
    start(&mut nodes[..3]);
    if do_all_go_on {
        start(&mut nodes[3..]);
        all_become_ready(&nodes).await;
        for node in &nodes {
            mark(node, 2).await;
        }
        // This is long enough for the survivors to save their cursors.
        tokio::time::sleep(Duration::from_secs(3)).await;
        mark(&nodes[4], 3).await;
        kill(&mut nodes[3..]).await;
    }
    mark(&nodes[0], 4).await;
    roll_back(&mut nodes[..3], &snapshots).await;
    start(&mut nodes);
    ends_up_saying(&nodes[0], LOST).await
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

/// Returns whether the first nodes serve again after a reboot, while the last ones are off.
async fn a_reboot_needs_no_operator(mut nodes: Vec<Machine>, rebooted: usize, off: usize) -> bool {
    kill(&mut nodes[5 - off..]).await;
    mark(&nodes[2], 2).await;
    power_off(&mut nodes[..rebooted]).await;
    start(&mut nodes[..rebooted]);
    !ends_up_saying(&nodes[0], &format!("{} answer, 2 in good standing", 4 - off)).await
}

/// Bug 130. A snapshot from the moment of the stop has the mark of an orderly stop too.
#[tokio::test]
async fn orderly_reboots_beside_a_dark_region_need_no_operator_and_let_no_snapshot_in() {
    let mut nodes = cluster().await;
    nodes[4].kill().await;
    for node in &mut nodes[..2] {
        node.shut_down().await;
    }
    let snapshot = nodes[1].duplicate();
    start(&mut nodes[..2]);
    all_become_ready(&nodes[..4]).await;
    mark(&nodes[1], 2).await;

    power_off(&mut nodes[..2]).await;
    nodes[1].put_back(&snapshot).await;
    nodes[1].start();
    assert!(ends_up_saying(&nodes[1], "2 answer, 2 in good standing").await);
}

/// Bug 261.
#[tokio::test]
async fn an_announced_reboot_beside_two_dark_regions_needs_no_operator_and_lets_no_snapshot_in() {
    let mut nodes = cluster().await;
    kill(&mut nodes[3..]).await;
    nodes[0].shut_down_with_notice().await;
    let snapshot = nodes[0].duplicate();
    nodes[0].start();
    assert!(!ends_up_saying(&nodes[0], "2 answer, 2 in good standing").await, "three regions wait");
    mark(&nodes[0], 2).await;

    roll_back(&mut nodes[..1], &[snapshot]).await;
    nodes[0].start();
    assert!(ends_up_saying(&nodes[0], "2 answer, 2 in good standing").await);
}

async fn cluster_with_durable_counters() -> Vec<Machine> {
    let mut nodes = founders();
    nodes.iter_mut().for_each(|node| node.settings = "durable_counter_dir = '.'".into());
    create(&mut nodes).await;
    nodes
}

/// Bugs 130 and 261.
#[tokio::test]
async fn with_durable_counters_a_reboot_beside_dark_regions_needs_no_operator() {
    assert!(a_reboot_needs_no_operator(cluster_with_durable_counters().await, 2, 2).await);
}

/// Bug 262.
#[tokio::test]
async fn with_durable_counters_a_rollback_with_a_reboot_is_noticed() {
    assert!(a_rollback_with_a_reboot_is_noticed(cluster_with_durable_counters().await, false).await);
}

#[tokio::test]
#[should_panic(expected = "known issue 130:")]
async fn known_issue_130_two_power_cuts_beside_a_dark_region_need_no_operator() {
    assert!(a_reboot_needs_no_operator(cluster().await, 2, 1).await, "known issue 130: four regions wait");
}

#[tokio::test]
#[should_panic(expected = "known issue 261:")]
async fn known_issue_261_a_power_cut_beside_two_dark_regions_needs_no_operator() {
    assert!(a_reboot_needs_no_operator(cluster().await, 1, 2).await, "known issue 261: three regions wait");
}

/// Bug 262.
#[tokio::test]
async fn three_rollbacks_in_place_are_noticed_if_a_survivor_has_seen_past_them() {
    assert!(a_rollback_with_a_reboot_is_noticed(cluster().await, true).await);
}

/// Bug 1760. The survivors have saved a later cursor only in the shard that was written.
#[tokio::test]
async fn a_rollback_that_shows_in_one_shard_stops_them_all() {
    let mut nodes = cluster().await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    signal(&nodes, Signal::SIGSTOP);
    let snapshots = Vec::from_iter(nodes[..3].iter().map(Machine::duplicate));
    signal(&nodes, Signal::SIGCONT);
    for number in 1..=12 {
        mark(&nodes[number % 5], number as i64).await;
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    power_off(&mut nodes[3..]).await;
    roll_back(&mut nodes[..3], &snapshots).await;
    start(&mut nodes);
    assert!(ends_up_saying(&nodes[0], LOST).await);
    // By now a shard that has overlooked the rollback serves.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let said = nodes[0].order("cluster salvage").await.unwrap();
    assert!(said.contains("Lost: shards 0-3."), "{said}");
    salvage(&nodes[0]).await;
    all_become_ready(&nodes).await;
}

/// Bug 1762. The first region has two nodes, so only half of the shards lose three disks. The others recover, and then lose one.
#[tokio::test]
async fn a_proof_of_a_rollback_does_not_count_against_shards_that_have_recovered_from_it() {
    let mut nodes = cluster().await;
    let added = add("us-east-2", &nodes).await;
    nodes.push(added);
    signal(&nodes, Signal::SIGSTOP);
    let snapshots = Vec::from_iter(nodes[3..].iter().map(Machine::duplicate));
    signal(&nodes, Signal::SIGCONT);
    for group in 2..26 {
        nodes[0].client().mark(group, 1).await.unwrap();
        tokio::time::sleep(Duration::from_millis(125)).await;
    }
    roll_back(&mut nodes[3..], &snapshots).await;
    start(&mut nodes[3..]);
    // A node names the first shard that waits.
    let only_half_wait = "shard 2 is recovering: a disk with the data";
    nodes[3].complains(only_half_wait).await;
    nodes[4].complains(only_half_wait).await;

    power_off(&mut nodes[2..5]).await;
    let copy = nodes[2].duplicate();
    nodes[2].put_back(&copy).await;
    start(&mut nodes[2..5]);
    nodes[2].complains(only_half_wait).await;
}

#[tokio::test]
#[should_panic(expected = "known issue 262:")]
async fn known_issue_262_three_rollbacks_in_place_that_no_survivor_has_seen_past_are_noticed() {
    let is_noticed = a_rollback_with_a_reboot_is_noticed(cluster().await, false).await;
    assert!(is_noticed, "known issue 262: the nodes recover without the write");
}

/// Bug 460. The two regions that saw the node stop are lost.
#[tokio::test]
async fn a_restart_needs_no_witness_of_a_single_stop() {
    let mut nodes = cluster().await;
    kill(&mut nodes[3..]).await;
    nodes[0].stop().await;
    kill(&mut nodes[1..3]).await;
    start(&mut nodes[3..]);
    nodes[0].start();
    mark(&nodes[0], 2).await;
}

/// Returns whether the second of two nodes that were stopped beside a dark region serves with the first and that region.
async fn the_second_of_two_stopped_nodes_needs_no_witness(mut nodes: Vec<Machine>) -> bool {
    nodes[4].kill().await;
    for node in &mut nodes[..2] {
        node.stop().await;
    }
    kill(&mut nodes[2..4]).await;
    for index in [0, 1, 4] {
        nodes[index].start();
    }
    !ends_up_saying(&nodes[1], "2 answer, 2 in good standing").await
}

/// Bug 460.
#[tokio::test]
async fn with_durable_counters_the_second_of_two_stopped_nodes_needs_no_witness() {
    assert!(the_second_of_two_stopped_nodes_needs_no_witness(cluster_with_durable_counters().await).await);
}

#[tokio::test]
#[should_panic(expected = "known issue 460:")]
async fn known_issue_460_the_second_of_two_stopped_nodes_needs_no_witness() {
    assert!(
        the_second_of_two_stopped_nodes_needs_no_witness(cluster().await).await,
        "known issue 460: it waits"
    );
}

/// The first node is off while the next ones move, and while a clone stands in for it. Then it is started again.
async fn return_after_a_clone_and_moves(moved: usize, are_rebooted: bool, copy: Copier) -> Vec<Machine> {
    let mut nodes = cluster().await;
    // A node that joins saves the places of its peers before it is ready.
    nodes[0].wipe().await;
    nodes[0].start();
    all_become_ready(&nodes).await;
    kill(&mut nodes).await;
    for node in &mut nodes[1..=moved] {
        node.host = new_host();
        if are_rebooted {
            node.power_off().await;
        }
    }
    list_as_founders(&mut nodes);
    let mut clone = copy(&nodes[0]);
    start(&mut nodes[1..]);
    stand_in(&mut clone, &nodes[1..]).await;
    clone.becomes_ready().await;
    all_become_ready(&nodes[1..]).await;
    mark(&clone, 2).await;
    // A node learns the clone's place only by calling it, which it does when it starts.
    kill(&mut nodes[1..]).await;
    start(&mut nodes[1..]);
    all_become_ready(&nodes[1..]).await;
    for node in &nodes[1..] {
        mark(node, 2).await;
    }
    clone.kill().await;
    nodes[0].start();
    nodes
}

/// Bug 462.
#[tokio::test]
async fn a_node_returns_after_its_clone_although_all_the_others_have_new_addresses() {
    let nodes = return_after_a_clone_and_moves(4, false, Machine::duplicate).await;
    all_become_ready(&nodes).await;
    assert!(nodes[0].count(1).await >= 2);
}

/// Bug 462.
#[tokio::test]
async fn a_node_returns_after_its_clone_although_three_others_have_new_machines() {
    let nodes = return_after_a_clone_and_moves(3, true, Machine::duplicate).await;
    all_become_ready(&nodes).await;
    assert!(nodes[0].count(1).await >= 2);
}

/// Bug 513. A node that stands by has no peer port, so the others cannot tell it where they have gone.
#[tokio::test]
async fn a_node_that_stands_by_finds_the_others_once_its_file_has_their_new_addresses() {
    let mut nodes = cluster().await;
    nodes[0].kill().await;
    let mut clone = nodes[0].duplicate();
    stand_in(&mut clone, &nodes[1..]).await;
    clone.becomes_ready().await;
    nodes[0].start();
    nodes[0].complains(REFUSED).await;
    kill(&mut nodes[1..]).await;
    clone.kill().await;
    nodes[1..].iter_mut().for_each(|node| node.host = new_host());
    list_as_founders(&mut nodes);
    nodes[0].write_config();
    start(&mut nodes[1..]);
    all_become_ready(&nodes).await;
}

/// Bug 462.
#[tokio::test]
async fn a_node_returns_after_its_clone_although_all_the_others_have_new_machines() {
    let nodes = return_after_a_clone_and_moves(4, true, Machine::duplicate).await;
    all_become_ready(&nodes).await;
    assert!(nodes[0].count(1).await >= 2);
}

#[tokio::test]
#[should_panic(expected = "known issue 462:")]
async fn known_issue_462_a_node_returns_after_its_image_although_all_the_others_have_new_machines() {
    let nodes = return_after_a_clone_and_moves(4, true, Machine::image).await;
    assert!(!stays_out(&nodes[0]).await, "known issue 462: it is taken for a fork");
}

/// Makes each of these nodes call all the members, which is the only way in which it learns their places.
async fn call_everybody(nodes: &[Machine]) {
    for node in nodes {
        let all_answer = async || node.status_table().await.is_some_and(|said| !said.contains("silent"));
        eventually("all nodes answer", all_answer).await;
    }
}

/// All five nodes move with a reboot, and move back. The first is then started on a disk from before the moves.
async fn return_on_a_disk_from_before_all_moved(is_in_place: bool) -> Vec<Machine> {
    let mut nodes = cluster().await;
    // A node that joins saves the places of its peers before it is ready.
    nodes[0].wipe().await;
    nodes[0].start();
    all_become_ready(&nodes).await;
    power_off(&mut nodes).await;
    let old_disk = nodes[0].duplicate();
    let homes = Vec::from_iter(nodes.iter().map(|node| node.host));
    for hosts in [Vec::from_iter(homes.iter().map(|_| new_host())), homes] {
        kill(&mut nodes).await;
        nodes.iter_mut().zip(hosts).for_each(|(node, host)| node.host = host);
        list_as_founders(&mut nodes);
        start(&mut nodes);
        all_become_ready(&nodes).await;
        for node in &nodes {
            mark(node, 2).await;
        }
    }
    match is_in_place {
        true => roll_back(&mut nodes[..1], &[old_disk]).await,
        false => nodes[0].put_back(&old_disk).await,
    }
    nodes[0].start();
    nodes
}

#[tokio::test]
#[should_panic(expected = "known issue 610:")]
async fn known_issue_610_a_node_recovers_on_a_volume_that_is_rolled_back_to_before_all_moved() {
    let nodes = return_on_a_disk_from_before_all_moved(true).await;
    assert!(!stays_out(&nodes[0]).await, "known issue 610: it is taken for a fork");
}

/// Bug 610.
#[tokio::test]
async fn a_node_recovers_on_a_disk_from_before_all_moved() {
    let nodes = return_on_a_disk_from_before_all_moved(false).await;
    all_become_ready(&nodes).await;
    assert!(nodes[0].count(1).await >= 2);
}

/// Bug 712. Three machines lend themselves to a fork's disks one after another, so only one live disk is ever away.
#[tokio::test]
async fn a_node_keeps_out_a_fork_whose_disks_have_visited_three_live_machines() {
    with_copies_and_images(async |copy| {
        let mut nodes = cluster().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
        call_everybody(&nodes).await;
        kill(&mut nodes).await;
        start(&mut copies);
        all_become_ready(&copies).await;
        let shelf = |node: &Machine| node.data().with_file_name("own disk");
        let take_back = |node: &Machine| {
            std::fs::remove_dir_all(node.data())
                .and_then(|()| std::fs::rename(shelf(node), node.data()))
                .unwrap()
        };
        for index in 0..3 {
            copies[index].kill().await;
            nodes[index].power_off().await;
            std::fs::rename(nodes[index].data(), shelf(&nodes[index])).unwrap();
            std::fs::rename(copy(&copies[index]).data(), nodes[index].data()).unwrap();
            nodes[index].founders.splice(3.., copies[0].founders[3..].to_vec());
            nodes[index].start();
            // The fork's last two nodes call it there.
            for copy in &copies[3..] {
                let has_answered = async || {
                    let said = copy.status_table().await.unwrap_or_default();
                    said.lines().any(|line| line.contains(&nodes[index].name) && !line.contains("silent"))
                };
                eventually("the visitor answers", has_answered).await;
            }
            if index < 2 {
                nodes[index].becomes_ready().await;
                nodes[index].power_off().await;
                take_back(&nodes[index]);
            }
        }
        // The node meets the fork's last two nodes first. The third is there in time to make their majority.
        nodes[2].kill().await;
        let before = nodes[0].log().len();
        nodes[0].start();
        let has_met = async || {
            let is_linked =
                |copy: &Machine| nodes[0].log()[before..].contains(&format!("link up peer={:?}", copy.name));
            copies[3..].iter().all(is_linked)
                || nodes[0].readiness().await.is_err_and(|why| why.contains(FORKED))
        };
        eventually("the node has met the fork", has_met).await;
        nodes[2].start();
        let has_stayed_out = stays_out(&nodes[0]).await;
        let answer = nodes[0].client().count(1).await;
        assert!(has_stayed_out && answer.is_err(), "it has joined the fork, and answers {answer:?}");

        kill(&mut copies).await;
        nodes[2].power_off().await;
        take_back(&nodes[2]);
        nodes[0].kill().await;
        list_as_founders(&mut nodes);
        start(&mut nodes);
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Moves three nodes that are stopped by means of `copy`, and writes at their new machines. Returns the old ones.
async fn move_three(nodes: &mut Vec<Machine>, copy: Copier) -> Vec<Machine> {
    let moved: Vec<Machine> = nodes[..3].iter().map(copy).collect();
    let old = nodes.splice(..3, moved).collect();
    list_as_founders(nodes);
    start(&mut nodes[..3]);
    all_become_ready(nodes).await;
    mark(&nodes[0], 2).await;
    old
}

/// Starts old machines while all the others are off. Returns whether they serve a stale read.
async fn serve_a_stale_read(old: &mut [Machine]) -> bool {
    start(old);
    !ends_up_saying(&old[0], "2 answer, 0 in good standing").await && old[0].count(1).await < 2
}

/// Bug 463.
#[tokio::test]
async fn old_machines_of_a_prepared_move_serve_nothing_although_they_reach_only_each_other() {
    let mut nodes = cluster().await;
    assert!(nodes[0].prepare_move().await.is_err(), "the node is running");
    kill(&mut nodes[..3]).await;
    for node in &nodes[..3] {
        node.prepare_move().await.unwrap();
    }
    let mut old = move_three(&mut nodes, Machine::duplicate).await;
    kill(&mut nodes).await;
    // They would not start at all otherwise.
    for machine in &old {
        machine.cancel_move().await;
    }
    for _ in 0..2 {
        assert!(!serve_a_stale_read(&mut old).await);
        assert!(old[0].order("vouch us-east-1").await.is_err());
        kill(&mut old).await;
    }
    // The mark does not outlast the recovery at the new machines.
    start(&mut nodes[..3]);
    assert_eq!(nodes[0].count(1).await, 2);
}

/// Bug 516.
#[tokio::test]
async fn the_old_machines_of_all_nodes_start_only_if_their_move_is_called_off() {
    let mut old = cluster().await;
    kill(&mut old).await;
    for machine in &mut old {
        machine.prepare_move().await.unwrap();
        machine.start();
    }
    let is_refused = |machine: &Machine| machine.log().contains("was marked for a move");
    let has_settled = async || old.iter().all(is_refused) || old[0].readiness().await.is_ok();
    eventually("the old machines serve, or have given up", has_settled).await;
    assert!(old.iter().all(is_refused), "the old machines serve");

    kill(&mut old).await;
    for machine in &mut old {
        machine.cancel_move().await;
        machine.start();
    }
    all_become_ready(&old).await;
    assert_eq!(old[0].client().mark(1, 2).await.unwrap(), 2);
}

/// Bug 750. One list of `founders` is given to all machines, and so also to the old ones.
#[tokio::test]
async fn a_marked_folder_does_not_start_although_its_file_names_the_new_address() {
    let mut old = cluster().await;
    kill(&mut old).await;
    for machine in &old {
        machine.prepare_move().await.unwrap();
    }
    let mut new = Vec::from_iter(old.iter().map(Machine::duplicate));
    list_as_founders(&mut new);
    new.iter_mut().for_each(Machine::start);
    all_become_ready(&new).await;
    assert_eq!(new[0].client().mark(1, 2).await.unwrap(), 2);
    kill(&mut new).await;

    for machine in &mut old {
        machine.founders = new[0].founders.clone();
        machine.start();
    }
    let is_refused = |machine: &Machine| machine.log().contains("was marked for a move");
    let has_settled = async || old.iter().all(is_refused) || old[0].readiness().await.is_ok();
    eventually("the old machines serve, or have given up", has_settled).await;
    assert!(old.iter().all(is_refused), "the old machines serve");
}

/// Bug 463.
#[tokio::test]
async fn old_machines_that_were_refused_once_serve_nothing_after_a_restart() {
    let mut nodes = cluster().await;
    kill(&mut nodes[..3]).await;
    let mut old = move_three(&mut nodes, Machine::image).await;
    for machine in &mut old {
        machine.start();
        machine.complains(REFUSED).await;
    }
    kill(&mut nodes).await;
    kill(&mut old).await;
    assert!(!serve_a_stale_read(&mut old).await);
}

#[tokio::test]
#[should_panic(expected = "known issue 463:")]
async fn known_issue_463_the_originals_of_images_that_reach_only_each_other_serve_nothing_stale() {
    let mut nodes = cluster().await;
    kill(&mut nodes[..3]).await;
    let mut old = move_three(&mut nodes, Machine::image).await;
    kill(&mut nodes).await;
    assert!(!serve_a_stale_read(&mut old).await, "known issue 463: the old machines serve a stale read");
}

async fn with_copies_and_images(test: impl AsyncFn(Copier)) {
    tokio::join!(test(Machine::duplicate), test(Machine::image));
}

/// A live cluster whose tally is 1, and snapshots of it that have counted to 8 apart from it. The snapshots are stopped.
/// `in_the_fork` are further nodes that join them.
async fn live_nodes_and_a_fork(nodes: &mut [Machine], copy: Copier, in_the_fork: &[&str]) -> Vec<Machine> {
    kill(nodes).await;
    let mut copies = Vec::from_iter(nodes.iter().map(copy));
    list_as_founders(&mut copies);
    start(&mut copies);
    if ends_up_saying(&copies[0], LOST).await {
        salvage(&copies[0]).await;
    }
    all_become_ready(&copies).await;
    for name in in_the_fork {
        let added = add(name, &copies).await;
        copies.push(added);
    }
    for number in 2..9 {
        mark(&copies[0], number).await;
    }
    kill(&mut copies).await;
    start(nodes);
    all_become_ready(nodes).await;
    copies
}

/// A new node, which has been given its share of the shards.
async fn add(name: &str, members: &[Machine]) -> Machine {
    let mut added = newcomer(name, members);
    added.start();
    added.becomes_ready().await;
    added.order(&format!("cluster add {name} --at-once 4")).await.unwrap();
    added
}

/// Starts a node of a fork, and waits until the live node has refused it, or has taken it for a member.
async fn is_refused_as_a_fork(stranger: &mut Machine, live: &Machine) -> bool {
    let before = live.log().len();
    stranger.seeds = vec![live.peer()];
    stranger.start();
    let signs = [format!("address={:?}", stranger.peer()), format!("link up peer={:?}", stranger.name)];
    let is_taken = || signs.iter().any(|words| live.log()[before..].contains(words));
    let is_refused = async || stranger.readiness().await.is_err_and(|why| why.contains(FORKED));
    eventually("the two have met", async || is_refused().await || is_taken()).await;
    !is_taken()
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

/// Bug 464. The new node has all of its region's shards, and meets the copy once beside its peers and once alone.
#[tokio::test]
async fn a_node_that_joined_after_the_snapshots_keeps_their_cluster_out() {
    with_copies_and_images(async |copy| {
        let mut nodes = cluster().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
        let added = add("us-east-2", &nodes).await;
        added.order("cluster drain us-east-1").await.unwrap();
        for off in [1..2, 0..5] {
            kill(&mut nodes[off]).await;
            assert!(is_refused_as_a_fork(&mut copies[1], &added).await);
            copies[1].kill().await;
        }
        start(&mut nodes);
        nodes.push(added);
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bugs 464 and 510. One stranger has joined the fork, and the other is a disk of the fork on its original's machine.
#[tokio::test]
async fn a_fork_gets_in_neither_through_a_node_of_its_own_nor_at_a_live_address() {
    with_copies_and_images(async |copy| {
        let mut nodes = cluster().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &["us-east-2"]).await;
        kill(&mut nodes[2..]).await;
        nodes[0].kill().await;
        // It does not know the live node's address, so the live node must find it.
        copies[5].start();
        nodes[1].kill().await;
        nodes[1].seeds = vec![copies[5].peer()];
        nodes[1].start();
        nodes[1].complains(FORKED).await;
        copies[5].kill().await;

        let own_disk = nodes[0].duplicate();
        nodes[0].power_off().await;
        nodes[0].put_back(&copies[0]).await;
        start(&mut nodes[2..]);
        let (stranger, live) = nodes.split_first_mut().unwrap();
        stranger.start();
        assert!(ends_up_saying(stranger, FORKED).await);
        assert_eq!(live[0].count(1).await, 1);

        stranger.power_off().await;
        stranger.put_back(&own_disk).await;
        stranger.start();
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bug 853. The fork is salvaged from a copy of one disk, so its map is far ahead of the live one. A node that has joined
/// it calls live nodes that are not ready, first beside a peer and then alone.
#[tokio::test]
async fn a_node_that_is_not_ready_takes_no_map_from_a_caller_that_has_joined_a_fork() {
    let mut nodes = cluster().await;
    assert_eq!(nodes[4].count(1).await, 1);
    kill(&mut nodes).await;
    let mut copies = Vec::from_iter(nodes[..4].iter().map(|node| Machine::new(&node.name)));
    copies.push(nodes[4].duplicate());
    list_as_founders(&mut copies);
    start(&mut copies);
    salvage(&copies[4]).await;
    let mut stranger = add("us-east-2", &copies).await;
    assert!(has_passed_the_lost_maps(&stranger).await);
    stranger.kill().await;
    kill(&mut copies).await;

    for running in [1..3, 4..5] {
        start(&mut nodes[running.clone()]);
        assert!(is_refused_as_a_fork(&mut stranger, &nodes[running.start]).await);
        tokio::time::sleep(Duration::from_secs(2)).await;
        stranger.kill().await;
        kill(&mut nodes[running]).await;
    }
    start(&mut nodes);
    no_data_has_crossed(&nodes).await;
    for node in &nodes {
        assert!(!node.order("cluster list").await.unwrap().contains(&stranger.name));
    }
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

/// Live nodes and a fork that has no copy of the last of them, and so knows that one as it is.
async fn a_fork_that_lacks_a_spare(copy: Copier) -> (Vec<Machine>, Vec<Machine>) {
    let (mut nodes, mut spare) = cluster_and_spare().await;
    let copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
    spare.start();
    spare.becomes_ready().await;
    nodes.push(spare);
    (nodes, copies)
}

/// Bug 464.
#[tokio::test]
async fn a_node_that_was_not_copied_keeps_a_fork_out() {
    with_copies_and_images(async |copy| {
        let (mut nodes, mut copies) = a_fork_that_lacks_a_spare(copy).await;
        nodes[1].kill().await;
        assert!(is_refused_as_a_fork(&mut copies[1], &nodes[5]).await);
        copies[1].kill().await;
        nodes[1].start();
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bug 514.
#[tokio::test]
async fn a_node_that_was_not_copied_keeps_a_fork_out_while_it_is_alone() {
    with_copies_and_images(async |copy| {
        let (mut nodes, mut copies) = a_fork_that_lacks_a_spare(copy).await;
        kill(&mut nodes[..5]).await;
        assert!(is_refused_as_a_fork(&mut copies[1], &nodes[5]).await);
        copies[1].kill().await;
        start(&mut nodes[..5]);
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bug 514. This is the history that looks the same to the node.
#[tokio::test]
async fn a_node_that_has_missed_moves_in_every_region_returns_once_its_file_has_a_new_address() {
    let (mut nodes, mut spare) = cluster_and_spare().await;
    power_off(&mut nodes).await;
    nodes.iter_mut().for_each(|node| node.host = new_host());
    list_as_founders(&mut nodes);
    start(&mut nodes);
    all_become_ready(&nodes).await;
    kill(&mut nodes).await;
    spare.start();
    assert!(is_refused_as_a_fork(&mut nodes[1], &spare).await);
    spare.complains(FORKED).await;
    nodes[1].kill().await;
    start(&mut nodes);
    spare.seeds = vec![nodes[0].peer()];
    spare.write_config();
    spare.becomes_ready().await;
    assert_eq!(spare.count(1).await, 1);
}

/// Returns what a node that was not copied reads while it is alone, and its own file names a fork.
async fn read_beside_a_fork(copy: Copier) -> Option<i64> {
    let (mut nodes, mut copies) = a_fork_that_lacks_a_spare(copy).await;
    kill(&mut nodes).await;
    start(&mut copies);
    all_become_ready(&copies).await;
    nodes[5].seeds = vec![copies[1].peer()];
    nodes[5].start();
    if stays_out(&nodes[5]).await {
        nodes[5].client().count(1).await.ok()
    } else {
        Some(nodes[5].count(1).await)
    }
}

/// Bug 514.
#[tokio::test]
async fn a_lone_node_keeps_out_a_fork_that_its_own_file_names() {
    assert_eq!(read_beside_a_fork(Machine::duplicate).await, None);
}

#[tokio::test]
#[should_panic(expected = "known issue 514:")]
async fn known_issue_514_a_lone_node_keeps_out_images_that_its_own_file_names() {
    assert_eq!(read_beside_a_fork(Machine::image).await, None, "known issue 514: it serves the images' data");
}

/// Five nodes that run, and three more members in three regions that are off.
async fn cluster_and_three_spares() -> (Vec<Machine>, Vec<Machine>) {
    let nodes = cluster().await;
    let mut spares = Vec::from(["us-east-2", "us-central-2", "us-west-2"].map(|name| newcomer(name, &nodes)));
    for spare in &mut spares {
        spare.start();
        spare.becomes_ready().await;
    }
    for node in nodes.iter().chain(&spares) {
        let knows = async || node.order("cluster list").await.is_ok_and(|said| said.contains("us-west-2"));
        eventually("every node knows the spares", knows).await;
    }
    kill(&mut spares).await;
    (nodes, spares)
}

/// Bug 576.
#[tokio::test]
async fn uncopied_nodes_of_three_regions_keep_a_fork_out() {
    with_copies_and_images(async |copy| {
        let (mut nodes, mut spares) = cluster_and_three_spares().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
        start(&mut spares);
        all_become_ready(&spares).await;
        kill(&mut nodes).await;
        // This connects the first spare to the other two, for half a minute.
        let is_answered = |said: String| {
            said.lines().filter(|line| line.contains("-2 ") && line.contains("no shards")).count() == 3
        };
        eventually("the spares are connected", async || {
            spares[0].status_table().await.is_some_and(is_answered)
        })
        .await;
        let is_refused = is_refused_as_a_fork(&mut copies[1], &spares[0]).await;
        assert!(is_refused, "it takes the copy for the member");
        copies[1].kill().await;
        start(&mut nodes);
        nodes.append(&mut spares);
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bug 576. The nodes with the shards never dial a spare, while the spares dial each other.
#[tokio::test]
async fn spares_of_all_regions_move_one_after_another_and_are_not_taken_for_a_fork() {
    let mut nodes = cluster().await;
    let mut spares =
        Vec::from_iter(nodes.iter().map(|node| newcomer(&node.name.replace("-1", "-2"), &nodes)));
    for spare in &mut spares {
        spare.start();
        spare.becomes_ready().await;
    }
    let dial_each_other = async |spares: &[Machine]| {
        for spare in spares {
            let all_answer = async || {
                let (Ok(said) | Err(said)) = spare.order("status").await;
                said.lines().filter(|line| line.contains("no shards")).count() == 5
            };
            eventually("the spares answer", all_answer).await;
        }
    };
    dial_each_other(&spares).await;
    // This node misses the moves, and can only hear of them from the others. It knows where the spares were.
    call_everybody(&nodes[4..]).await;
    nodes[4].kill().await;
    for index in 0..spares.len() {
        spares[index].power_off().await;
        spares[index].host = new_host();
        spares[index].start();
        spares[index].becomes_ready().await;
        dial_each_other(&spares).await;
    }
    nodes[4].start();
    eventually("all nodes answer a spare", async || spares[4].order("verify").await.is_ok()).await;

    kill(&mut spares).await;
    kill(&mut nodes).await;
    start(&mut nodes);
    all_become_ready(&nodes).await;
    for spare in &mut spares {
        spare.start();
        assert_eq!(spare.count(1).await, 1);
        spare.becomes_ready().await;
    }
}

/// Bug 517. The first node is given the `founders` of a fork while its peers and its own copy are off.
#[tokio::test]
async fn a_node_keeps_out_a_fork_that_its_founders_name() {
    with_copies_and_images(async |copy| {
        let mut nodes = cluster().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
        kill(&mut nodes).await;
        start(&mut copies[1..]);
        all_become_ready(&copies[1..]).await;
        nodes[0].founders.splice(1.., copies[0].founders[1..].to_vec());
        nodes[0].start();
        assert!(stays_out(&nodes[0]).await, "it has joined the fork");
        assert!(nodes[0].client().count(1).await.is_err(), "it answers a current read");

        kill(&mut copies).await;
        start(&mut nodes[1..]);
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bug 253. One original has just been wiped, and the other has just moved.
#[tokio::test]
async fn a_displaced_node_returns_although_it_looks_like_the_copy() {
    let mut nodes = cluster().await;
    let mut copies = Vec::new();
    for index in 0..2 {
        nodes[index].kill().await;
        copies.push(nodes[index].duplicate());
        stand_in(&mut copies[index], &nodes[2..]).await;
        copies[index].becomes_ready().await;
    }
    nodes[0].wipe().await;
    nodes[1].host = new_host();
    list_as_founders(&mut nodes);
    for node in &mut nodes[..2] {
        node.start();
        node.complains(REFUSED).await;
    }
    kill(&mut copies).await;
    all_become_ready(&nodes).await;
}

/// Bug 253. The other regions need this one in order to recover.
#[tokio::test]
async fn a_displaced_node_returns_after_a_power_cut_that_its_copy_does_not_survive() {
    let mut nodes = cluster().await;
    nodes[0].kill().await;
    let mut copy = nodes[0].duplicate();
    stand_in(&mut copy, &nodes[1..]).await;
    copy.becomes_ready().await;
    assert_eq!(copy.client().mark(1, 2).await.unwrap(), 2);
    nodes[0].start();
    nodes[0].complains(REFUSED).await;
    power_off(&mut nodes[1..]).await;
    copy.wipe().await;
    start(&mut nodes[1..]);
    all_become_ready(&nodes).await;
    assert_eq!(nodes[0].count(1).await, 2);
}

/// Bug 272. Two regions take an empty machine for the node, while the other two keep the original.
#[tokio::test]
async fn a_copy_that_only_two_regions_have_taken_stands_by() {
    let nodes = cluster().await;
    signal(&nodes[3..], Signal::SIGSTOP);
    nodes[0].signal(Signal::SIGSTOP);
    let mut copy = newcomer("us-east-1", &nodes[1..3]);
    stand_in(&mut copy, &nodes[1..3]).await;
    nodes[0].signal(Signal::SIGCONT);
    signal(&nodes[3..], Signal::SIGCONT);
    // On a slow machine a third region may take the copy, and then it is the original that stands by.
    let is_refused = async |node: &Machine| node.readiness().await.is_err_and(|why| why.contains(REFUSED));
    eventually("one of the two stands by", async || is_refused(&copy).await || is_refused(&nodes[0]).await)
        .await;
    mark(&nodes[1], 2).await;
}
