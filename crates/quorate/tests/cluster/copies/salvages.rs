//! What a salvage keeps, and the lost disks that must stay out afterwards.

use super::*;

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
    // Bug 4597. The spare was told of the salvage, so it may write its map back.
    nodes[5].kill().await;
    let map = nodes[5].open_store().local("map").unwrap().unwrap();
    assert!(map == old_map, "the spare has taken the lost disk's map");
    nodes[5].start();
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
