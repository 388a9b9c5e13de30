//! Disks that are put back to an earlier state, and the reboots that must not be taken for that.

use super::*;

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

/// Only the first region's second node has seen past the snapshots. It is away when they return, and holds only half of the shards.
#[tokio::test]
#[should_panic(expected = "known issue 1760:")]
async fn known_issue_1760_no_shard_recovers_before_the_proof_of_a_rollback_arrives() {
    let mut nodes = cluster().await;
    let added = add("us-east-2", &nodes).await;
    nodes.push(added);
    kill(&mut nodes).await;
    let snapshots = Vec::from_iter(nodes[2..5].iter().map(Machine::duplicate));
    start(&mut nodes[2..]);
    all_become_ready(&nodes[2..]).await;
    let groups = 2..26;
    for group in groups.clone() {
        eventually("it is written", async || nodes[2].client().mark(group, 1).await.is_ok()).await;
        tokio::time::sleep(Duration::from_millis(125)).await;
    }
    nodes[5].kill().await;
    roll_back(&mut nodes[2..5], &snapshots).await;
    start(&mut nodes[..5]);
    let some_shard_serves = async || {
        let client = nodes[0].client();
        let counts = futures_util::future::join_all(groups.clone().map(|group| client.count(group))).await;
        assert!(
            !counts.iter().any(|it| matches!(it, Ok(0))),
            "known issue 1760: a shard serves without its write"
        );
        counts.iter().any(Result::is_ok)
    };
    let is_noticed = async || nodes[2].readiness().await.is_err_and(|why| why.contains(LOST));
    eventually("a shard serves, or is lost", async || some_shard_serves().await || is_noticed().await).await;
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
