//! Nodes that have moved or were displaced by a copy, and the machines that they have left.

use super::*;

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
