//! What one node has no room for is served by the nearest region, and an operator's order waits for room.

mod shares;

use std::collections::BTreeSet;

use quorate_lab::Region::UsEast;
use tokio::task::JoinSet;

use crate::client::Client;
use crate::rig::{Rig, eventually, metric};

const ROOM: usize = 4;

/// Three nodes each fill their room with commits to one group, so its replica is passed twice what it can take.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_that_their_replica_refuses_are_applied_once_by_way_of_another_region() {
    let rig = Rig::start_with(|options| {
        options.nodes_per_region = Some(3);
        options.settings.push(format!("max_requests={ROOM}"));
    })
    .await;
    let nodes = Vec::from_iter(rig.nodes.iter().filter(|node| node.region == UsEast));
    let clients = Vec::from_iter(nodes.iter().map(|node| Client::new(&node.endpoint)));
    let (mut last, mut acknowledged) = (0, BTreeSet::new());
    eventually("a whole round succeeds, with another region's help", async || {
        let mut round = JoinSet::new();
        for client in clients.iter().flat_map(|client| [client; ROOM]) {
            last += 1;
            let (client, mark) = (client.clone(), last);
            round.spawn(async move { client.mark(1, mark).await.map(|_| mark) });
        }
        let answers = round.join_all().await;
        acknowledged.extend(answers.iter().flatten().copied());
        let mut spilt = 0;
        for node in &nodes {
            spilt += metric(node, "quorate_overflowed_total").await;
        }
        spilt > 0 && answers.iter().all(Result::is_ok)
    })
    .await;
    let (count, marks) = clients[0].marks(1, last).await.unwrap();
    assert!(acknowledged.is_subset(&marks));
    assert_eq!(count, marks.len() as i64);
}

/// There is one shard, so in every region the map's replica is passed twice what it can take.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_is_taken_while_clients_are_refused() {
    let rig = Rig::start_with(|options| {
        (options.nodes_per_region, options.shards) = (Some(3), Some(1));
        options.settings.push(format!("max_requests={ROOM}"));
    })
    .await;
    let mut crowd = JoinSet::new();
    for (group, node) in (1..).zip(rig.nodes.iter().flat_map(|node| [node; ROOM])) {
        let client = Client::new(&node.endpoint);
        crowd.spawn(async move {
            loop {
                _ = client.mark(group, 1).await;
            }
        });
    }
    for node in &rig.nodes {
        rig.command(&format!("cluster rebalance --via {}", node.name));
    }
}
