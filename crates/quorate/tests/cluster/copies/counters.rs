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

/// Has the first three nodes write after `before`, which is called while the first is down. All are down afterwards.
async fn write_unseen_by_the_last_two<T>(
    nodes: &mut [Machine],
    before: impl AsyncFnOnce(&mut Machine) -> T,
) -> T {
    kill(&mut nodes[3..]).await;
    nodes[0].kill().await;
    let kept = before(&mut nodes[0]).await;
    nodes[0].start();
    mark(&nodes[0], 2).await;
    kill(nodes).await;
    kept
}

async fn votes_beside_the_last_two(nodes: &mut [Machine]) -> bool {
    start(&mut nodes[3..]);
    nodes[0].start();
    !ends_up_saying(&nodes[0], WAITS).await
}

#[tokio::test]
#[should_panic(expected = "known issue 3086:")]
async fn known_issue_3086_a_restored_counter_passes_no_old_disk_beside_dark_regions() {
    let mut nodes = cluster_with_durable_counters().await;
    let take = async |node: &mut Machine| (node.duplicate(), fs::read(durable_counter(node)).unwrap());
    let (snapshot, counter) = write_unseen_by_the_last_two(&mut nodes, take).await;
    roll_back(&mut nodes[..1], &[snapshot]).await;
    fs::write(durable_counter(&nodes[0]), counter).unwrap();
    assert!(!votes_beside_the_last_two(&mut nodes).await, "known issue 3086: an old disk votes");
}

#[tokio::test]
#[should_panic(expected = "known issue 3087:")]
async fn known_issue_3087_a_volume_that_was_rolled_back_cannot_be_vouched_for() {
    let mut nodes = cluster().await;
    let snapshot =
        write_unseen_by_the_last_two(&mut nodes, async |node: &mut Machine| node.duplicate()).await;
    roll_back(&mut nodes[..1], &[snapshot]).await;
    assert!(!votes_beside_the_last_two(&mut nodes).await);
    let said = nodes[0].order("vouch us-east-1").await;
    assert!(
        !said.is_ok_and(|it| it.contains("back in good standing")),
        "known issue 3087: an old disk votes"
    );
}

/// Takes away the last byte of the counter in memory, which version 12 did not write.
fn leave_counter_as_version_12(node: &Machine) {
    let path = node.memory().join("quorate-by-hand-us-east-1.counter");
    let file = fs::read(&path).unwrap();
    let body = &file[16..][..u64::from_le_bytes(file[8..16].try_into().unwrap()) as usize - 1];
    let header = [xxhash_rust::xxh3::xxh3_64(body), body.len() as u64].map(u64::to_le_bytes);
    fs::write(path, [header.as_flattened(), body].concat()).unwrap();
}

/// Bug 4195.
#[tokio::test]
async fn a_counter_of_version_12_passes_no_old_disk_without_its_durable_partner() {
    let mut nodes = cluster_with_durable_counters().await;
    let leave = async |node: &mut Machine| {
        leave_counter_as_version_12(node);
        swap(node, Machine::memory).await;
        node.duplicate()
    };
    let snapshot = write_unseen_by_the_last_two(&mut nodes, leave).await;
    roll_back(&mut nodes[..1], &[snapshot]).await;
    fs::create_dir(nodes[0].memory()).unwrap();
    swap(&mut nodes[0], Machine::memory).await;
    nodes[0].settings.clear();
    assert!(!votes_beside_the_last_two(&mut nodes).await, "an old disk votes");
}
